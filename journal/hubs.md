# Hubs between the relays and the sequencers

## The problem
With 72 relays and 144 storage nodes, the cluster did no more than with a third of them: 1.65M steps/s against 2.29M (measured, 1,190 and 420 cores). All 216 wrote to the
leader, whose round trip passed 100 ms. A throwaway in which 12 relays spoke for the rest cut what the sequencers sent from 184 to 56 MB/s, and with longer timers did 5.47M
(measured, one run). It had met no fault: a storage loop still sent its heartbeats to the leader, which alone kept a lost relay from making it look dead.

## Who is a hub
| option | verdict |
| --- | --- |
| a role of its own, or a setting | Someone must know when to add it. |
| an entry in the metalog, chosen by the leader from who is up | A new stored format, and a node that starts couldn't know its hub before it had the metalog. Nodes must leave a dead hub by themselves anyway. |
| every sixth relay in the list of members | The list is often in the order of zones, so all hubs could be in one. When it changes, two relays that disagree on it can follow each other. |
| **the lowest addresses** | Chosen. An address is a hash of the name. A relay only follows a lower one, so there is no cycle whatever each believes, and the lower end of a connection knows that it is the server. |

There are √(2n) hubs, and at most 24. A hub has a rack to serve too, and the leader doesn't, so the leader gets twice the followers. The tiers cost five lines more than a single
one, and the random runs use up to six of them.

Storage loops follow any relay, and not only hubs. That is a hop more. But each follower costs its publisher every cut and every hint of an attempt, about 4 MB/s at 5M steps/s,
and a hub with 12 loops more would have sent 50 MB/s beside its rack's work (extrapolated).

## A lost hub must not make a replica look dead
The leader used to do three things over its own connection to each loop.

| it did | options | chosen |
| --- | --- | --- |
| hear heartbeats that no relay could lose | send each to two more hubs, or choose a spare under another hub, which needs every update to name its hub | a copy through the spare |
| tell a loop that it trails, so that it leaves a stalled relay | let hubs do that | **The loop asks for a fence with each heartbeat.** That tests the whole way, and the code that leaves a relay on a late fence was there already. It also makes an idle relay find out about its hub. |
| see the connection break, and fail over in 40 ms | wait for 150 ms of silence | Every relay that has passed on the loop's reports says so. If only the loop's own relay did, a report still on its way through another would undo that. |

The options in the middle were argued, not built. The leader's reminder was part of the collapse: under load every loop trails by 20 ms, and each then asked the leader for the entries.
A node that has a working relay and a spare now asks nobody else for entries.

## Silence against the others' silence
A primary gets three times the absence that three loops in four have reached, or 150 ms if that is more. The first version used the median. When a third of the cluster was lost,
hubs among it, the median loop was itself late, and no shard failed over in the first 250 ms (simulated). A loop that trails is now live if the others trail as much, so a dead primary
is replaced under a slow leader too.

## What the simulator found
All at 36 racks, with a third of the relays and storage nodes losing power.

- **Relays that rank together fail together.** A storage loop prefers the relays whose gateway it is, which is every third one, and so is a zone. Its spare went down that list, found
  only dead relays, and after 0.3 to 0.7 s it went to the sequencers. The next spare is now drawn from those that haven't failed, and a late fence tests the spare at once. The leader's
  peers during the fault fell from 26 to 9 or 10, and the appends' p99 in its third quarter of a second from 600 ms to 46.
- **Between two suspects, an engine moved with every fence**, 60 times in 100 ms. It now moves to a suspect at most once in a probation.
- A relay whose hub crashed stopped serving for a round trip, which sent all its engines to other racks. It now moves to a spare that has answered without stopping.

The random runs found that the leader couldn't ask a primary about an erasure, since it had relied on the connection that the primary opens. It now dials.

When a cluster is founded, nodes still go to the sequencers once. A node without a metalog believes a relay only after a fence, and there are none before the first shard has begun.

## From 24 to 240 relays
Simulated, with one seed: `traffic_sim --racks N --engines 1 --rate 200 --fault F --of W --fault-windows 1 --window-ms 400 --slowness 8`. The figures are the busiest sequencer's, both ways,
in the worse of the 400 ms of the fault and the 400 ms after it. A slow machine has an eighth of its budgets.

| frames/s; peers; MB/s | 24 racks | 72 | 240 |
| --- | --- | --- | --- |
| calm | 41,100; 28; 11 | 41,800; 16; 15 | 38,600; 26; 48 |
| the leader lost | 41,000; 28; 11 | 41,800; 16; 15 | 37,800; 26; 47 |
| the leader slow | 18,700; 28; 9 | 25,200; 16; 13 | 10,200; 26; 50 |
| a hub lost | 41,000; 28; 11 | 41,600; 16; 16 | 38,300; 26; 49 |
| a hub slow | 40,900; 28; 11 | 41,600; 16; 16 | 38,400; 26; 49 |
| a third lost | 41,200; 29; 11 | 41,200; 16; 16 | 34,600; 26; 53 |
| a third slow | 39,400; 28; 11 | 35,700; 16; 15 | 35,200; 26; 49 |
| the busiest relay, calm | 12,900; 23; 2.4 | 29,000; 63; 6.3 | 29,800; 112; 16 |
| a calm step, ms | 20.6 | 27.3 | 31.3 |

