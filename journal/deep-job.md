# The deep job

The headline came from a log that keeps 3 seconds. Users keep hours, and hold every workflow's tag. A prototype of the benchmark showed that the same job is then 5 to 10 times slower, but no option could express it:
live shipments were tied to `--functions`, `--trim` retired them early, and nothing aged them or carried them to the next run. [The manual](../docs/benchmark.md#the-deep-job) has the method. This entry has the reasons, and the figures of 0.5.0.

## The figures of 0.5.0
All are measured, with the servers of f3eb1ba7, on six cores of a quiet 32-core virtual machine (AMD EPYC) with one virtual disk. Each run aged a log of its own. No answer was wrong.

```sh
taskset -c 0-5 bench/deep/run.py --servers OLD/build/bin/metalog --seed N   # 11, 13 and 15
```

The logs were 59, 62 and 73 times the caches, and the runs took 264, 265 and 287 s.

| | a second | disk reads for one | kB read for one | kB written for one | the disk's reads a second | busiest loop |
| --- | --- | --- | --- | --- | --- | --- |
| **deep rate** | **8,980; 9,444; 8,762** | 3.3 to 3.4 | 30 to 36 | 10 to 14 | 30,000 to 32,000 | 68 to 88% |
| with 2% of cold resumes | 19,250; 20,498; 16,905 | 2.1 to 2.4 | 21 to 25 | 6.0 to 7.5 | 40,000 to 44,000 | 92 to 95% |
| with 30% | 4,654; 4,895; 6,386 | 7.3 to 8.1 | 68 to 75 | 16 to 19 | 38,000 to 46,000 | 78 to 98% |
| closed loop, with a read p99 of 203 to 220 ms | 26,738; 28,471; 26,091 | 2.5 to 2.6 | 38 to 41 | 6.1 to 7.2 | 67,000 to 72,000 | 73 to 80% |
| wakes, with a read p99 of 1.5 to 1.8 s | 9,031; 10,905; 12,703 | 6.2 to 8.8 | 50 to 76 | 5.7 to 7.5 | 79,000 to 84,000 | 77 to 82% |
| a cold resume of 20 records | | **24.0; 24.5; 26.4** | 131 to 140 | | 118,000 to 139,000 | 89 to 96% |
| after a restart | | 25.4; 27.0; 25.4 | 266 to 310 | | 74,000 to 99,000 | 87 to 91% |
| after a failover | | 22.2; 22.1; 22.7 | 114 to 117 | | 127,000 to 140,000 | 93 to 96% |
| 40,000 resumes at once | 4,101; 3,137; 3,802 | 28 to 38 | 199 to 272 | | 113,000 to 118,000 | 99 to 100% |

In the herds 0, 6,990 and 1,566 calls timed out, and the load alone caused 4, 3 and 4 failovers. Bytes are for all three replicas, and include the passes over held tags and the index's merges. At a low rate those weigh more on each step.

**The deep rate is a third of the closed loop's, and the disk then does a quarter of the reads that it can.** Passes probably set it: in short trials, the p99 was 10 to 60 ms at rates that sometimes gave 200 to 1,700 ms while held files were being written.

Each of these ran once, with half the index's cache and postings, so they aren't comparable to the table:

| | deep rate | closed loop | reads for a resume: calm, restart, failover | herd |
| --- | --- | --- | --- | --- |
| `--mix wide` | 11,643 | 20,216 | 24.7, 30.0, 24.0 | 5,610 |
| `--mix heavy` | 12,537 | 27,211 | 26.0, 25.5, 22.9 | 6,764 |
| the main mix, twice | 9,819; 11,417 | 23,389; 22,028 | not reached | |

In one trial with `--cores 24`, on all 32 cores, the closed loop did 16,000 to 22,000 steps a second. So more loops gain nothing today. The job itself has not been run in that shape.

## The figures with tag pages
These are measured at e4dc45a6, by turns with f3eb1ba7, with the seeds 41 to 43 and `--only rate faults --shares 0.1`, in the same shape as above. The deep rates were 47,199, 42,238 and 37,485, against 8,416 to 9,139. [A later comparison](following-the-deep-rate.md) ages both alike. No answer was wrong, and no call failed.
Only the new servers' ageing read, so it took 113 to 126 s in place of 30. The figures include the passes that wait, the IDs' filter and the reads' depth, and no run took those apart.

| | times 0.5.0's, by the medians | aim |
| --- | --- | --- |
| deep rate | 4.7, and 4.1 in the worst pair | 3, and then 5 |
| closed loop | 2.6 | 3: missed |
| herd | 6.7, with no failover in place of 4 | 5 |

A resume takes 3.1 to 3.6 reads in calm and after a failover. **Just after a restart of all nodes it takes 8.6 to 10, where the aim is 4.** That sample lasts about a tenth of a second, and counts all that the disk does meanwhile. The herd that follows it takes 2.3 to 2.8. [Two causes](warm-failovers.md#who-becomes-primary) are known from a smaller log.
A step takes 1.3 to 1.5 reads where the aim is 1.2, and the three nodes write 5.1 to 5.3 kB for it in the closed loop. The busiest loop is then 95% busy while the disk does only 75,000 to 83,000 reads a second, so the CPU is the next limit.

The wakes, the other shares and mixes, the kills under load, 32 cores, TLS and an ageing without reads have not been measured with pages.

## Choices

### What the other nine steps in ten do
They take a random live shipment, as the main job's do, so most of them read one cold record. The share of cold resumes replaces the main job's own replays of 1 in 20.
They could instead go on with the shipment that was just resumed. That is what the wakes measure, and it would flatter any design that only makes replays cheap.

### A rate must hold, and the search comes from above
A pass comes about every 20 s at this scale, and takes about half of that time. In the first trials, 3 s at 18,000 steps a second gave a p99 of 53 ms, and 3 s at 10,000 gave 1,141 ms. A bisection with short trials would report luck.
So a rate counts once it has held for 20 s. A trial runs in six slices, so that a rate which is too high costs 2 s. The price is a pause of about 0.4 s after each slice, in which queues drain.
The second reader found that a rate could then hold while appends piled up, or while nothing was cold. Both are now checked. The figures above came before those checks, but their printed shares and rates meet them.

### Ageing only appends
With its reads, the ageing would take five minutes on 0.5.0, in place of 30 s. It moves each shipment's cursor as the reads would have. Batches would be quicker still, but would put a tag's records together.
A cache that only reads fill would be cold after such an ageing. So the ageing now reads, unless it is given `--age-without-reads`. It is fair to use that on one side only, since reads change nothing on 0.5.0's disks but its hint of live places.

### The page cache and the disk's counts
The log and the index bypass the page cache, but held files don't, and a scaled-down log's would fit. The script evicts storage's files ten times a second, and counts the most that it finds as a cache. That needs no privilege, unlike a control group.
Reads are the block device's, so a new kind of file can't escape the count. They agreed with the servers' own to within 0.2 a step, and 1.5 a resume. On a busy machine, use `counted_disk_reads_per_step`.

### Paces
A heap of due times would allow any distribution, but every step of an ageing would then take several cache misses under one lock. Shipments are in 13 pools instead, each drawn half as often as the one before.

## What the scale hides
- A real log has thousands of segments, and only 256 files stay open, so most cold reads also open a file. Here all are open.
- Passes wait 15 s at any scale. Here that is about a shipment's life at the ageing's rate, and for users it is nothing.
- The closed loop comes first, and meets the end of the first and longest pass. A quicker server also ages its log further in the same time.
- Anything that reads the whole log, such as rebuilding a cache at a failover, takes seconds here and a quarter of an hour on a full node.

## Leads for the collapse of cold work
**Appends can collapse too.** With `storage.index_cache=2MiB`, `storage.index_postings=32768` and 8,100 functions, three ageings on 0.5.0 took 153 s, took 218 s, and failed because an append got no answer in 60 s.
With twice those settings and 4,800 functions they take 27 to 31 s. The disk did only 10,000 to 15,000 reads a second, and the busiest loop was 88 to 98% busy.

A milder run on two cores had 38% of one loop's time in `Primary::advance_all`, which judges every waiting append again whenever any load has finished. From the code, that also keeps all their blocks in the index's cache, and while that is over its size only one lookup at a time may load.
So each read would cost a walk over all who wait. That explanation fits, but no experiment has confirmed it.

**A herd does work twice.** A resume of 20 records takes 22 to 27 reads by itself. In the herds a resume took 28 to 38, more where more calls timed out. Their shipments have any length, so the two aren't exactly comparable.
The failovers in each herd throw the lines of waiting fetches away, so look at those first.

## Ten million held tags
This ran once, on one storage loop with f = 0 and two shards, on two busy cores, with this release's servers. Each tag had one record of 8 bytes, so the log had 0.93 GB. Times are rough.

| | measured |
| --- | --- |
| a restart after a kill, until a read is answered | 1.1 s, and 0.2 s in the middle of a pass |
| storage's memory after that first restart | 238 to 269 MB, against 44 MB when empty: about 22 bytes a tag |
| the same while it filled, and during the pass | 678 MB, and 633 MB |
| an engine's memory | 26 MB |
| **the pass after a trim of everything** | Not finished after 400 s. It had **read 50 GB of that log** to write 1.3 GB. |

So restarts and memory are within their aims, and passes are far from theirs. A pass goes through tags in key order, and gathers the records of 4 MiB of waiting tags at a time. Those lie all over the log, so each round reads much of it, and the cost grows with the square of the tags.
A pass that goes through the log in order would read it once.

After the kill the held file grew by 20 MB a second, six times as fast as before, while the log's counter of reads stood still. I didn't find out why. Refills, the census of quotas and dispatchers weren't tried.
