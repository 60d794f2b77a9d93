# One deep loop: serving, killed, damaged and resumed

The aim is that a loop with its share of 30 TB serves the main job at 85% of an empty loop's rate, and that a small fault costs it a small repair. No disk at hand holds that much.
What grows with depth is the index, which doesn't depend on a record's size. So the run used as many tiny records as fitted in 20 GB.

```sh
bench/machine/deep.py --millions 220 --runs 4 --bench "--warmup 3 --seconds 4 --threads 1 --functions 4000"
```

These figures are measured, in one run, with servers and clients on three cores of a busy machine whose disk others share. The loop had no followers.
It held 12.3 GB of log and 4.9 GB of index in 13 runs. It took 1.53 GB of memory, of which filters were 0.51 GB, or 2.3 bytes a record.

| pair, by turns | steps/s: empty; deep | deep over empty | storage's µs a step: empty; deep |
| --- | --- | --- | --- |
| 1 | 172,000; 160,000 | 0.93 | 3.2; 3.6 |
| 2 | 161,000; 162,000 | 1.00 | 3.1; 3.6 |
| 3 | 160,000; 153,000 | 0.96 | 3.3; 4.0 |
| 4 | 140,000; 147,000 | 1.05 | 3.1; 3.5 |

The storage loop wasn't the limit, so the rates flatter it. By its CPU, a saturated one would do 82 to 89% of the empty one's rate (extrapolated).

The node was then killed, and one bit was flipped in every 16 MiB of its index, 299 in all. It served again after 0.6 s. Then 60,000 random old histories of 20 records were replayed, at 2,400 to 2,700 a second, and no answer was wrong.
By then it had met 51 of the bad pages and mended them from parity, and it had indexed nothing again. With 4,000 such replays at once, their p99 was 1.9 s. Those tags were long idle, so none was among the live records.

## At 30 TB
All of this is extrapolated. Three replicas of 30 TB on 48 loops make 1.9 TB a loop, or 6.4 billion records of 256 bytes. That is 29 times the run.

| | from | a loop of 1.9 TB |
| --- | --- | --- |
| index | 22 bytes a record | 140 GB |
| memory | 1 GB, and 2.3 bytes a record | 16 GB |
| a lost segment | [its own size](repair-in-place.md) | 64 MiB copied |
| a lost disk | [refills](pacing-a-catch-up.md#the-best-page-sets-the-window) at about 200 MB/s on shared cores | 2.6 hours |
| the same with a core for each loop | 500 MB/s, by the loop's CPU | 1 hour |

A new tag still asks every run's filter once, so its cost grows with the number of runs. One filter over all runs wasn't built.

A node's loops refill at once, so the last two are also the times for a node, if its disk and its link can take the sum.
