# Bundles, and an engine without a tag cache

## The problem
An engine cost 4 to 6 µs a step on one machine, where `bench/floor` pays 1.1. Its profile was flat. Under callgrind it ran 15,300 instructions for a step of 3.7
requests, with no function over 5%. Between a relay and storage, a quarter of the bytes were the fixed fields of messages: a fetch had 92 bytes and its answer 107,
before any record.

The floor's engine keeps one entry for each batch of requests to a shard, and nothing for a single one. The design asked for that here too, and for it to pay with 600 engines.

## Options
| | one machine, 18 shards | 200 shards, or 600 engines | |
| --- | --- | --- | --- |
| An entry for each batch to a shard, as the floor | 7 to 15 reads in a batch | about one, so it only adds a level | not built |
| An entry for each turn, beside slots for whatever goes wrong | pays | pays | not built: see below |
| The relay routes, hedges and keeps credits | nothing | pays | not built: the queue of an overload would leave the engine, where clients take turns |
| Slots stay, and messages become bundles | pays less | pays on the network | **built** |

An entry for each turn would save a slot's upkeep, by the instruction counts a quarter of a read. But whatever waits for credit or times out would leave it for
a dearer path, and under overload that is everything. An engine that gets dearer when it is flooded was the cause of earlier collapses.

**A head and items** was the first form of a bundle: replica, time and trim point once, and then the items. An engine among 600 has one item for each replica, so
each would need a head. Leaving out whatever equals the item before needs no such split. The replica is just a field that changes often on one hop and never on the
next, and the relay keeps nothing. The structs stayed, and so did every `send`.

## The cache
It answered 45% of the reads on one machine, and none with 600 engines, which take no hints. With its hints, its staging of requests for prefetching and a second hash of
each tag, it took about 3,000 instructions a step. The floor had found a tie. Three things leaned on it, and each got something smaller:

- Hints extended an answer to the fence when the shard had moved on meanwhile. Without them 5.4% of fetches were repeated. The engine's ring of recent cuts now says up to which
  number an answer's claim holds, and a read is judged by its own fence's tail, not the newest. That left 0.14%.
- Waiters of one tag rode on a leader's answer through the cache. Equal fetches of one turn now merge, with the class that the relay uses. I guessed that this also replaced the special cost of a hot tag's fetch. [That was wrong](growth-on-real-machines.md).
- An answer that came before its fence lay in the cache, or in a buffer of the read's own, which was cold at each use. They now lie together, by fence.

The last commit with the cache is the parent of "Read without a tag cache, and look at a read only twice". It should still win for a few large engines on a slow
network, where it spared 42% of the fetches. That was not measured again.

## Each change's gain
Measured. Instructions are callgrind's, for one engine. The rest is of single closed loops of 5 s with two engines on 8 cores, beside compilers on the others, so only large differences count.

| | instructions a step | steps/s | engines; storage, µs | bytes written a step |
| --- | --- | --- | --- | --- |
| before | 15,300 | 283,000 | 4.2; 7.7 | 2,590 |
| bundles | 14,700 | | | |
| an account and a replica are looked up once; UTF-8 by words | 12,900 | | | |
| no cache, so 1.8 times the fetches | 13,300, of which 1,500 for repeats that only callgrind's slowness causes | 329,000 | 3.3; 7.7 | 2,570 |

On 14 virtual machines (3 racks of 25 engines, 6 storage nodes, TLS; one run each), the peak went from 386,000 to 426,000 steps/s. A relay sent 1,020 bytes a step where it had sent 1,480,
at 5.7 µs against 6.6, and storage took 14.4 µs against 16.0.

## Wrong guesses
- I expected lean slots to reach 900 instructions a request. They reached 3,000: some fifty small functions each take 30 to 100.
- So I expected link-time optimization to gain a quarter. It gained nothing that three runs on 32 cores could show (15.0 to 17.3 µs without, 15.1 to 16.8 with). An engine waits for memory: a third of its
  time is the kernel's copying of bytes that another core wrote.
- Large items bypassed the open bundle, and so overtook small ones. A story of a neighbour in a flood caught it.
