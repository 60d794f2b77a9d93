# An append that had been refused landed after a release

**Found by** a model testing the core, by reading.

**How it showed.** A tag was held below an earlier `trim --forget`. An append with `if_last=0` got `conflict` and `not_applied`, through the engine's second copy. The tag was released, which made it new. The first copy then left a paused relay, and landed:
a caller that had lost the lock now owned it. A signal that was refused as `ended` could do the same.

**Cause.** A copy was guarded only against a forgetting that is newer than itself. A release makes a tag new under an old one.

**Fix.** Each copy carries the shard's ordered length as its engine knew it, and the index notes where the log has each end that took effect at once. If such an end lies at or past that length, the primary answers as it does for a newer forgetting.
An engine that still waits then sends a fresh copy, and an abandoned one dies. A replica that may lack the tag's commands takes the length that its held file reflects.

**Cost.** A copy is 8 bytes longer. In a cluster that has forgotten anything, `if_last=0` and signals take one more lookup on shards with recent commands. One that follows its tag's release at once may take a second round trip.

**Tried in vain.** My first fix had the engine report such a conflict as `unknown` if it had sent other copies. That is true, and 10 of 335 simulator seeds then failed with "no progress": a caller that repeats until it has a sure answer
never got one for a lock that is held for long.

The new field also made each copy look like another append to the primary, which merges copies that wait. Two stories that count links caught that.

**Test.** `LateCopies` in `tests/sim/stories/releases_test.cc`, and the case of this name.
