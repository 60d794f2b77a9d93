# Links that ride

## The problem, and how it was known
Any shard may have a link in any other, and their primaries wrote to each other directly. On real machines with 144 storage nodes, each had 141 peers
that it sent a trickle to, and wrote 2,600 frames a second to storage (measured). Those peers also took a share of the frames that replication needs.

Counting messages in `traffic_sim` showed a second source. At 72 racks there were 2,700 links a second, but 6,600 questions about closed links, which each replica sends to
every shard in turn. A first throwaway had moved only the links and their claims, so it would have left every peer in place.

## Options
| option | verdict |
| --- | --- |
| through a relay and its gateway | Chosen. Both hops have frames already, and so has the gateway's hop to the primary. |
| through the leader, as hints go | Rejected on paper: links carry whole records, and the leader's bytes are the scarcest. |
| the engine sends the links with the append | Rejected on paper: only the home's primary may begin an attempt, and it would still need the claims. |
| longer gaps between frames to such peers | Rejected on paper: most of those frames have one message, so the peers and the frames would stay. |

**Which gateway.** The throwaway computed the relay's gateway from the metalog. A paused gateway stays a member for a minute, and every link through it would have
waited for its repeat. A relay suspects nobody, since engines choose the route. So it takes the member that last answered it, which follows the
engines' choice and needs no timer. A mark at the sender for each peer whose last link was lost would not do: most pairs exchange a link less than once a second.

**Repeats go directly**, and a request names its way so that the answer takes the same. Otherwise a repeat that got through could have its answer lost as the first was.
Questions about outcomes go directly too. There are none in a calm cluster, and they come when hints were lost on the very way that they would ride.

## Results
Simulated, `traffic_sim --racks N`, one seed, 250 ms. Each rack has two storage loops and 2,000 steps a second, of which 2% have a link.

| racks | the busiest storage loop's peers | its frames a second, both ways | mean step, ms | append p99, ms |
| --- | --- | --- | --- | --- |
| 24 | 53, then 19 | 14,840, then 15,104 | 22.6, then 22.7 | 25, then 27 |
| 48 | 107, then 38 | 17,436, then 16,768 | 28.9, then 28.9 | 29, then 31 |
| 72 | 178, then 62 | 18,136, then 17,252 | 30.6, then 30.8 | 30, then 33 |

The peers that are left are its group and relays. Those still grow with the cluster, since a group's three gateways share all relays.

I expected the frames to fall more. At this load the mesh was a twentieth of them, and a loop writes to its relays as often as its share allows. The real load has 14 times the links
for each loop, and there the throwaway saved a third of the frames between storage nodes (measured, with slowed clocks).

An append with a link has two more hops, which is the 2 to 3 ms in the p99. In an idle cluster of nine loops it takes 1.86 times a plain one. Under this load its median is 2.17 times that of all appends at 24 racks, and 2.20 at 72 (simulated).
**That leaves no slack** under the limit of 2.2.

With a relay lost at 24 racks, the longest step took 135 ms before the change, and 260 after it: a link that was in the relay waited 200 ms for its repeat. A link that rode is now
repeated after 100 ms and its way's timeout, and the longest step takes 159 ms (simulated, one seed).

## What went wrong
I took a message in a relay for any other late message. But a paused relay keeps it for far longer than a connection does, and outlives both of its ends. A second reading found two wrong answers,
which the random runs had missed:

| a link waited in a paused relay | what it did | now |
| --- | --- | --- |
| until its record's erasure was compacted | Erased data could be read again. | It says how many erasures its home knew of. |
| through a restore | Its attempt had been given out again, and the tag showed the lost record's data. | It names its incarnation. |
