# Engines that were cut off from the leader alone read nothing

**Found by:** a model testing the sequencers and relays.

**How it showed:** All engines lost their links to the leader, and reached everything else. None answered a strong read, and the leader stayed.

**Cause:** A fence needs the leader's own reply. The lead moved only for storage loops that sought it.

**Fix:** Followers name the engines that seek a leader too. A leader that hears no engine passes the lead to such a follower after a second.

**Cost:** None (reasoned).

**Test:** `CutOffEngines.GetAnotherLeaderIfNoneReachesThisOne` in tests/sim/stories/progress_test.cc.
