# Shards that served counted as down

**Found by:** a model testing the operator's tools.

**How it showed:** The engines reached one storage node of three. It became every primary and all calls worked, but `status` said that no shard took appends, and
`retention.age` stood still.

**Cause:** The [test of progress](../lifetime/age-retention-deletes-while-storage-is-unreachable.md) asked that requests reach followers too. No release had this bug.

**Fix:** It asks that only of the primary.

**Cost:** None (reasoned).

**Test:** `Ageing.GoesOnWhileTheEnginesReachOnlyThePrimaries` in tests/sim/stories/progress_test.cc, and the case of this name.
