# A grid of relays

**The grid has been deleted.** It began above 96 groups of replicas, no run on real machines needed it, and only simulations showed a gain. bac6c933 is the last commit that has it.
`Route::partner` stays on the wire. A relay ignores it and writes to the gateway itself, and the echo keeps an engine of 0.5.0 content. A relay of 0.5.0 that writes to a newer partner gets no answer, so its engines leave that partner as they would a dead one (reasoned).

## The problem
With [gateways](doors.md) and [hubs](hubs.md), one thing still grew with the cluster: a relay wrote to a gateway of every group, and a gateway heard from a third of all relays. At 240 racks that was 114 and 78 peers (simulated).
Their frames were bounded already, so each connection's got rarer. With 160 gateways a request waited two round trips for its frame.

It is not what limits 72 racks. Those did 10.9M steps a second without links, with 48 gateways for each relay (measured). With two loops on each storage node, the relays were the next limit, in CPU and in bytes.

## Options
| option | verdict |
| --- | --- |
| A gateway for several groups | Argued. Most answers would cross a second storage loop, with its sockets and TLS, and those loops are the scarcest. Groups would also become each other's peers again. |
| Each engine uses a relay for each part of the storage | Argued. No further hop, but a relay then has several racks' engines as peers, across the network: 126 peers at best for 160 groups and 25 engines in a rack. Engines couldn't keep step with one relay. |
| **Relays form a grid, and pass requests along their row** | Built. Storage loops get fewer peers and no further work. Relays pay. |
| The same with the square root of the groups in each column | A relay's peers would be fewest, but 92% of the requests would take the hop at 160 groups, against 75%, and a row's frames would be as rare as the gateways' were. |

A relay's gateways go by its rank modulo the replicas in a group, so there is a grid for each such class, and nothing changed in the choice of gateways. A loop's column is its address modulo the columns. That is uneven by
about a tenth, but needs no table, and a loop keeps its column when replicas move.

## Who judges a partner
| option | verdict |
| --- | --- |
| the relay, by pings | A timer more. It misses a partner that is alive and can't reach storage, and engines would still blame 48 gateways for the silence. |
| **the engine, by the answers that come through it** | Chosen. It is the same rule and code as for replicas. The route names the partner, so relays keep no state for the way back. |

A partner's silence shows before that of any one gateway behind it. The engine then excuses that column's open questions, and repeats what is late through the next partner to the same gateway.
A suspect's chance is a copy of a fetch, so no caller waits for it. The first comes at once, since one unanswered request doesn't say whether the partner or the gateway lost it.

My first version had no partners for a relay's own column. A repeat that went through the spare relay then made that one write to a loop of any column. Now every column has the same list, with the relay itself first in its own.

The random runs found a stall. Repeats took the spare relay every second time, and the partners in a cycle too. With one partner, and both it and the spare paused, no repeat ever took the way that worked. Later repeats now draw their partner.

## From what size
Simulated, one run each: `traffic_sim --racks 24 --engines 1 --rate 4000 --stalls 2 --storage N --shards N`. Relays have no limit on CPU there.

| groups | columns | mean step without; with, ms | the busiest relay's MB/s without; with |
| --- | --- | --- | --- |
| 48 | 2 | 30.8; 33.0 | 17; 20 |
| 96 | 2 | 47.0; 37.6 | 21; 30 |
| 128 | 3 | 63.2; 43.2 | 22; 32 |
| 160 | 4 | 77.8; 43.0 | 27; 45 |

So the step is shorter from about 60 groups on. But at 96 groups, which is 72 racks with two loops on each storage node, real relays are near their limit at the peak. The grid therefore begins above 96.
It hasn't run on real machines.

With the limits lowered in a throwaway, 12 real relays formed a grid on one machine, and did 5,000 steps a second with no error while one was paused. Below the limit it costs nothing that could be measured: on four cores,
6 relays and 12 storage nodes peaked at 133k and 131k before, and 134k and 140k after, with 3.0 µs a step in the relays either way.

## From 24 to 240 relays
Simulated, with one seed: `traffic_sim --racks N --engines 1 --rate 200 --fault F --of W --fault-windows 1 --window-ms 400 --slowness 8`. Each cell has the busiest node's frames a second, in thousands, and its peers,
in the worse of the 400 ms of the fault and the 400 ms after it. A peer counts with a single frame. 144 racks is the largest size without a grid, and so the worst.

| relay / storage loop | 24 racks | 72 | 144 | 240 |
| --- | --- | --- | --- | --- |
| calm | 13; 24 / 2.7; 11 | 28; 59 / 3.2; 27 | 28; 88 / 3.5; 50 | 31; 77 / 4.2; 25 |
| the leader lost | 12; 25 / 2.8; 13 | 28; 92 / 3.3; 39 | | 29; 94 / 4.5; 60 |
| the leader slow | 6; 39 / 2.6; 17 | 18; 70 / 3.0; 40 | | 17; 88 / 5.1; 63 |
| a hub lost | 11; 26 / 3.0; 13 | 29; 62 / 3.7; 28 | | 31; 76 / 4.5; 25 |
| a hub slow | 11; 28 / 2.8; 12 | 28; 65 / 3.7; 28 | | 31; 78 / 4.6; 24 |
| a third lost | 19; 54 / 4.1; 22 | 36; 125 / 5.7; 52 | 33; 189 / 5.7; 98 | 35; 188 / 6.8; 63 |
| a third slow | 11; 29 / 2.7; 15 | 26; 76 / 3.2; 31 | 26; 113 / 3.8; 77 | 28; 115 / 4.5; 49 |

Without the grid, calm at 240 racks was 29; 114 / 5.2; 78. The busiest sequencer had at most 42,000 frames a second and 29 peers in all these runs. Its bytes grew from 10 to 37 MB/s in calm, and a relay's from 2.2 to 9.8, for ten times the shards and the load.

At 480 racks, with two shards for each, calm was 33; 117 / 6.1; 32, and a third lost 38; 218 / 9.5; 91. So the peers still rise, though far more slowly than the 320 gateways would have had them. A row is longer there, and
a hub has 19 followers against 10 (argued: I didn't break the count down).

## What is left
- Up to 240 racks a relay has about 90 peers at most in calm, and 190 while a third is lost. The goal was a few dozen. In that fault a relay also writes to the other members of its column's groups, and tries up to four partners in each column.
- A row gains a relay for every 48 groups, so that term does grow: it is 3 at 240 racks, and would be 33 at 2,400. A third dimension would bound it.
- A partner doesn't merge its row's fetches, which could spare a hot tag's replicas.
- The code that judges peers and times repeats was to end smaller than at 2cda94a. It had 1,819 lines (frames, peers' health, tuning, the router, the applier, the feed, fences and the upstream), and has 2,116, with 123 more for partners.
