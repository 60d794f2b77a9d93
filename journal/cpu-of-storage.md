# What a step costs in storage

## The problem
At one machine's peak storage cost 7.5 µs a step, where [the floor](../bench/floor/README.md) pays 1.5 to 1.9. No function had more than 3% of the profile.
The aim was 0.4 times the servers' CPU of commit 2cda94a. **It is missed**: [the figures](../docs/performance.md#one-machine) say by how much.

All figures are measured. "Quiet" is a 32-core VM that ran nothing else. "Busy" is six cores of one whose other cores compiled, where the same build differs by 40% from one minute to the next.
So there two builds ran at once on the same cores, or their profiles were set side by side. Profiles are samples of the clock, sorted into parts by their call stacks.

## Each change's own gain
In ns a step, from single pairs of profiles.

| change | where | before | after | |
| --- | --- | --- | --- | --- |
| [Rings between loops](shared-memory.md#rings-between-loops) | sockets, interrupts and copies; quiet | 2,430 | 1,450 | Engines gained 440, and sequencers 160. |
| One walk of the index answers the usual fetch | fetches; busy | 1,220 | 760 | This row and the next include the one after them. |
| One look finds a request ID new | admission; busy | 600 | 410 | |
| No string instructions for structs (`-mtune=znver2`) | all; busy | 270 | 50 | g++ cleared each `Entry` and `Ruling` with `rep stos`. |
| The oldest live records are looked at before they are dropped | live records; busy | 270 to 290 | 150 to 200 | |
| Block checksums with AVX2 | the log; busy | 290 | 240 | |
| A busy loop on one machine always pauses | engines; quiet | 4,300 | 3,600 | That is a throwaway with fixed, longer periods. Storage gained 400, and sequencers 200. |

The usual fetch states the rules of a read a second time. So the simulator answers each one the general way too, and checks that the bytes are equal.

Far peers' messages have gathered on the way, so a loop with a long round trip took no pause. At one machine's peak the round trips are long too, but from queues. A loop that writes
only to rings now pauses for up to 0.6 ms then. Clusters on a network are as before.

## Beside the floor
Storage's µs a step at the peak on the quiet VM, from one profile of each. The host was busy, so both are 10 to 15% above their usual cost.

| part | here | the floor | what the difference buys |
| --- | --- | --- | --- |
| sockets or rings, and parsing | 0.94 | 0.97 | |
| sleeping, waking and interrupts | 0.32 | 0.08 | Loops aren't pinned, and there are nine where the floor has six. |
| fetches | 1.10 | 0.42 | Each has its own range, limits and route, and can wait or go to any replica. Trims, shared tags and the filters of cold runs. |
| loading postings and records ahead | 0.68 | 0.25 | An index that never fills up: lists in place of a table of heads. |
| admission | 0.60 | 0.21 | Dates, holds, atomic batches and refusals for load. The floor's figure includes its index. |
| adding postings and ordering them, on three replicas | 0.83 | | A follower can answer, and can take over at once. Rollbacks. |
| links; the allocator and the loop | 0.59; 0.33 | 0.02 | Records with tags on several shards, which are 2% of the appends. Most of the allocator's time is probably theirs. |
| flushes and merges, on three replicas | 0.61 | 0.02 | Each replica restarts from its own files, and a trim gives room back. Merges had barely begun here, and later add about 0.35. |
| live records | 0.36 | | 0.4 GB of log in a loop's memory, against the floor's 9 GB in all. |
| the log and its writes | 0.47 | 0.26 | Blocks that can be checked and repaired one by one, and shards that can move. |
| polling replicas, reports and cuts | 0.28 | | Many shards on one loop, and failover. |
| **in all** | **7.1** | **2.2** | |

200 shards cost 22 to 44% more than 9, so `config` still founds a cluster with two for each loop. In a profile with 200, polling replicas, settling, the log and noting batches
cost 1.1 µs more than with 18: most batches then have one or two records.

Holds cost 26 to 30% of the rate, where they cost 17 to 20%. Without them the same command now does 0.29M to 0.30M steps/s against 0.27M, and with them 0.20M to 0.22M against 0.22M to 0.23M, on another VM.
The pass that copies records forward is most of it, and it wasn't changed.

## What didn't pay
| | result |
| --- | --- |
| A mostly trimmed run waits 5 s before it is rewritten, so that the next trims take it whole (ed4fcc0) | Merges fell from 0.45 to 0.15 µs in runs of 13 s, and were back at 0.4 after 16 s. The index keeps markers for 30 s, so no run went without its rewrite. The wait had only moved the work past the end of the run. |
| Link-time optimization of storage | 7.37 µs against 7.38, both at once. |
| No vectorized copies of structs, to spare stalls in store forwarding | 8.57 against 8.51. Those stalls only wait for earlier stores that miss, and the wait moves on. |
| Loading a record's first line, and only prefetching the rest | The copy then waited instead: [the processor drops prefetches](one-index-in-memory.md#wrong-guesses). |
| A larger cache of free blocks in the allocator (`glibc.malloc.tcache_count=2000`) | 120 ns, or 1.5% of storage. It would take an allocator of our own, so it wasn't kept. |
| Non-temporal stores, or prefetches for writing, into a ring | Between two cores, 8 KiB took 0.6 µs to write and 0.8 to read with `memcpy`, and no less with those. |

## What wasn't built
| | at most, by the profile | why not |
| --- | --- | --- |
| Followers link their postings only when asked | 0.2 µs | A failover would wait for it, and behind relays followers answer fetches anyway. |
| Followers take the primary's hashes | 0.03 µs | Hashing is that cheap. |
| One form of a record, from the socket to the disk | 0.2 µs | A record is copied eleven times, but a copy within one core's cache takes about 10 ns. The dear ones cross cores or go to cold memory, and they would stay. |
| Followers take the primary's index files | 0.3 µs | Positions differ between replicas, so it needs one stream for each group, and a new format. |

## Shapes and cores
Quiet, with 36,000 functions for 3 s, before the change of the pause. These runs had the wait of ed4fcc0, which hides up to 0.35 µs of storage.

| engines; storage loops; shards | steps/s | µs a step, of which storage |
| --- | --- | --- |
| 5; 9; 18 | 1.39M, 1.39M | 10.8, 10.6; 6.7, 6.6 |
| **7; 9; 18** | 1.52M | 11.3; 6.3 |
| 8; 9; 18 | 1.50M, 1.48M | 11.6, 11.6; 6.5, 6.5 |
| 8; 9; 9 | 1.52M, 1.58M | 11.3, 10.7; 6.3, 6.0 |
| 6; 6; 12 | 1.13M, 1.17M | 11.7, 11.3; 5.8, 5.7 |
| 7; 12; 24, earlier and with 24,000 functions | 1.25M | 15.1; 9.3 |

`--cores 32` now gives seven engines. Twelve storage loops make every loop slower, as if the 32 cores were 16 with two threads each.

A core for each loop, set from outside with `taskset`, with the helper threads on other cores and the generator free. These are single runs of 3 s.

| engines; storage loops; steps/s | append p99, ms: free; pinned | read p99 | µs a step |
| --- | --- | --- | --- |
| 8; 9; 800,000 | 9.4; 8.8 | 3.1; 2.3 | 13.3; 12.8 |
| 6; 6; 800,000 | 9.6; 8.1 | 3.0; 2.5 | 12.0; 11.6 |
| 8; 9; 1M | 13.5; 10.5 | 4.5; 2.7 | 11.9; 11.2 |
| 6; 6; 1M | 11.1; 12.3 | 3.9; 3.2 | 11.0; 10.7 |
| 8; 9; the peak, 1.49M in both | 27.5; 27.5 | 10.8; 11.0 | 11.6; 11.8 |

So pinning shortens the reads' tail by 15 to 40%, and saves 3 to 6% below the peak. Appends set the limit, and 1M stayed outside it. **It isn't built.** `--cores` says how many cores a machine has, not that
the cluster owns them, and a pinned loop can't leave a core that a function has taken. It would need a setting of its own.

## The tail
For 60 s, no rate that was tried stayed within the limits, where 2cda94a held 400,000 and nearly 500,000. The cause isn't known. These are single runs of 40 s on another VM, in this order.

| `--cores 32`, and | steps/s | windows within, of 4 | append p99, ms | seconds that the cores waited for the host |
| --- | --- | --- | --- | --- |
| nothing more | 600,000 | 1 | 11.5 | 34 |
| 6 storage loops, as 2cda94a has | 600,000 | 2 | 11.1 | 12 |
| the same | 700,000 | 1 | 11.9 | 3.4 |
| TCP in place of rings | 600,000 | 4 | 9.0 | 0.7 |
| `storage.write_depth=1` | 600,000 | 4 | 8.3 | 1.6 |

The runs that passed are also those with a calm host, so this doesn't separate the causes. No default was changed for it.

On a third VM, 600,000 for 30 s passed every window in three runs with the defaults (append p99 8.8, 8.7 and 7.8 ms), and five of six in two with `storage.write_depth=1` (8.4, 8.9).
So that setting isn't the cure. The stall that gave one run a p99 of 243 ms didn't come again.

## A deep log
`bench/machine/deep.py`: one loop with no followers took 500M records of 16 bytes in 401 s. It then had 10 runs, 1.1 GB of filters and 2.6 GB of memory in all.
The main job ran for 4 s without trims, on an empty loop and on that one by turns. The VM's cores waited 153 s for the host meanwhile.

| pair | steps/s: empty; deep | storage, µs a step | read p99.9, ms |
| --- | --- | --- | --- |
| 1 | 215,000; 136,000 | 5.3; 5.0 | 222; 59 |
| 2 | 247,000; 192,000 | 4.8; 5.6 | 1,393; 2,886 |
| 3 | 146,000; 173,000 | 7.3; 6.0 | 3,557; 3,389 |

Storage's CPU shows no cost of depth, and no answer was wrong. The rates don't settle the aim of 90%. In the last four runs, the empty ones too, some reads waited for seconds while appends' p99.9 stayed
under 26 ms. That is **not explained**. Reads from a disk that had just taken the fill are one suspect.

At 2.2 bytes a record, a loop's share of 30 TB, about 2 TB or 6 billion records, needs 13 GB for filters (extrapolated).

## Wrong guesses
- **Shared memory would remove the sockets' whole cost.** It removed half. Bytes that another core wrote are slow to read whoever copies them, and each word that both sides touch is a miss.
- **Copies and hashes were the structure's cost.** They are small. What is left is cache misses, and many small functions at about 10 ns each.

## Reads that stalled
In the last four of `deep.py`'s six runs, reads had a p99.9 of 1.4 to 3.6 s while appends went on. That was with f=0 and no trims, on the empty loop too, on a very busy host (measured). It wasn't traced, and may be a fault in reads from disk.