Ten times the shards and the load gave the leader 4.3 times the bytes. Only the loss of a third caused failovers. The longest step was 174 to 207 ms when the leader was lost, and 92 to 147 when a hub was.

What isn't bounded yet:
- A relay's peers grow with the groups of replicas, one gateway each, and a storage loop's with those and with links. Neither is the tree's traffic. [A grid](grid.md) has since bounded them.
- After more than a second without any leader, nodes can't tell that from hubs that are cut off, and ask the sequencers after their random waits. At 36 racks that was 112 peers,
  but only 1,900 frames a second, and all were back under the hubs within 0.6 s of the leader's return.
- A leader with an eighth of its budgets carried a quarter of the load at 24 racks, four fifths at 72, and 6% at 240, where its bytes ran out. It lost no primary.

On 1,190 real cores, together with the other changes to traffic, the peak was 5.4M steps/s with no failed call, and 2M offered were all done (measured, single runs). The price is a hop: there a fence took
20 ms at the median, with round trips of 5 to 6 ms on each of the two legs. Relays that asked the sequencers for fences themselves would each wait about as long for their share of the leader's frames (argued).

The code that judges peers didn't shrink. `Upstream` gained the tree, the test of the way and the quicker spare, and the leader gained the usual absence. The leader's reminder stays for small clusters, which would otherwise pay for a fence with every heartbeat.

## Reports
A report rides on any answer to a relay, so nothing held it back: the leader got one for nearly every sync. They are now paced by the time that the loop's fences take. Simulated, 30 racks, 120,000 steps/s:

| reports in a fence's timeout | reports/s | MB/s | median append, ms |
| --- | --- | --- | --- |
| any number | 82,600 | 14.2 | 14.0 |
| 16 | 38,300 | 9.4 | 14.5 |
| 8 | 21,700 | 6.1 | 15.2 |

Storage loops also leave the leader alone where there are no hubs, once there are more than 24 of them. We had expected that to cost a hop at light load, and meant to keep it for hubs.
But the leader's frames are so scarce that a report waited longer for its own than the hop takes. Simulated, 24 racks and 48 storage nodes, mean step in ms:

| load; packets a second of each machine | to the leader when its frame is ready | only through relays |
| --- | --- | --- |
| 480 steps/s; 25,000 | 18.9 | 18.1 |
| 72,000; 25,000 | 25.3 | 23.3 |
| 72,000; 15,000 | 47.6 | 35.2 |

For the pace we took 32, for the bound more than for the saving. One reporter for each group gained the skeleton a third, where every loop wrote to the leader. Here no loop does, and it would put a hop between
replicas into every append, and make a primary's word count for its followers' disks. It wasn't built.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Large clusters
The leader can serve a few dozen peers. So where there are more than 24 storage loops or relays, and at least two relays, only relays talk to the sequencers.

| in a small cluster | in a large one |
| --- | --- |
| A heartbeat goes to the leader and through the loop's relay. | It goes through the loop's relay and through its spare. |
| The leader tells a storage loop that it trails the metalog. | The loop asks for a fence with each heartbeat, and so finds out by itself that its way has stalled. It also reports less often as those fences slow down. |
| The leader sees a storage loop's connection break. | Each relay that has passed on its reports says so. |
| Storage loops write to each other about links. | Those messages ride through relays and gateways. |
| A node that starts gets the metalog from a sequencer. | It asks its relay, if its configuration lists the relays. |

### Hubs
Past 24 relays, some are *hubs*, and talk to the sequencers for the rest.

```
 engines, storage loops ─ relay ─┐
 engines, storage loops ─ relay ─┼─ hub ─┐             cuts and hints come down
 engines, storage loops ─ relay ─┘       ├─ sequencers
                             ... ── hub ─┘             reports, fences and presences go up
```

Nobody configures this. Every node works the tree out from the members (`src/server/ordering/tree.h`): the relays with the lowest addresses are
the hubs, and the others are dealt out among them. There are 12 hubs for 72 relays, and 22 for 240. Past 600 relays the tree gets another tier.
A hub also serves its own rack, and it treats a relay as a relay treats an engine. Appends and fetches never take this way.

A hub costs each fence, report and cut one more hop. The metric `relay_follows_sequencers` is 1 on hubs, and on a relay that has lost them all.

## Starved relays
With racks of one core, `status` showed 24 healthy storage nodes as down (measured). It called a loop up only if it was heard within 100 ms, and all its reports pass relays. With relays whose turns came up to 60 or 150 ms late,
the simulator showed up to 6 of 12 down, with one change of primary in 16 such looks and none of the leader. So the cluster judged well, and its report didn't.

Heartbeats straight to the leader would have cured that, but a loop can't tell a starved hub from a slow leader, so it would load the leader just then. In a large cluster `status` now waits for a second of silence, or a broken connection.
Failover and `safe_to_stop` keep their limits. Shards can still show as under-replicated meanwhile, and with turns up to 400 ms late, 12 shards changed their primaries five times.
