# Figures of capacity before 0.3.0

These are the results of the jobs in `bench/size`, from 0.1.0 to shortly before 0.3.0. They come from several commits and mostly from a busy machine, which is why they left the manual.
`bench/size/measure.py` has the method, and [Performance](../docs/performance.md) the current figures.

Each heading names its job. A job makes a local cluster of 3 sequencers, 3 storage nodes of one loop, 2 engines and
16 shards, and writes records of 256 bytes. Every answer is checked.

All figures are measured, unless they say otherwise, on one 32-core AMD EPYC VM. Its one virtual disk does about
55,000 random reads or 1.4 GiB a second, for all three replicas together. **Other work kept the machine at a load of
70 to 400**, so times and rates are pessimistic, and vary by a factor of two between runs. Sizes don't.

## Growth (`growth`)
One run, with 20 records a tag and little memory: `storage.recent` 64 MiB, `storage.cache` 32 MiB,
`storage.index_postings` 262,144, `storage.index_cache` 16 MiB and `engine.memory` 64 MiB. Sizes are of one node.
Restarts follow SIGKILL, with the files dropped from the page cache, and end when `metalog up` finds every node healthy.

| records | 1M | 10M | 50M |
| --- | --- | --- | --- |
| disk, MiB | 298 | 3,149 | 15,175 |
| times the payload | 1.22 | 1.29 | 1.24 |
| storage memory after appending, MiB | 288 | 481 | 555 |
| after a restart and cold reads | 198 | 232 | 313 |
| of that, the index's filters | 2 | 21 | 107 |
| engine and sequencer memory, MiB | 15, 9 | 33, 16 | 33, 19 |
| appends a second | 789,000 | 582,000 | 430,000 |
| restart of a storage node, s | 0.28 | 0.51 | 0.33 |
| of an engine | 0.01 | 0.02 | 0.04 |
| of all nodes | 0.58 | 0.48 | 0.50 |
| a lone cold replay of 20 records, p50 / p99, ms | 1.0 / 4.7 | 1.5 / 7.0 | 1.5 / 9.8 |
| cold replays a second, 2,000 at once | 3,700 | 2,300 | 2,400 |
| the machine's load | 73 | 80 | 135 |

Only the filters grow: 2.25 bytes a record on each replica, or 6.7 for the cluster. A loop also needs a fixed
amount. Each of a cold tag's records costs one disk read, so the disk sets the last rate.

### Extrapolated to 30 TB
**Not measured.** This is 117 billion records on 200 storage loops, each with three shards' replicas: 1.8 billion records a loop.

| | a loop | the cluster |
| --- | --- | --- |
| disk | 560 GB | 112 TB |
| memory | 4.8 GB | 950 GB |
| restart | About a second, since it reads only the tail. Filters load in the background for 40 s. | |
| a cold replay | The same disk reads as above, and most must open a file first. | |

## Resuming after a crash (`resume`, `flood`)
All nodes are killed, and then 40,000 shipments of 20 records each replay at once.

| | seconds, in six repeats |
| --- | --- |
| until the cluster serves | 1.05 to 1.6 |
| then until the last replay ends | 1.0 to 1.6 |
| the same replays before the kill | 0.6 to 0.9 |

That holds while the live records lie in each loop's newest `storage.recent` (256 MiB), which a boot loads back into
memory. Older ones come at the disk's pace, oldest request first, and other work goes on beside
them. With 10,000 steps/s, in three runs on a machine of their own. All nodes share one disk, which does 71,000 to 90,000 random reads a second,
32 at a time. A replay costs about 17. Times are in ms.

| cold replays at once | a second | disk reads a second | a tag of 50,000 records | the steps' reads, p50 / p99 | their appends |
| --- | --- | --- | --- | --- | --- |
| none | | | 130 to 150 | 0.4 / 0.7 to 0.8 | 2.1 to 2.2 / 3.1 to 3.4 |
| 100 | 4,100 to 4,500 | 74,000 to 81,000 | 780 to 2,100 | 0.45 / 2.2 to 2.7 | 4.5 to 4.7 / 8.3 to 9.0 |
| 10,000 | 4,300 to 4,600 | 73,000 to 76,000 | 2,600 to 3,000 | 0.5 / 3.5 to 6.6 | 5.2 to 6.0 / 14 to 25 |

