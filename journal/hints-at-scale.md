# Hints go only to engines that gain from them

## The problem
Every engine got a fingerprint of every record. That is work in proportion to the whole log on each engine, so
its cost for a step grows with the number of engines. Simulated (`traffic_sim`), in bytes a step from relays to
engines: 789 at 60 engines, 1,234 at 180 and 2,832 at 600. At 600 that is 5.7 GB/s, and over half of all traffic.
The estimate had been 4 MB/s an engine. It is nearer 7: a shard's batch has about ten records, so the header of
a stretch weighs half as much as its fingerprints, and attempts come on top.

## What was tried
Measured at 20 shards, 60 engines and 200,000 steps/s, on 15 machines of 4 cores, in single runs of 4 s:

| | fetches/s | second fetches/s | read p50, p99 | server CPU a step |
| --- | --- | --- | --- | --- |
| no hints, and nothing else changed | 658,000 | 158,000 | 21.2, 41.9 ms | 65.5 µs |
| no hints, with the changes below | 507,000 | 6,600 | 12.7, 27.5 ms | 51.9 µs |
| hints | 299,000 | 6,500 | 11.4, 28.8 ms | 54.7 µs |

I had expected that dropping hints would only add fetches. It also added a second round to a third of the reads,
for two reasons:

- An answer that came before its fence went into the index, which keeps only the ordered part of a claim. Hints
  had been bridging the gap up to the fence. Now such an answer is kept whole until the fence.
- An index entry that was current when a read began put the fetch off until after the fence. Without hints the
  next cut always spoils it, so now the fetch leaves at once.

The last two rows also have [fetches fenced at the relay](hot-fetches-at-relays.md).

## What was chosen
An engine takes hints while the log gains fewer than 64 records for each of its own reads, which in the benchmark
means up to about 160 engines. At 60 engines, going without cost 410 more bytes a step (measured), and each
further engine adds about 4 bytes a step of hints (simulated). CPU was level already at 60, but on these machines
bytes cost latency. Relays ask for fingerprints only while one of their engines does.

An engine with blocking reads always takes hints, since every cut would otherwise wake them all. So a large
cluster in which every engine has waiters still pays in full. Filtering at the relay would cure that, and isn't built.

## By shard, and none while nobody waits
Once engines had no tag cache, only blocking reads used fingerprints. But one such read brought its engine those of the whole log, and with it its relay and its hub. Sixteen
dispatchers wait all the time, so most hubs of a cluster with workflows would have taken them all: about 25 MB/s each at 10M steps/s, or more than the leader's machine can send
(extrapolated). Primaries also sent them to the leader when nobody took any.

| option | verdict |
| --- | --- |
| the relay filters by the fingerprints that its engines wait for | The least traffic. But an engine moves a sleeping reader past each cut on the strength of the hints, so the filter would have to say exactly what it had tested, across lost messages and moves between relays. Not built. |
| **a subscription lists shards** | Chosen. A shard's hints are whole or known to be missing, as before, so nothing new can be wrong. A dispatcher waits on its own partitions' shards, a sixteenth of them, and on the roster's. |

A wish is a lease, which a relay renews for whatever its subscribers list, so nobody counts references. The leader's updates say whether anyone lists any shard, and primaries leave the tags out
otherwise. An engine whose waiters cover most shards still pays in full.

An attempt took 20 bytes, and ended its shard's joined batch, so that the next needed another header of 11. It is now three varints, about 8 bytes, in one batch with a header of 9 (counted, not measured).
