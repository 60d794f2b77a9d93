# Why held runs stall

## The problem
[Held runs](a-cheaper-pass.md#at-full-size-still-missed) did 0.33 to 0.62M steps/s where others did 1.1M, and they waited for the disk. The passes' reads were the suspects.
**Over half of the loss comes from the test machine's disk, and a run without holds meets it too.** The rest is real, and is not fixed.

All figures are measured on 32 quiet AMD cores with one virtual disk, which the six storage loops share. The code is 87d61c1f, with temporary counters around every call to the disk.
Each figure is one run, and runs of one setting differ by up to a factor of two.

```sh
bench/machine/measure.py --up "--cores 24" --bench "--warmup 24 --seconds 16 --threads 8 --functions 36000" \
  "/ --trim 3" "/ --trim 3 --hold" "/ --retention 3" "/ --retention 3 --hold"
```

The cluster has no retention, so `--retention 3` trims nothing, and only keeps the shipments as short as with `--trim 3`.

## The disk slows down after about 12 GB of new blocks
These are the logs' writes in MB/s, which are roughly thousands of steps a second.

| seconds | 4–6 | 8–10 | 12–14 | 16–18 | 20–22 | 24–26 | 28–30 | 32–34 | 36–38 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| not held, trimmed | 910 | 930 | 750 | 900 | 940 | 900 | 900 | 860 | 920 |
| **not held, not trimmed** | 860 | 890 | 920 | 360 | 150 | 360 | 430 | 420 | 550 |
| held, not trimmed | 860 | 850 | 740 | 170 | 460 | 310 | 810 | 800 | 820 |
| held, trimmed | 850 | 780 | 650 | 190 | 340 | 430 | 710 | 720 | 720 |

A trimmed log without holds stops growing at about 4 GB, and then overwrites its own files. All thirteen other long runs grew past 10 GB and fell like this, mostly after 14 to 16 s and otherwise after 24 to 26.
The second row has no hold and no pass, and reads next to nothing. Six plain writers of growing files also fell from 965 to 512 MB/s between 12 and 15 GB, and then recovered.
Probably the host's cache begins to write back there, which can't be seen from inside. The earlier runs measured seconds 12 to 24, so they mostly measured this.
0.3.0 frees a held log sooner, which may be why it did better in those seconds. That wasn't checked, and neither was 0.3.0 in a longer run.

Before the fall, in seconds 4 to 12, holds cost about 11% without trims, and about 15% with them (calculated from the bytes). Only one small pass has run by then.
After it, with passes running all the time, the held run did 710,000 steps/s against 961,000, which is **26% fewer**. Its storage loops were then 90% busy.

## What a step does with the disk
These are the two trimmed runs' last 16 s, over three replicas. Each cell has the bytes for a step, and the operations for a thousand steps.

| | not held | held |
| --- | --- | --- |
| writing the log | 938, 3.1 | 976, 2.2 |
| writing the index | 176, 0.3 | 216, 0.4 |
| reading the index for merges | 102, 0.2 | 103, 0.2 |
| reading the index for lookups and passes | 9, 1.1 | 94, 4.3 |
| reading the log in bulk, for passes and the scrub | 8, 0.03 | 841, 4.9 |
| reading single blocks of the log | 2, 0.5 | 44, 7.0 |
| writing held files | 0 | 56, 0.1 |

- **A new tag's first hold needs no read.** One append in 10,000 waited for its ruling, for 5 ms on average.
- Five fetches in a thousand steps waited for the disk, against 1.5, for 5.4 ms on average. A held shipment takes a last step when it is old, where another is just dropped.
- Jobs waited 0.6 ms for a thread, and held files had 14 reads a second. So neither those threads nor the index's loads starve anything in this run.

## What is still wrong: passes fall behind at the peak
The first pass took about 2 s, and later ones 13 to 26 s, so the log kept growing through all 40 s. Three causes were found by reading, and none was confirmed alone.

- A pass's listing, reading and copying take turns and don't overlap, and the wait for the next trim begins only when a pass has ended.
- A loop rests for 100 µs for each stored tag that didn't change. That is 12 s for 120,000 tags, and the next pass has all that more log to copy.
- The tenth of the shipments that is never released lies in most blocks, so a pass reads about all the log. That share, and so these reads, are peculiar to workflows that outlive the retention. With `--waiting 0` passes took 3 to 6 s, the bulk reads were a sixth or less, and the log stopped growing.

## What was tried, and not kept
The disk's fall hides anything but a large gain. Unchanged code did 387 and 399 in seconds 12 to 24, and 710 in seconds 24 to 40.

| change | thousand steps/s, seconds 12 to 24 | seconds 24 to 40 | a pass's mean, s |
| --- | --- | --- | --- |
| resting between reads of the log, unless they fall behind twice its growth | 363 | | |
| the same, with reads of 64 KiB in place of 256 | 774 | 334 | 26 |
| only the smaller reads | | 602 | 26 |
| 256 tags in flight, four times the work in a turn, and 32 reads of the index | | 407 | 13 |
| that, with the smaller reads; and also with 64 spare segments | | 567; 679 | 22; 18 |
| jobs that read 32 MiB in place of 4 | | 294 | 18 |
| gathering 128 MiB of records at once in place of 32 | | 546 | 17 |
| the last two together; and also with 256 tags and so on | | 611; 576 | 14; 14 |
| keeping held records in `storage.live` as they leave memory, with the rests; with 1 GiB and no rests | 383; 492 | | |
| no reads of the log at all, by `storage.recent=3GiB` | 491 | | 2.6 |

The 774 looked like the cure, and didn't repeat. Keeping records in memory left most of the bulk reads in place, probably because a few misses are enough to make a whole stretch worth reading.
It could only ever serve a log of a few seconds.

## Other findings
- With neither `--trim` nor `--retention`, shipments live long and their replays come from the disk. That run did 271,000 steps/s, and 251,000 with holds, and reads' p99 was over a second in both.
- The fall to 150–900 workflows a second with 300,000 held tags didn't come back, on four cores and a RAM disk. They ended at 12,000 to 18,000 a second. With handlers that allow 7,300, the worst five seconds had 4,200, during a pass. Those runs rewrote no held file.

## For the next try
Compare held runs only with runs that write as many new blocks, or use a disk without this fall. Judge a change by how long its passes take, and by whether the log stops growing.
