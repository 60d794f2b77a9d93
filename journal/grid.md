# A grid of relays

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
