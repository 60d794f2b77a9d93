# The tail at 750,000 steps a second, and one machine's peak

## The problem
At 750,000 steps a second an append's p99 was 21 to 25 ms, against a median of 6. The worst appends came in the seconds in which the index wrote a file.
All six storage loops fill their tables at the same rate, so they flush and merge at the same moment, each at full speed. The log's syncs wait behind those writes on the one disk.

The peak was 1.0M, with the six storage loops 87% busy, the disk at 1.09 GB/s, and 19 of 32 cores idle.

All figures are measured, on a quiet 32-core EPYC virtual machine with one disk, with `--cores 24`. A list has one figure for each run. No answer was wrong.

## The tail
These runs lasted 8 s after 8 s of warm-up, and each row adds to the one before unless it says otherwise.

| change | append p50, ms | append p99, ms |
| --- | --- | --- |
| none (10 s after 11 s, in another series) | 6.2, 6.2 | 21.2, 25.4 |
| flushes and merges go in steps of 8,192 postings, and write 128 KiB at once in place of 512 | 6.6, 7.6 | 14.4, 19.9 |
| the steps go five times as fast as postings arrive | 6.6, 6.5 | 13.4, 14.3 |
| three times | 6.4, 6.8 | 13.0, 12.6 |
| a finished sync ends the loop's pause | 6.2, 6.1 | 12.8, 13.4 |
| **nine storage loops and six engines** | 5.2, 5.5 | 10.2, 10.1 |
| six loops, and cuts up to 1.6 ms apart in place of 0.8 | 5.7, 5.8 | 11.4, 11.5 |
| six loops, and no thread on the core of the disk's interrupts | 5.6, 5.7 | 10.4, 11.4 |
| six loops, and no witnesses (only a bound) | 4.7, 4.8 | 10.4, 9.8 |

- **More loops used to make the tail worse,** since more merges coincided: nine gave 28.0 and 31.5 ms before the pace. With it they help, because each turn is shorter.
- Keeping threads off the interrupts' core is the operator's to do, with `taskset`. Nothing is pinned.

## How the pace works
A prototype slept in the job, at a fixed rate. That would hold a job's thread, couldn't be simulated, and would fall behind in a catch-up.
So the loop starts each step by a timer, at four times the rate of new postings and at least a million a second. Four leaves room for the three merges that a posting goes through.

| when | then |
| --- | --- |
| a replica catches up, or a loop replays its log | Its postings count, so the pace rises with them. |
| next to no postings arrive, as on a full disk | There is no pace. |
| eight more runs than at rest, or two tables, are waiting | Merges, or flushes, go at full speed. Appends are held back only at three tables. |
| a trim, an erasure or a scan waits for a checkpoint | It waits at most a quarter of the time in which that checkpoint's postings came, and at most a second for a whole table. |

No file or message changes, so restores, upgrades, holds and quotas don't meet it.

## The peak
These lasted 3.5 s after 6 s, with 36,000 functions.

| change | thousand steps/s | server µs a step | busiest loop | disk, MB/s |
| --- | --- | --- | --- | --- |
| none | 1,013, 1,023 | 8.9, 9.0 | 87% | 1,090 |
| nine storage loops and six engines | 1,243, 1,238 | 9.9, 9.6 | 76 to 78% | 1,340 |
| and the pace | 1,214, 1,237 | 10.3, 9.7 | 73 to 77% | 1,320 to 1,340 |
| and a finished sync ends a pause | 1,262, 1,236 | 10.0, 9.8 | 75 to 77% | 1,330 to 1,370 |
| nine loops and the pace, with periods of at most 0.6 ms | 1,295, 1,336 | 10.5, 9.8 | 80 to 83% | 1,390 to 1,440 |
| twelve loops and the pace, with periods of at most 1.2 ms | 1,172, 1,194 | 12.3, 10.8 | 60 to 65% | 1,300 |

So `--cores` now gives three storage loops for eight cores, up to nine, and an engine for four. Twelve lose on this disk, whose syncs then take 2.3 to 2.9 ms.
A cluster's shape is fixed, so `up --cores` on one that an earlier release made now keeps that shape and says so. It used to refuse any difference.

## The generator
It takes 2.2 µs a step on one thread, 3.8 on eight at the peak, and 7.5 at 750,000, where its turns are tiny. Its profile is flat: no function has 6%.
A turn each 0.2 ms cut the 7.5 to 6.0 and 6.3, and the engines' 4.6 to 4.1. It wasn't kept, since it would add its own delay to every latency that the benchmark reports, and half of the cores are idle at the peak.