A loop has up to 128 reads at the disk, but only 12 while it is also taking appends.

## Long workflows
Records of running workflows that are older than `storage.recent` stay in `storage.live`.
Make it about twice the size of those whose primary is on the loop. For the benchmark's main job with 4,000
functions they are 170 MB in all (computed). When `storage_queued_fetches` stays above zero, the disk isn't keeping up.

```sh
metalog up --shards 16 --engines 4 && metalog bench --functions 4000 --seconds 20
```

| | runs | steps/s | read p99.9, ms | the slowest read |
| --- | --- | --- | --- | --- |
| a quiet machine | 3 | 354,000 to 365,000 | 11 to 14 | 35 to 58 ms |
| 12 cores of a busy one, for 30 s | 1 | 242,000 | 16 | 213 ms |
| the same, with `storage.live=0` | 1 | 148,000 | 713 | 7.9 s |

After a failover or a restart, each long workflow's first replay comes from the disk.

## Long reads (`reads`, `huge_tag`, `waiters`)
One run of three to five repeats, on 12 cores at a load of 16.

| | warm | from disk |
| --- | --- | --- |
| replay of a tag of 100,000 records, lying together | 48 to 82 ms, median 67 | 230 to 280 ms |
| if it has 1 record in 5 | 67 to 74 ms, median 69 | 93 to 138 ms |
| if it has 1 record in 20 | | 100 to 168 ms |
| a scan of the whole log, records a second | 2.6M to 3.1M | 2.2M to 3.0M, with three quarters from disk |

These follow the machine's load: at a load of 60, a warm scan ran at 1.6M to 2.2M.

The first cold replay runs while the nodes still load their newest segments. A tag so sparse that each record needs its
own read takes 100,000 reads, which is about 2 s on this disk (computed).

One tag of 5M records (`huge_tag --millions 5`, one run) took 95,000 appends a second. After a kill of all nodes it
replayed in 7.7 s, and 100,000 of its request IDs, sent again, were all duplicates.

With 20,000 blocking reads waiting and 5,000 appends a second, a reader woke 7.3 ms after its append was sent (p99 26 ms).
The append itself took 6.2 ms.

## Several tags (`tags`)
| two runs | |
| --- | --- |
| an append that spans shards, against a plain one, at p50 | 2.0 times when idle, 1.9 at 50,000 steps/s |
| the same at p99 | 1.3 to 2.0 times |
| appends a second when every record also carries one common tag | 79,000 to 107,000 |
| without that tag | 440,000 to 620,000 |

A common tag has one home shard, which gets a copy of every record. To follow all records, read the whole log instead.

## Overload (`overload`, `rude`)
Half the peak, then twice the peak for 5 s, then half again. The peak, of 237,000 to 460,000 steps/s, is measured for 3 s just
before, so noise moves the ratio. These runs had 10 cores for servers and generator, at a machine load of 30 to 60.

| most functions | runs | goodput, of the peak | refused and retried | calm again after | engine memory |
| --- | --- | --- | --- | --- | --- |
| 80,000 | 5 | 87 to 122% | none | 1 s. In one run a step's p99 later reached 141 ms. | 110 MiB |
| 400,000 | 8 | 65 to 120% | 1M to 8M requests | 3 to 6 s in three runs, of which two slowed again. Not by the run's end in five. | 135 MiB |
| the same, with `storage.recent` 3 GiB | 2 | 75 and 79% | 1.3M | 2 and 3 s | |

**With 400,000 functions the load after the burst is heavier than the one before.** Each stuck function's replacement begins a
shipment, so 400,000 are then live instead of 10,000, and they outgrow `storage.recent` and `storage.live`. With that many, the same cluster
sustains 115,000 to 150,000 steps/s in a closed loop, against a peak of 336,000: less than the half that it is offered.
Size those two settings for the workflows that a burst leaves running.

What 20,000 steps/s see of one bad client on one of their two engines, in three runs at a load of 70 to 100:

