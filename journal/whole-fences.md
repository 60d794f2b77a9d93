# Whole fences, and trying every relay

## A relay that reaches only the leader
A fence needed its asker to reach a majority of the sequencers, which spares the leader a round for each. A relay that reached only the leader therefore stopped serving, so that its engines would look for another way.
If they had none, each leader heard only engines that reached no storage, and passed the lead on every two or three seconds. A quarter of the appends and nearly all strong reads failed (measured on real processes).

| option | result |
| --- | --- |
| Ask more of the next leader before passing the lead on. | Tried in two forms, in vain: the relay can't tell the followers that it misses them. |
| Let the relay serve appends without fences. | Released before 0.3.0. Engines that had another way stayed, and their reads failed. |
| The leader confirms every fence itself, as in etcd. | Rejected on paper. It adds a round trip to every strong read. |
| The leader does so only for a node whose own round has failed. | Chosen. |

The node keeps asking both ways until its own majority answers first, so only its first fence waits for a timeout. The leader counts the replies with the same code as any asker, and so `models/sequencers.pml` covers it: there, a fence's replies may be gathered anywhere.

Trims still timed out in the prototype, since commands went only straight to the sequencers. Now an engine sends a repeat through its relay too. The relay passes it on under a token of its own, so the leader needed no change.

Two rules still took a node without a majority for one that can't read, and were deleted. Records didn't age while the engines reached only the leader, and the lead didn't pass to the one sequencer that a needed relay reached.

## Many slow relays
A node compared its relay with a spare and with a few that rank higher. With 18 of 19 relays delayed by 2 s, some engine never found the quick one in 15 of 20 simulated runs.
Now a node whose way takes over half a second asks the next relay for a fence five times a second, and moves to one that answers first.
The slow relays' answers to those trials arrive later, and some are from relays that rank higher. So an answer that is both slow and second moves no node.
