# Growth on real machines
**Problem.** Three times the machines gave a lower peak: 2.63M steps/s at 72 racks and 144 storage nodes, against about 3M at 24 and 48 (commit 2cda94a).
Call the sizes 3× and 1×. Unless they say otherwise, figures here are single runs of 6 s with 600 engines and TLS, on shared virtual machines. Compare only within one cluster.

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

## The final series
[The manual](../docs/performance.md#many-machines) has it. The peak at 3× was 10.25M and 10.46M for 6 s, but 9.54M for 60 s, with appends of up to 20 s. So short runs flatter a full cluster. Half as many storage nodes again gave 11.26M for
60 s and a quarter of the p99. The limit then moved to the relays, which were 91% busy against storage's 69%.

Real machines were too dear to measure each change alone. This is what is known of each, at the peak of 3×. Rows of different clusters can't be compared exactly.

| change | its gain | how it is known |
| --- | --- | --- |
| [no more repeats to a slow receiver](slow-receivers.md) | 1.65M to 5.00M | measured, with a throwaway of longer timers |
| [hubs](hubs.md) | to 5.47M | measured, with a throwaway on the same cluster |
| [suspicion among many](suspicion-among-many.md), [links that ride](links-that-ride.md) and [keeping step](keeping-step.md) | 5.4M to 7.1M | measured together, across two clusters. Their entries have each one's simulated or local gain. |
| a low price for merged fetches | 7.10M to 7.64M | measured alone |
| [outcomes in the metalog](outcomes-in-the-metalog.md), and fewer repeated and held fetches | 6.8M to 10.8M | measured across two clusters, together with a cheaper engine and fetch. The run without links, at 10.9M, suggests that links were most of it. |
| more tolerant suspicion at 96 gateways | with two loops, the step from 95 to 70 ms | simulated |
| [the grid](grid.md) | none: it is off below 97 groups | simulated only |

## What is left
- Frames stay level, but connections don't. A storage loop writes 2,400 frames a second at 1× and 2,500 at 3×, and a relay 16,000 and 14,000. But the median storage loop has 33 connections, and then 106, and the busiest tag's has up to 256.
  A relay has 184, 215, and 288 at the largest size. Most are probably idle, left over from failovers and from avoided gateways. Letting a link ride to a new primary was meant to end that, and gave 106 against 128.
- At the peak, primaries change one to four times a second with nothing failing, and relays avoid over a third of their gateways. Neither was traced.
- An append that spans shards takes 2.3 to 2.7 times a plain one's median at the peak.
- A step's CPU below the peak hardly fell, since engines and relays take as many turns as they can. At 2M on 1× an engine's turn carries two or three steps.
- With Debian's OpenSSL, AES is the largest function of both relays and storage loops. [The faster library](faster-tls.md) wasn't run at this size.
