# An engine for each rack

## The problem
On 18 racks, one engine in each took 28 to 36 µs of the servers' CPU for a step, and 33 engines took 84 to 96. The relay beside a single engine is only a hop, but without it
the median append took 22 to 28 ms against 15 to 21 (all measured, with 0.3.0). The guess was that the engine lacked the relay's gateways, and the reports that ride on its frames.

## Options
| option | verdict |
| --- | --- |
| A relay that also serves clients | It would inherit everything, but a node's role decides its listeners, its status and its membership. Not tried. |
| A setting that makes an engine a rack's | One more thing to get wrong. The configuration already shows the shape. |
| Gateways by a hash of the engine's name | 18 engines would load a group's three members unevenly. |
| **Gateways by the engine's place in the configuration, if there are no relays** | Built, with the relay's `Gateways` and `GatewayWatch`. A loop lets its reports ride with any engine that uses it as a gateway, so no message changed. |

## Simulated
`traffic_sim --racks 18 --engines 1 --storage 1.3333 --shards 11 --rate 12000 --frame-ns 15000 --request-ns 8000 --window-ms 300 --no-relays`, with three seeds, whose steps differ by at most 0.1 ms.
Frames are a second's, both ways, at the busiest node of its role.

| | step, ms | median append | peers of an engine; of a storage loop | a storage loop's frames | the leader's frames; MB/s |
| --- | --- | --- | --- | --- | --- |
| no relay, as before | 24.6 | 13.9 | 29; 46 | 29,800 | 42,900; 27 |
| with gateways | 24.6 | 14.3 | 13; 34 | 28,900 | 43,200; 27 |
| **with riding reports too** | 24.2 | 13.5 | 13; 34 | 28,900 | 41,000; 57 |
| a relay beside the engine | 24.1 | 13.2 | 16 (the relay's); 30 | 28,900 | 40,300; 43 |

So the two changes gain only 1.5% there, and double the leader's bytes. The simulator never showed the gap that real machines did, so it neither confirms the guess nor refutes it. **That takes a run on separate machines.**

What still differs from a relay is that storage loops get their cuts from the leader, which thus publishes to 42 peers and not 18. An engine follows an abridged metalog, and can't pass that on.
Sending all reports directly, with 36 frames for them in place of 12, lost: at 3,000 steps a second in each rack, the step went from 23.5 ms to 26.0, because reads waited (one seed).

Pacing the engine's writes to its clients was not built. Nor were relays that are only hubs, so past 24 racks or storage loops each rack still has one.

## Losing an engine
One run of `lost-engine` on one busy machine: 6 engines, 12 storage nodes, TLS, and 600 overlapped steps a second. Its history had no breach.
The rack's longest wait was 48 ms when its engine was stopped and 52 ms when it was killed, against 46 in calm. When it was paused the wait was 1,045 ms, which is the clients' silence limit.

## The rules in detail, as of 0.6.0

An engine that serves a whole rack fills its own frames. So in a cluster with no relays, at least 12 storage loops and engines in at least six domains, each engine takes gateways as a relay would.
