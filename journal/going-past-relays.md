# Engines hold back before they go past their relays

## The problem
An engine that heard no relay for 80 ms went to the sequencers and replicas. With 686 nodes on one busy machine, that lost the leader for good (measured).
Stories with 160 engines and 10 relays (`Crowds.*`) then showed three more ways into the same storm. Simulated, at 0760218:

| event | what the engines did |
| --- | --- |
| all relays stall for 300 ms | sent 1,300 messages to sequencers and 520 to replicas |
| no leader for 500 ms | took a new spare every 40 ms, since theirs had no leader either: 320 connections to relays became 1,277 |
| no leader for 3 s | heard the new leader before their relay, and so sent 3,500 requests to replicas |
| all engines start under load | sent 1,700 requests to replicas before their relay had answered |

In all four there are now none, bar a few new spares.

## Options
| option | verdict |
| --- | --- |
| never go past the relays | simplest, but a cluster that loses them all must still serve |
| one long wait, of some seconds | a small cluster that loses its one relay would stall for as long, and a large one still moves all at once |
| a limit on dials in the runtime | spreads the handshakes, but the leader needs none to be swamped: engines are connected to it from their start |
| a random wait that grows with the number of engines | chosen |

Only the last was built. The wait is taken twice, because following a sequencer is one connection and is undone in a round trip, while sending requests
directly is one connection for each storage loop. With all relays killed, the story's longest step is 3 s, and no 100 ms sees a quarter of the new connections.

The 2 to 6 ms for each engine is reasoned: at 600 engines it gives a storage loop about 130 handshakes a second. Whether 600 real engines can be served
without relays at all is not known.

## Not done
An engine with blocking reads still takes all hints. Sending it only those of the shards that it waits on would need a frame for each subscriber,
where a relay now builds one for all, and gains nothing once its waiters cover most shards.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Choosing and leaving a relay
An engine ranks the relays of its own failure domain first, a storage loop those whose gateway it is, and a relay its own hub. Within that, a hash of the two addresses
decides. A node uses the first, and keeps a connection to another as its spare.

A fence tests the whole way to the sequencers, so relays are judged by their fences. The spare is asked for one when a fence or an expected entry
is late, and once a second under load.

| event | what the node does |
| --- | --- |
| another relay gives a fence, and its own is suspected or ranks lower | moves there |
| its relay's connection breaks | moves to the spare |
| its relay is silent for 250 ms, or for longer if their round trip is long, or has lost the leader | moves to the first relay that serves |
| the spare is silent, or has no leader while its own relay has | takes another as its spare |
| no relay answers, or none has had a leader for a second | goes to the sequencers and replicas directly, but see below |
| its relay has many engines, and an equally near one has fewer | may move there, by chance, so that a few of them go |

### Going past the relays
Hundreds of engines that all did so at once would swamp the leader, and shake hands with every storage loop. So each holds back for a random
time that grows with their number. It waits that long twice, and returns to a relay as soon as one gives a fence.

| engines | further wait before it follows a sequencer | and then before its requests go to the replicas |
| --- | --- | --- |
| up to 16, on one or two relays | none | none |
| 60 | 0.09 to 0.26 s | the same again |
| 600 | 1.2 to 3.5 s | the same again |

So a cluster of 600 engines that loses all its relays serves again after 2 to 8 s. Two seconds after it is back with a relay, an engine closes its
connections to the replicas. In a large cluster, relays and storage loops hold back too, each by the number of its own role:
0.1 to 0.3 s for 72 relays that have lost every hub.

## The rules in detail, as of 0.6.0

A relay that can't connect to any replica of some shard tells its engines, which then reach that shard through the spare or directly. If connections to a cluster's only relay keep breaking, a node stays away from it for up to half a minute at a time.

If no relay serves, nodes talk to the sequencers and replicas directly. Hundreds of engines that did so at once would swamp the leader, so each first waits for a random time that grows with their number.
A cluster of 600 engines that loses all its relays serves again after 2 to 8 s.
