# A rebuilt replica undoes a release

**Found by.** the simulator, with the seed 13045872. A model testing [the fix for purges during a rebuild](../erasures/purge-during-a-rebuild-loses-held-records.md) then showed it on real processes.

**How it showed.** Held tags were released, and a trim followed. A replica was rebuilt at once. It stayed a little behind for 20 s, while its shard got further releases and no record.
Once it was the primary, 56 released tags were held again, and a trimmed record could be read. The program before that fix passes.

**Cause.** By reading. A rebuilt replica's `ReplicaLog::through` is zero until it settles a record or has all that is ordered. So `Pass::plan` takes every stored hold for newer than the log, and keeps it as it is.
The pass moves the copied forward point past the releases all the same, and nothing looks for them there.

**Fix.** [The account of the simulator's seed](../lifetime/rebuilt-replica-forgets-a-release.md) has it, and its cost.

**Test.** The case of this name.
