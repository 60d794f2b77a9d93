# Growth on real machines
**Problem.** Three times the machines gave a lower peak: 2.63M steps/s at 72 racks and 144 storage nodes, against about 3M at 24 and 48 (commit 2cda94a).
Call the sizes 3× and 1×. All figures here are single runs of 6 s with 600 engines and TLS, on shared virtual machines. Compare only within one cluster.

## First cluster: hubs and the new data path
| | 1× | 3× |
| --- | --- | --- |
| the peak | 2.56M and 3.03M (2cda94a: 2.87M) | 5.4M |
| mean step at 2M offered | 67 ms | 123 ms |

I blamed the longer step on each relay writing to more gateways. That was wrong. Engines [suspected most gateways](suspicion-among-many.md), so only 22% of the appends passed one, where two thirds should.

## Second cluster: suspicion mended, links through relays, engines in step
At 1×, by turns: 2cda94a 3.26M, the new code 3.50M, and 4.04M with two loops on each storage node. The mean step at 2M was 55 ms.

The 3× part never passed `status --check`, and the script didn't say why. It does now. Three later starts of that shape were fine, so the cause is unknown.
One of the tries to reproduce it used racks of one core. There 24 storage nodes looked down, since their reports go only through relays, and those were starved.

## Last cluster
1× peaked at 3.23M and 3× at 7.64M, which is 2.37 times. The goals were 2.5 times, and 10M.

With the tag cache I had also removed the low price in credits of a fetch that a relay merges. At 3× the reads of the busiest shared tag then waited for credit:

| price of such a fetch | peak at 3× | |
| --- | --- | --- |
| full | 7.10M | 560,000 reads waited for credit, and read p99.9 was 3.7 s |
| 1/64 | **7.64M** | chosen, since it still bounds what an engine sends |
| none | 7.84M | |

Two loops on each storage node gave 3.96M at 1×, but only 3.81M at 3× (at the full price). With 96 gateways, engines had many suspects again. The cause was [a limit on luck](suspicion-among-many.md#twice-the-gateways).

## Links are the whole gap
I had blamed the busiest tag's group alone, and the number of gateways. A run without links showed otherwise. Commit a22e0c9 at 3×, with 1.2M functions:

| | one loop on each storage node | two |
| --- | --- | --- |
| the main job | 6.82M | 4.08M |
| no append with a second tag, so the shared tags stay empty | 10.86M | 9.61M |

| with one loop | with links | without |
| --- | --- | --- |
| steps a second of the median storage loop, at 80% busy | 47,000 | 75,000 |
| its connections | 215 | 74 |
| fetches that it holds, a second; the most of any loop | 8,900; 82,000 | 1,500; 29,000 |
| an engine's suspects | 14 | 1 |
| fetches a second that were repeated as too old; as late | 1.42M; 281,000 | 0.47M; 17,000 |

So 2% of the appends cost every loop over a third of its capacity. Each loop read every shard's attempts, and looked at each open link and held fetch in each turn. Late links were repeated directly, which rebuilt
the mesh. Held fetches made engines suspect healthy replicas, and that is what two loops collapsed from: 60 suspects for each engine.

A cluster of 12 racks and 24 storage nodes didn't show this, even with four times the share of links (1.91M, then 1.58M, with 1% of fetches repeated). There every storage loop was full at 12.5 µs a step.
A second loop gave 2.28M, and then the relays were full, at 190,000 steps a second each. 24 shards in place of 96 changed nothing (1.90M).

## With outcomes in the metalog
Commit f430ad8, on another cluster of that shape: **10.77M** with one loop on each storage node, and 9.98M with two. It had [the outcomes](outcomes-in-the-metalog.md), a cheaper engine and fetch, and more tolerant suspicion together, so their
gains weren't measured apart there. Repeated fetches fell from 8% to 1%, and an engine had one suspect.

That build also passed a relay's frames to its engines through shared memory, since they shared a machine. But that machine stands for a rack, so this made the benchmark's work easier. Relays now always use their sockets.

## What is left
- At 3× the group with the busiest shared tag is the limit. It takes about 20,000 links a second, its loops are 98 to 100% busy, and 1.6M fetches a second are repeated in the cluster.
- An append that spans shards takes 2.2 times a plain one's median at 2M, and 2.6 to 3 times at the peak. [Outcomes in the metalog](outcomes-in-the-metalog.md) are modelled, and not built.
- No fault was run at 3×: the machines had no `nft`. On 12 racks, one storage machine at half speed cost a tenth (1.11M to 1.00M).
