# A shard that was catching up blocked conditions on another

**Found by:** a model acting as tester, on real processes.

**How it showed:** One follower was dead and the other still copying. After one append with a further tag on a sound shard, every conditional append to that tag timed out.

**Cause:** The link stays open while the home's record may still be ordered. The leader ended such an epoch only if too few replicas were heard, and the one that copied was heard.

**Fix:** It ends the epoch after 3 s without a quorum of replicas that are both heard and up to date. A shard that is down still begins links, so each further append to it can delay a condition by those 3 s.

**Test:** `DeadShard.NorDoesOneWhoseOnlyFollowerIsStillCopying`.