| the client | read p50, ms | read p99 | append p50 | append p99 | engine memory, MiB |
| --- | --- | --- | --- | --- | --- |
| none | 1.1 to 1.2 | 2.2 to 2.5 | 4.3 to 4.9 | 6.7 to 11 | 42 |
| floods reads | 1.2 to 1.3 | 3.3 to 3.5 | 4.2 to 4.9 | 6.4 to 10 | 65 |
| floods appends | 1.4 to 1.5 | 7.2 to 10 | 7.0 to 7.5 | 14 to 79 | 97 |
| floods scans | 1.3 to 1.5 | 4.5 to 5.8 | 4.7 to 5.4 | 9.2 to 17 | 234 |
| never reads its answers | 1.1 to 1.2 | 2.6 to 3.4 | 3.9 to 4.9 | 7.0 to 11 | 245 |

None of their requests was refused or failed. A flood waits in its engine, but it still
gets all the capacity that is left, so neighbours see a busy cluster and a busy disk. The bounds are for each connection
and engine loop: there is no limit on a client's rate, or on its number of connections.

## Retention
```sh
bench/size/soak.py samples.jsonl && bench/size/plot_soak.py samples.jsonl journal/plots/retention.png   # needs python3-matplotlib
```
Thirty minutes at 50,000 steps/s, with `retention.age` 90 s and `retention.forget_age` 180 s: 90M steps, with no wrong
answer, error or reboot. It ran once, at commit `227757b`.

![Memory, disk and latency over 30 minutes](plots/retention.png)

| medians | minutes 5 to 10 | 25 to 30 |
| --- | --- | --- |
| memory of a storage node, an engine, a sequencer, MiB | 778, 85, 48 | 796, 96, 49 |
| disk of a storage node, and of its index, MiB | 1,881, 133 | 1,871, 122 |
| append p50 / p99, ms | 6.6 / 31 | 7.5 / 34 |
| read p50 / p99, ms | 1.4 / 4.8 | 1.5 / 9.5 |

Most of the memory's rise is one step, at a stall in minute 12. Latency has no trend, but on this busy machine it
was beyond the benchmark's limits nearly throughout.

## Holds
```sh
bench/size/soak.py samples.jsonl --hold --rate 8000 --age 15 && bench/size/plot_soak.py samples.jsonl journal/plots/holds.png
bench/size/held.py --laps 1
```
In the first, every shipment is held, and a tenth wait ten times as long as the retention. In 30 minutes there were 14M steps, and 96,000 such shipments were
read back whole, with no wrong answer, error or reboot. It ran once, at commit `19f1a42`, with all nodes on two cores of a busy machine, which set the latency.

![Memory, disk and latency over 30 minutes with holds](plots/holds.png)

| medians | minutes 5 to 10 | 25 to 30 |
| --- | --- | --- |
| memory of a storage node, an engine, a sequencer, MiB | 708, 24, 36 | 728, 29, 49 |
| disk of a storage node, and of its held files, MiB | 347, 69 | 345, 71 |
| append p50 / p99, ms | 12 / 61 | 13 / 79 |
| read p50 / p99, ms | 3.7 / 36 | 2.7 / 36 |

In the second, ten million held tags on one replica took 16 bytes of memory and 340 of disk each, with a record of 16 bytes. They were copied once, in 275 s.
The next trim copied nothing, and took 2 µs of CPU for each.

With every shipment held and a tenth overtaken by trims, the main job is 17 to 20% slower, or 13 to 20% with `--storage-loops 2 --shards 6`. The aim was 10%. Append p99 rises
from between 5 and 8 ms to between 11 and 14. That is from three pairs for each shape, on a quiet 32-core VM:

```sh
bench/machine/measure.py --up "--engines 4 --shards 9" --bench "--warmup 22 --seconds 14 --trim 12 --threads 4 --functions 2000" "/" "/ --hold"
```

## A quiet loop's disk (`quiet`)
A record of 256 bytes takes about the same room at any rate. But each sync writes at least a block of 4 KiB, so a
loop with little to do writes far more than it keeps. One run, with the index and the file system's own writes:

| appends a second on a loop | 100 | 1,000 | 4,000 | 10,000 | 50,000 |
| --- | --- | --- | --- | --- | --- |
| bytes of log for a record | 378 | 358 | 350 | 351 | 342 |
| bytes written for it | 6,500 | 4,500 | 2,300 | 1,700 | 590 |
