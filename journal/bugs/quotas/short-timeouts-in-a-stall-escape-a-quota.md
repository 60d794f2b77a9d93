# Short timeouts in a stall escaped a quota

**Found by:** A model acting as tester, on the real programs, in the fix of [retries that filled a quota](retries-in-an-outage-fill-a-quota.md). No release had it.

**How it showed:** A tenant with a quota of 1 MiB appended with timeouts of 10 ms while storage was paused for four seconds. Afterwards it had stored 30 MB, and its quota counted 6.5 MB for good. Release 0.6.0 stored 0.6 MB.

**Cause:** There were two. An append in doubt took no room, so the engine admitted any number of them. And it was let off as soon as a new epoch had begun, though a primary that stays in office takes the appends of its earlier epochs too.

**Fix:** Appends in doubt take room in the quota, on their engine loop, as those in flight do. After a new epoch the engine waits five seconds for an answer.

**Cost:** A tenant whose abandoned appends would have filled its quota is refused on that loop, also for other shards, until their outcome is known. Counting them only against their own shard would avoid that, but would let it store a whole quota on each stalled shard. One that a primary takes over five seconds after a new epoch still isn't counted.

**Test:** `TenantQuotas.AppendsThatNobodyWaitsForTakeRoomWhileTheyAreInDoubt`, `QuotasOnOneReplica.CountAbandonedAppendsThatALaterEpochTakes`, and the case of this name.
