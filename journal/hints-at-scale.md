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

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Following the metalog
A node subscribes to every sequencer once a second, so a new leader announces itself at once. The leader
streams committed entries, with the hints just before them. It sends heartbeats 5 ms after its last entry, and
then at growing intervals up to 100 ms.

| event | what the node does |
| --- | --- |
| an update skips an entry, or a fence names one that doesn't come in two round trips | asks for the missing entries |
| they are older than the publisher's last 32 MiB, or the node is new | fetches a snapshot, in pieces of 512 KiB |
| 250 ms of silence, or a broken connection | asks every sequencer, every 40 ms |
| an entry or snapshot of another hash chain, or a fence below what it had applied | halts, and says why |

### Hints
For each shard a node keeps the last 32,768 fingerprints (64 KiB), and which offsets of which epoch it has
hints for. A range with a gap, or with hints from an epoch that had ended there, matches every tag.
Storage loops need only the attempts. For them a publisher leaves out the tags, and joins each shard's hint batches into one for each cut.

Fingerprints cost in proportion to their shard's rate. So an engine takes those of a shard only while it has blocking reads there, and for ten seconds after. A relay asks for
the shards that its subscribers do, and primaries leave them out while the leader's updates say that nobody takes any.

### Reads by tag
1. The engine requests a fence, unless `upto` is given and already ordered.
2. It fetches at once. Equal reads of one turn share a fetch.
3. After the fence, an answer is accepted if either holds:
   - it is exact at a cut (`through`) that reaches the fence;
   - the tag has no open link, and the replica's claim covers all that the shard had ordered at the fence.
4. Otherwise it fetches again, and the replica holds that fetch until it has reached the fence.

An answer from a replica that has missed a trim is used only if none of its records is trimmed. A replica that
has trimmed further than the engine knows says so, and the read fails with `trimmed`.

**Replicas.** A fetch goes to the primary, or to a relay's gateway, unless that is suspected. After a
timeout the next replica may be asked. One that has put the fetch in line for its disk says so at once, and keeps it.

**Hot tags.** A tag is hot if it had open links or gained a record during two reads on this engine, and goes on doing so
during a third of them. Its fetches are spread over the replicas, and a relay holds them for its fence and merges
them. Without a relay, it is fetched only after the fence.

**Blocking reads** sleep until a cut brings their tag's fingerprint, or hints are missing. Those that wake
together share one fetch. A tag with an open link gets no fingerprint when the link's record is ordered, so its
waiters fetch again whenever the tail moves.
