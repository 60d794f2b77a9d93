# An old primary pushed a batch into a restored follower

**Found by:** a model reading the code of restores. Another then showed it on real processes, in 3 of 3 runs.

**How it showed:** Two of three storage nodes were restored in place, and the third ran on as the old cluster's primary. With equal epochs and an idle
log the offsets were equal too. An append to the old cluster landed on a restored follower's disk, at the offset of the restored cluster's next
record.

**Cause:** As in [an old storage node](old-storage-node-feeds-a-restored-replica.md).

**Fix:** As there.

**Cost:** As there.

**Test:** `AnOldPrimaryPushesNoBatchIntoARestoredFollower` in tests/sim/stories/histories_test.cc.
