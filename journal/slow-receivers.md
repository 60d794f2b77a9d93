# Nothing is sent more often because its receiver is slow

## The problem, and how it was known
With 72 racks and 144 storage nodes, 2cda94a did 0.4M to 1.0M of 2M steps a second offered, which a third of those machines did in full (measured). The leader's
round trip was over 100 ms at any load. A throwaway that lengthened four timers at once took the peak from 1.65M to 5.0M. Nobody knew which of the four mattered, and they would have slowed failovers.

The simulator couldn't show it, since its machines carried any number of packets. They now carry 25,000 a second each way, and 190 MB. 2cda94a then has a median append of 400 ms and a median read of 190 at 72 racks,
at 36,000 steps a second. The real machines had 273 and 190. Figures below are simulated, in one run each of `traffic_sim`, unless they say otherwise.

## What it was
**The limit of 8 ms between frames, nearly alone.** It was meant to bound a wait, and it was also a rate: 125 frames a second from each of 216 peers, whatever their receiver could take. Once frames follow
the receiver, a small message that is repeated too early only rides in a frame that leaves anyway. With the change to frames alone, 72 racks did all their load at a mean step of 44 to 45 ms, and with the timeouts too at 43 (both with an earlier estimator).
So the timeouts matter where an answer is large or costs work: missing entries, snapshots and pages of a log.

| times in ms | 2cda94a | now |
| --- | --- | --- |
| 24 racks, calm: mean step | 24.0 | 22.8 |
| 72 racks, calm: mean step; longest | 810; 1,485 | 34.7; 72 |
| 24 racks, the leader's budgets cut to a quarter: steps/s of 24,000; mean step | 1,400; 851, until the lead moves | 24,000; 92 |
| 9 racks, all sequencers at 2,500 packets: mean step | 1,080 | 100 to 280 |
| the leader lost: the longest step at 24 racks; at 72 | 218; no calm to return to | 189; 282 |
| a third of the relays and storage nodes lost, at 24 racks: the longest step | 696 | 701 |

With hubs too, 240 racks have a mean step of 30 ms, and their longest takes 200 when the leader is lost.

Measured with real processes:

- On 1,182 cores, together with hubs and bundles, all of 2M steps a second were done, and the peak was 5.4M (one run each).
- On one machine at 30,000 steps a second, the median append took 2.2 to 2.6 ms, and 2.0 to 2.8 at the commit before (five pairs). So small clusters neither gain nor lose.
- 24 relays and 48 storage nodes on eight busy cores, with sequencers held to 6,000 packets a second, did 28,700 to 30,300 of 30,000 steps a second. 2cda94a did 23,500 to 25,500.
  Read p99 was 107 to 250 ms, and no better without the limit on packets, so those cores set it. On four shared cores, a later build did 29,200 and 24,300, at a read p99 of 235 and 306 ms.
  Without the limit it did 29,000 at 239 ms, and the cores were full either way.

## Options for frames
| option | verdict |
| --- | --- |
| A longer limit, such as 64 ms | Not built. It moves the collapse to eight times the peers, or an eighth of the machine. |
| No limit, and the old rule: a connection's own round trip, times its receiver's peers, over 36 | Not built. One peer that is 40 ms away among 72 would wait 80 ms for each frame, though the receiver has room. |
| **The receiver says what gap it can take** | Chosen. It goes by the round trips of all its connections to that role, which grow together only when its own machine is short. The stamp carries that gap in place of a count of peers. |
| A window of unanswered frames | Not built. Replication and reports have no answers, so it needs acknowledgements, and timers for those that are lost. TCP has such a window already. |

A gap still ends at 200 ms, since a longer silence passes for a failure. That is five frames a second.

The receiver's figure is a loop with a delay in it, and the first version swung. With 48 racks and the leader at a quarter, the leader's frames went between 5,000 and 16,000 a second:

| the figure remembers, while it rises; while it falls | mean step after the first 600 ms |
| --- | --- |
| 2 round trips; 2 | 143 to 156 |
| half a round trip; half | 162 to 172 |
| 20 ms; 20 ms | 142 to 169 |
| 2 round trips; 8, up to 64 ms | 98 to 111 |
| **2 round trips; 16, up to 100 ms** | **86 to 94** |

## Every duration that makes a role send
| what | was | is |
| --- | --- | --- |
| frames | at least every 8 ms | the receiver's share |
| a bare stamp | after 16 unanswered frames | the same, and sooner if the peer's gap is wrong by half |
| asking for a missing entry | after 3 ms, and again after 10, 20, 40 | the connection's timeout, doubling, and never while an answer's bytes are coming |
| repeating a fence | within 50 ms | the longer of the connection's timeout and that of fences |
| repeating a fetch or an append | within 200 ms, from a budget | the same budget, after twice what answers take, up to 2 s |
| a follower's pull | 5 ms, then 40, and two round trips | the connection's timeout, and 40 ms for the disk |
| markers' pages, a borrowed record, a link, a link's outcome, a starting loop's status | 50 to 200 ms | the same for the peer's work, and the connection's timeout |
| a replica's refusal of a fetch that waits for a cut | 100 ms | the same, and the timeout of the way to the leader |
| a primary's reminder to followers | 15 ms | at least the timeout of the way to the leader |
| searches, silence, expected entries, and the leader's patience | constants | changed with the tree of relays |

These stay constant:

| what | why it can't add load to a slow peer |
| --- | --- |
| reports (10 and 40 ms), heartbeats (5 to 100 ms), keepalives and presence (1 s), asking which links are closed (100 ms) | They come at the same rate whatever the peer does, and wait for its frames. |
| sequencers' heartbeats, timing and requests for votes (10 to 20 ms) | They are a few bytes among at most seven nodes. |
| a sequencer's snapshot (200 ms) | It isn't sent while a megabyte is unread. |
| commands (100 ms) | They are rare and small. |
| dialing (5 to 100 ms), and probes after a broken connection | They follow a failure and not a delay. A handshake that was slow once gets 30 s. |

One can, and is left: a connection whose bytes go unacknowledged for a second is given up and dialed again. [Healing a partition](healing-connections.md) needs that.

## Wrong guesses
- **That a simulated queue may be endless.** 200 peers that began at once then built a queue of seconds, and every measurement waited in it. Real queues stopped near 100 ms, because TCP joins the writes beyond
  its window. With ten packets for each connection the simulator agrees. That start still takes two seconds to settle, on a machine that carries 4,000 packets.
- **That timeouts could simply lose their limit.** In one random run of 4,000, an idle engine had a timeout of over 10 s left from earlier faults, and a blocking read never woke. A timeout is now over 200 ms only while the newest answer was slow too.
- **That a receiver always has samples.** It measures only by echoes of its own stamps. One that was only written to sent its first stamp after 16 frames, and the echo came behind the whole queue.

The new timing also showed two old races in the leader, each of which hung on which report came last. Two existing stories failed, and the leader was changed.
