# A deposed leader's erasures can win a restore before the finalizing

**Open.**

**Found by:** A model acting as a tester of [a fix](../erasures/deposed-leaders-erasures-displace-a-later-one.md), which covers only cluster version 2.

**How it showed:** A cluster from 0.4.0 ran this release, and wasn't finalized. Its leader died with 64 uncommitted erasures, and the next one acknowledged another. After a restore on the same hosts, that one's data was back in 4 of 5 runs, with no warning. Release 0.4.0 repeats no erasures at all.

**Cause:** At version 1 no empty entry follows an erasure. So the metalog's last erasure looks uncommitted, and `weight` in `old_metalogs.cc` gives it as much as the deposed leader's.

**Attempt (built and run):** For a backup at version 1, the weight grew by the terms between the backup and the old log's last entry. The case then passed 6 of 6 runs. But a restore takes the term back, so a host with a folder from before an earlier restore outweighed the hosts that had a newer erasure. That erasure's data came back in the simulator, where it stays erased without the change. So it was taken out.

**Left to try:** Rank the hosts by restore first and by term second. A count of entries would need a fixed range for each, and a host may have lost the folders that show its earlier restores.

**Done:** At version 1, a host that lists erasures that look uncommitted says that they may be displaced. The host with the acknowledged erasure is such a host. The data can still come back.

**Test:** The case of this name is an expected failure. It needs 0.4.0, and passes when the right host wins the tie. `LaterErasuresAtTheFirstVersion.*` has the warning, and the story that the attempt broke.
