# Followers stayed with a full engine

**Found by:** a model that tried to break [the fix for bursts past a quota](../quotas/burst-past-a-quota-fails-calls-for-good.md).

**How it showed:** A client followed 3,000 tags through two small engines. Of the last 200 followers, at most 35 got their record in 20 s. With 0.4.0's SDK, all did.

**Cause:** That fix keeps a call with an engine that says `overloaded` but has lately served, since such a crowd passes. Blocking reads don't pass.

**Fix:** In all three clients, the rule leaves out calls that wait.

**Cost:** None.

**Test:** `test_a_blocking_read_leaves_an_engine_that_has_room_only_for_other_calls`, for Python and TypeScript. For C++, `Retry.OnlyABlockingReadLeavesAnEngineThatHasServedAndIsFull`.
