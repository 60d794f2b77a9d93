# A deposed leader's erasures can win a restore before the finalizing

**Open.**

**Found by:** A model acting as a tester of [a fix](deposed-leaders-erasures-displace-a-later-one.md), which covers only cluster version 2.

**How it showed:** A cluster from 0.4.0 ran this release, and wasn't finalized. Its leader died with 64 uncommitted erasures, and the next one acknowledged another. After a restore on the same hosts, that one's data was back in 4 of 5 runs, with no warning. Release 0.4.0 repeats no erasures at all.

**Cause:** At version 1 no empty entry follows an erasure. So the metalog's last erasure looks uncommitted, and `weight` in `old_metalogs.cc` gives it as much as the deposed leader's.

**Left to try:** Break the tie by the old log's last term, or warn at version 1 if a host has uncommitted erasures. Neither was built.

**Test:** The case of this name is an expected failure. It needs 0.4.0, and passes when the right host wins the tie.
