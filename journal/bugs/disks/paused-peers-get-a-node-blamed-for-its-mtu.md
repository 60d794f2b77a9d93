# `status` told a healthy node to check its MTU

**Found by:** A model acting as second reader, which paused two of three storage nodes again and again.

**Cause:** A connection to a paused peer breaks, and takes the large probe with it. A peer that woke for a moment counted as heard for two more rounds, and rounds counted even if no large probe was sent in them.
Pauses that broke no connection didn't show it, in three runs of 40 s on idle processes.

**Fix:** Rounds count from the first large probe that is sent, and only while the peer is heard in every one of them. Once the fault is found, a longer gap is allowed, so that one late probe doesn't end the verdict.
Having a peer say which large probe it last got wouldn't help, since that probe was really lost.

**Test:** `NodeThatSendsNoLargePackets.IsNotOneWhosePeersArePausedInTurn` failed on 39 of 40 seeds, and now on none of 100 (simulated). The case of a real fault still names the node in all 25 looks.
