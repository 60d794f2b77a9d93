# The mesh between relays and storage

## The problem, and how it was known
Every relay wrote to every storage loop in every turn. `traffic_sim` put that at 0.15 writes a step with 60 engines and
1.45 with 600, two thirds of all writes there. On virtual machines a write costs 25 to 45 µs, so this alone would have
added half to a step's CPU. It also left a relay with 71 peers, when one with 29 was already 85% busy (measured).

## Options
| option | pairs of nodes that exchange frames, at 600 engines, 30 relays and 48 storage loops | verdict |
| --- | --- | --- |
| as it was | 600 + 1,440 | |
| each engine uses two relays, and each relay serves half of the storage | 1,200 + 720 | Computed: no gain worth having. |
| all primaries of a group on one member | 600 + 480 | Computed: that member does two thirds of the work, so twice the groups are needed. |
| one connection for each pair of processes, with four loops in each | 600 + 96 | Not built. It needs large machines, and the ones at hand carried all their traffic through one thread. |
| a second tier of relays | 600 + 480 + 48 | Not built: two more hops for every read. |
| **a replica is that second tier** | 600 + 480 | Built. |

A group's members already write to each other in every turn, and each can answer any fetch. So a relay needs only one of them.
Reads get no further hop, and two appends in three get one.

Simulated, at 2M steps/s with a turn each millisecond and a round trip of 2 ms (`traffic_sim --doors-from-relays 0` and `6`):

| | writes a step | between relays and storage | bytes a step | mean step |
| --- | --- | --- | --- | --- |
| without doors | 2.22 | 1.45 | 4,290 | 41.6 ms |
| with doors | 1.30 | 0.52 | 4,550 | 42.3 ms |

The runs with real processes are in [full-size](full-size.md#the-shapes). With slowed clocks at full size, doors save
a quarter of the relays' CPU and 4.5% in all (138–146 µs against 148–155, three runs each). On separate machines they were compared only at 180 engines,
in one run each, while the throttle spoiled both: relays wrote 20% less, and the total was 54.5 µs against 52.7. So their gain on real machines is not
shown. `engine.doors_from_relays=0` still gives the old shape.

## What went wrong on the way
- **The claims undid much of the gain.** A door answers a relay's fetches in one turn, and the primaries' claims come back over the
  next two. The simulator hid this, since all its nodes had one pace. With real processes, and storage turning four times as often
  as relays, each storage node made 19,000 writes a second where I expected 11,000 (14,000 now). An engine needs a claim only when its cut comes, so
  claims now wait for the door's next answers. Append p50 didn't move.
- **Judging a door by silence** was my first plan. It misses a door that answers fetches and can't reach the primary, and under
  overload it shuts every door at once, which triples the writes. The route in a claim says which copy arrived, so an engine now shuts a door only
  when a direct copy has overtaken it.

## What it costs
All three replicas now serve reads, so each keeps the live tags' records, and only the primary keeps a line for its disk. A follower
also lags its primary by a turn. At 180 engines, answers that were too old rose from 0.63% of the reads to 0.81% (one run each, slowed clocks).

## The rules in detail, as of 0.6.0

If every relay wrote to every storage loop, that traffic would grow with the square of the cluster's size. So in all but small clusters, a relay reaches each group of
replicas through one member, its *gateway*. The gateway answers fetches from its memory, and passes appends on to the primary. It also passes on a fetch that needs the disk, unless the engine is repeating that after a silence or a refusal. Relays take a group's members in turn, so a multiple of three relays loads them evenly.
