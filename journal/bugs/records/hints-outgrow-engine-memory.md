# Hints outgrew an engine's memory on many shards

**Found by:** a model testing ordering and engines.

**How it showed:** With 2,048 shards, two loops and `engine.memory` at 64 MiB, blocking reads took an engine from 21 to 265 MiB.

**Cause:** Each shard's first hint made a ring of 64 KiB in each loop.

**Fix:** Past 64 shards the rings shrink in proportion, so a loop's fingerprints take at most 4 MiB.

**Cost:** With thousands of shards, a cut that brings one of them hundreds of records wakes all its blocking reads, which then fetch (reasoned).

**Test:** `Hints.TakeNoMoreRoomWithManyShardsThanWithAFew` in tests/feed/hints_test.cc.
