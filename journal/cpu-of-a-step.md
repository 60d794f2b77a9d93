# Where a step's CPU and its slowest requests went

The baseline cost 21 to 25 µs a step at its peak, and no loaded run was within the latency limits. The target
was 10 µs, and 1M steps/s within them. All figures are measured.

## Profiling on a busy machine mostly failed
The development machine ran at a load of 40 to 190. Three builds, run alternately three times at raised
priority, gave 15.2 to 22.2 µs in no order. Pinning loops to cores showed nothing either. So profiles were
used only to find what stood out, and every comparison ran on a separate, idle 32-core VM. Even there, one
whole series had to be thrown away: its host made the CPUs wait for 95 to 400 CPU-seconds a run, and the
baseline fell from 700k to 245k steps/s.

## What stood out: misses, not instructions
The top of each role's profile was lines that touch small tables: a 32 kB map of slots, 16 kB of chain heads.
They should stay in the second-level cache. But a turn streams about a megabyte of socket data through it, and
under nested paging a miss costs about 190 ns. So the work went into touching less, and prefetching the rest:

| change | why |
| --- | --- |
| A primary rules on a turn's appends together (95bd0ee) | its lookups of request IDs were 6% of storage, one miss after another |
| Huge pages for the log's recent part and the engine's index (fd3bb69) | switching them on for the whole heap had cut 4 to 18% in two noisy pairs |
| No table of slots; at most 4,096 hints checked for a read (fd3bb69) | 2 to 3% of each role, and 5% of an engine |
| The index tells the log which records a turn's fetches lead to (97055e4) | reading each record straight after its lookup was 5% of storage |

They were measured together, not one by one. The log had tried huge pages before and dropped them (6848979),
since a first touch stalled the loop for 10 ms. Now a job touches the next segment's memory beforehand.

**Link-time optimisation gained nothing**, as it shouldn't if misses are the cost: 15.1–16.1 µs with it and
15.0–17.4 without at peak, and 13.9–14.2 against 13.9–14.1 at 800k steps/s. It is off.

**Nor did a profile help.** At 5e0fd371, g++ 12 built the program with `-fprofile-use` and link-time optimisation, after training on a plain and a held run. In four runs by turns on a quiet
32-core EPYC, a step at the peak took 10.4–10.9 µs against 10.6–11.1, and the peak was 1.04–1.09M against 1.02–1.07M (measured). I had guessed a tenth. 3% is inside the spread, and not worth
a build that takes three times as long and runs a cluster.

## The tail: every loop wrote its index at the same moment
At 600k steps/s the median append took 5 ms and p99 took 24. The worst append of each 100 ms was 12 ms,
except for a spike of 35 to 55 ms every 0.75 s, which is the benchmark's period for trimming. A trim asks each
replica for a checkpoint, so all nine loops wrote their index files at once, in 1 MiB pieces, ahead of the logs'
syncs on the one disk. Now a busy loop waits up to a second, at random, and writes 256 KiB at a time (541913b).

| 600k steps/s, three alternating runs | append p99, ms | p99.9, ms | read p99, ms |
| --- | --- | --- | --- |
| before | 22.8–26.7 | 29.4–34.6 | 5.1–6.0 |
| after | 9.2–10.6 | 11.8–13.8 | 4.3–4.9 |
| after, one write in flight in place of two | 10.2, 10.2, and 24.4 on a busy host | 12.7–29.4 | 4.1–11.8 |
| after, on a RAM disk, to see what the disk costs | 5.3, 5.4, and 9.3 on a busy host | 7.7–11.8 | 3.3–6.4 |

A wrong guess: I first blamed the file system's discards after index files are deleted, and was about to
recycle those files. The timeline's period pointed at the checkpoints before I did.

## What is left: turns
The same shape cost 19 µs a step at 600k steps/s and 15 µs at 800k. That is about 12 cores both times. A loop
that has time to spare spends it on more turns, and a turn costs a wake-up and a write and a read for each of
a dozen connections, whatever they carry. Longer turns are cheaper but slower: at a pace of 700 µs, 800k steps/s
cost 14 µs and reads took 3.4 ms at the median. So on this VM the CPU target and the latency limits pull against
each other, and the default pace favours latency.

## Against the baseline
7d5ffbd and ac79611, alternately, three times each, with the baseline's own two commands. The host was busy, and less so
in each round, so read the rows in pairs.

| | round | baseline: steps/s, µs, append p99 | ac79611 |
| --- | --- | --- | --- |
| 4 engines, 4,000 functions | 1 | 213k, 27.9, 21 ms | 264k, 24.2, 16 ms |
| | 2 | 281k, 22.8, 16 ms | 312k, 19.4, 15 ms |
| | 3 | 290k, 22.4, 15 ms | 319k, 19.3, 17 ms |
| 8 engine and 12 storage loops, 12,000 functions | 1 | 258k, 44.5, 68 ms | 380k, 34.8, 39 ms |
| | 2 | 425k, 30.8, 44 ms | 490k, 26.8, 25 ms |
| | 3 | 466k, 30.2, 36 ms | 617k, 23.2, 21 ms |

That is 13 to 15% less CPU for the small shape, and 13 to 23% for the large, in every pair. The rest of the way from 21 µs to
14 or 16 came from a better shape (one shard's primary for each storage loop) and from Unix sockets, not from code.

A longer pace didn't raise the peak: 709k to 748k steps/s at 1.5 ms, against 764k to 817k at the default, on that busy host.
Eight cuts in flight with four writes in flight, tried together on a larger shape, showed no gain either.

## What most holds one machine back
1. **The fixed cost of a turn**, above. Rings in shared memory between nodes of one machine would remove it there. They
   were not built, though [a throwaway has measured them](shared-memory.md).
2. **Two syncs in a row on one disk.** On a RAM disk, append p99 at 600k steps/s was 5 ms, not 10.
3. **Every replica indexes every record**, at about three cache misses each.
