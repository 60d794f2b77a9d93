# A rebuilt replica waited for ever for a peer that lagged too

**Found by** simulator seed 100080, in the suite's own range. [The fix for slow rebuilds](../lifetime/rebuild-with-held-records-never-ends.md) had caused it.

**How it showed.** Two followers stayed behind a primary that had trimmed what they lacked, and the shard took no appends.

**Cause.** A replica that has copied a peer's markers ignores other peers' newer bases for as long as that peer answers. The peer lagged too, and answered for ever that it had nothing.

**Fix.** Only an answer with batches counts. After 3 s without one, the replica starts again from a newer base.

**Cost.** None.

**Test.** `HeldRepair.ARebuiltReplicaGivesUpOnASourceThatLagsToo` in tests/sim/stories/held_repairs_test.cc. It wasn't shown on real processes.
