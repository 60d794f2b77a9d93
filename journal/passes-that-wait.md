# Passes that wait

## The problem
A pass copies the held records out of the trimmed log, so that the log can be freed. It came at most 15 s after its trim, which suits a log of 3 seconds. On [a deep log](deep-job.md) most of the trimmed records still belong to live shipments then.
So it copied records that were soon released, and read 16 bytes of log for each that it freed. Two things multiply:

- A record of 300 bytes costs a block of 4,096, unless its neighbours are wanted at the same time.
- A pass goes by tags, and gathers only 32 MiB at a time. Each gathering may read the whole stretch again.

## The rule
A pass that would copy less than 32 MiB runs as before, so small logs and their tests see no change. Beyond that, `PassPlan` goes by the samples that already estimate the held bytes. It takes the longest oldest stretch that is at least an eighth of the log, and of which at most an eighth is held.
That share rises with the garbage, as twice the square of its part of the log. So once half of the log is garbage, a pass may copy as much as it frees. A log that is larger than the disk's free room waits for nothing.

The goal is the loop's, and only rises. A segment is freed once all its shards have passed it, and passes that run together share their reads.

A gathering also grows with the log, to a sixteenth of it and at most 256 MiB for a loop.

## Figures
These are measured by the servers' counters, once each, on four busy cores. The log has one replica, and turns over six times.

```sh
bench/deep/passes.py --live 90000 --servers PROGRAM
```

| | bytes read for each that is freed | written to held files | on disk in the second half |
| --- | --- | --- | --- |
| 0.5.0 | 4.6 | 1.18 GB | 2.3 to 3.5 GB |
| the plan alone, with `--live 125000` and cut short | 3.7 | | |
| **the plan and larger gatherings** | **1.2** | 0.58 GB | 2.3 to 3.1 GB |

The retention kept 0.74 GB. The run of 0.5.0 is kinder than its 16, because its passes lagged so far behind that they waited by accident. Larger gatherings weren't measured alone.

**This will grow again with the log.** A stretch of terabytes takes many gatherings, and then each record costs its block. That is 1.7 bytes for each freed at a held share of an eighth, and 3 to 4 at the quarter that the deep job's lifetimes reach. Stretches of 10 to 30 GB are worst, at about 6, since reads there also fill the gaps between records (all computed).

**A short deep run now has few passes or none,** since it ends before any stretch is worth one. Its figures leave out the 1.2 bytes that a longer one would read.

## What was rejected
All by reasoning.

| way | why not |
| --- | --- |
| Wait until the whole trimmed log is a quarter held, as the draft 529d2c2e did. | Its newest part is always mostly held. And each shard decided alone, on a handful of samples. |
| Small steps, each of which fits one gathering. | Every pass looks at every held tag, and writes a hold for each that has changed. |
| Copy in the log's order. | It is the real cure for the repeated reads. But a pass judges each tag before it copies, so it needs all their postings in memory, or a sort on disk. |

## Ten million held tags
A trim of such a log used to read it fifty times, to free nothing. Now no pass begins while it is nearly all held, and its records stay where they are. Once half is garbage, or room is short, that pass still comes.

With five million such tags it took 50 s, and read their 0.7 GB 33 times (measured once, by `bench/deep/many_held.py --steps 6000000 --garbage --up="--set storage.live=0"`). A tag that waits for its gathering takes three times its record's memory, so there were many gatherings.
The held files then had 1.6 GB, because each tag's hold is stored too. So that pass freed nothing, and the plan would do better to count a hold's size. [One sweep](one-sweep.md) has since ended the repeated reads.

## How it meets the rest
The plan only puts passes off, and nothing but free space waits for one. Erasures purge the log and the held files as before. A replica follows a peer that has freed more, and a damaged held file or a full disk ends the wait. A restart forgets the goal, and finds it again from the samples.
A list of held tags, and so the quotas' census, reads each tag's name. That now takes a random read of the log for more of them, where the held file had them in order. Listing a million tags took 55 s and read 3.5 GB while they were in the log, and 20 s after their pass (measured once, on busy cores). A census comes after each trim, so with quotas and millions of held tags it never rests. [That has been mended](ten-million-tags.md#lists-and-the-census).
`status` counts as held only what passes have copied. A third of the random runs let every pass wait.

## The rules in detail, as of 0.6.0

While tags are held, a trim frees its space up to 30 s later, and another 100 s later for each million held tags on a storage loop. That wait ends sooner if the log takes a sixteenth of the free room meanwhile. A busy loop takes longer, unless its disk is half full. If over 32 MiB of a loop's trimmed log is still held, that part stays until most of it is released, half of the log is garbage, or the log is larger than the disk's free room. Released copies leave the disk once they are half of their file, or sooner if the disk is nearly full.

Once held records take half of a storage loop's space, holding another tag fails with `disk_full`. Tags that are already held can still grow, and the cluster still holds the small tags that rate limits and queues' consumers need. Release tags and trim, or add storage.
