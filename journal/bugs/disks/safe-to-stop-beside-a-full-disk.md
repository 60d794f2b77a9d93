# A storage node was safe to stop beside a full one

**Found by:** a model testing the operator's tools.

**How it showed:** One of three was full, and didn't lag since the log was quiet. Another was `SAFE TO STOP`, and after its stop no shard took
appends.

**Cause:** The test counted the replicas that have all entries, with or without room for more.

**Fix:** It counts only those with room.

**Cost:** None.

**Test:** `SafeToStop.IsNoStorageNodeBesideAFullOne` in tests/sequencer/working_test.cc.
