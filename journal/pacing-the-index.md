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

- **The row with nine loops flatters them.** Each loop gets fewer postings, so their first merges come only after about 19 s, and those runs had ended by then. Runs with merges are [below](#beside-050). Without the pace such runs gave 28.0 and 31.5 ms.
- Keeping threads off the interrupts' core is the operator's to do, with `taskset`. Nothing is pinned.

## How the pace works
A prototype slept in the job, at a fixed rate. That would hold a job's thread, couldn't be simulated, and would fall behind in a catch-up.
So the loop starts each step by a timer. A flush goes at four times the rate of new postings, and at least a million a second. A merge goes at [a third of that](#slower-merges).

| when | then |
| --- | --- |
| a replica catches up, or a loop replays its log | Its postings count, so the pace rises with them. |
| next to no postings arrive, as on a full disk | There is no pace. |
| eight more runs than at rest, or two tables, are waiting | Merges speed up by the square of the excess, and flushes go at full speed. Appends are held back only at three tables. |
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
The periods used to grow with the round trip, up to 3 ms, to save CPU. That is gone. On six busy cores, where it should have paid, 0.6 ms gave 460, 343 and 418 thousand steps/s against 439, 377 and 395.
A cluster's shape is fixed, so `up --cores` on one that an earlier release made now keeps that shape and says so. It used to refuse any difference.

## Beside 0.5.0
[Performance](../docs/performance.md#one-machine) has three runs by turns, of a build with all these changes and the trials of the next section switched on. The idle runs had them off.

| | ratios to 0.5.0 | aim |
| --- | --- | --- |
| the peak | 1.29, 1.11 (a disturbed host), 1.30 | 1.3 |
| the appends' p99 at 750,000 | 0.43, 0.76 (disturbed), 0.33 | 0.35, or 10 ms |
| an idle append | 0.89, 0.94, 0.84 | 0.75 |

The worst appends now take 18 to 22 ms in most seconds, and 30 to 45 while all loops merge.

## Slower merges
Those runs had merges as quick as flushes. These ran by turns on a quieter machine, for 8 s after 16 s, so that each met the first merges of all nine loops.

| a merge's pace | append p50, ms | append p99, ms | disk, MB/s |
| --- | --- | --- | --- |
| a flush's | 5.4, 5.3, 5.4 | 17.6, 12.2, 10.7 | 936 to 939 |
| half of it | 5.6 | 11.1 | 925 |
| **a third** | 5.3, 5.5, 5.4 | 10.0, 9.8, 9.8 | 901 to 902 |

That is at the aim, with two reservations. A slower merge ends after those 8 s, so less of it was measured. And no run was long enough for merges of merged files, which need more than a third and so speed up. The deep job wasn't run with it either.

## The disk may not be the limit
On that machine one peak was 1.34M, at 1.45 GB/s and with the busiest loop 84% busy. The floor, run next, did 2.38M and wrote 2.35 GB/s. Earlier it had carried only 1.3M on machines of this kind, and the sizes above were chosen in that belief.
So the disks differ, or the floor uses them better: its syncs took 1.2 ms, and storage's 2.0. Why twelve loops lose to nine is then open. Run the floor beside every peak.

## The witnesses' share
Traces give an append's legs, as medians in ms.

| | to the primary | to a follower | the record's sync | to the cut | its commit | to the engine |
| --- | --- | --- | --- | --- | --- | --- |
| idle | 0.02 | 0.11 | 0.29 | 0.04 | 0.60 | 0.02 |
| idle, with data in memory | 0.02 | 0.09 | 0.08 | 0.04 | 0.25 | 0.02 |
| idle, on a slower day | 0.03 | 0.13 | 0.35 | 0.05 | 0.75 | 0.05 |
| that day, without witnesses | 0.03 | 0.13 | 0.35 | 0.04 | 0.44 | 0.03 |
| that day, with every loop polling all the time | 0.01 | 0.07 | 0.39 | 0.03 | 0.57 | 0.01 |
| 750,000 a second, six loops | 0.56 | 0.46 | 1.34 | 0.70 | 1.98 | 0.25 |
| that, without witnesses | 0.56 | 0.45 | 1.16 | 0.72 | 0.75 | 0.25 |

**So the parallel write isn't free on one machine.** A commit puts six writes and their flushes through one disk's single queue, in place of three, and the disk counted ten flushes for each step. The leader also wakes five loops one after the other.
Only dropping the witnesses reaches the aim here. Machines with a disk each should come nearer to it, but weren't measured.

These were tried, and none was kept. They are in the commit "Keep the trials of quicker witnesses in the history".

| trial | result |
| --- | --- |
| Storage polls until its records are ordered; the leader sends before it writes; and it sends to witnesses first | An idle append took 1.49, 1.31 and 1.56 ms, against 1.57, 1.25 and 1.33. |
| Sequencers poll after a fence; witnesses write one block in place of two; only f+1 of them are asked at once | Each was within the noise of two runs, about 0.1 ms. |
| All of those, switched every 0.2 s within one run | Together they seemed to gain 5 to 8%. The slices were misaligned with the traces' clock, so that is only inferred. |
| A witness has three files, and two writes in flight | The commit took 1.58 ms in place of 1.79 at 750,000, and the p99 was 13.8 against 12.7. That isn't worth a format. |
| Periods of 0.15 ms for sequencers and 0.25 for storage | The median was 5.1 ms against 5.3, and the p99 15.1 against 13.8, for 4% more CPU. |

## The generator
It takes 2.2 µs a step on one thread, 3.8 on eight at the peak, and 7.5 at 750,000, where its turns are tiny. Its profile is flat: no function has 6%.
A turn each 0.2 ms cut the 7.5 to 6.0 and 6.3, and the engines' 4.6 to 4.1. It wasn't kept, since it would add its own delay to every latency that the benchmark reports, and half of the cores are idle at the peak.

## The p99 of 10 ms didn't recur
At faae0295, by turns with 0.5.0, the appends' p99 at 750,000 steps/s was 29, 20 and 25 ms, against 18, 15 and 53. The window was the one that had given 9.8 to 10.0 ms. Whether the machine or a later change differs isn't known. An earlier set by turns, before the slower merges, had 14, 29 and 18 against 32, 38 and 56, and peaks of 1,285, 989 and 1,213 thousand against 993, 889 and 932.
