# A long pause lengthens the next timeout

**Found by:** A sweep of 100,000 fresh seeds, in which 13053582 failed.

**Promise:** The cluster recovers once the faults have ended.

**How it shows:** A storage node is paused, and misses a metalog entry. It resumes and asks for the entry, and that request is lost. It doesn't ask again for up to twice the length of the pause. In the seed, where its clock had jumped during the pause, that was 57 s.
Meanwhile it follows no cut, trim or failover. Nothing is lost, and no answer is wrong. The simulator said "store2 is behind or damaged". It hasn't been shown on real processes.

**Cause:** `Frames::measure` lets one sample raise the round trip by only an eighth, so that a pause does little. But every frame that waited for the node is such a sample, and a hundred of them raise it to the length of the pause.
The next fresh frame corrects it. By then `Applier::poll` has stored its deadline. The pullers of logs, markers and held records store theirs in the same way.

**Fix:** Above `surely_lost`, which is 2 s, the round trip rises by no more than the time since the peer's last frame. So frames that come at once leave it at about 2 s, for all who use it.

**Tried in vain:** On paper, a bound on `Frames::timeout`. On a link whose round trip really is longer, repeats of large requests would then queue up.

**Cost:** A round trip of more than 2 s may take longer to learn. A request that was lost just after a long pause still waited 4 to 5 s, until [the bound fell to 100 ms](../../load-is-no-failure.md#a-woken-replica-waited-for-a-dead-peer).

**Test:** The story `LongPause.ANodeSoonAsksAgainForAMetalogEntryThatItMissed`, which fails without the fix.
