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
