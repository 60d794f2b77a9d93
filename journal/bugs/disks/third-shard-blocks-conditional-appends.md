# A paused third shard blocked conditional appends

**Found by:** a model testing ordering and engines.

**How it showed:** Once a second an append had tags on shards 0, 1 and the paused shard 2. An append with `if_last` to the tag on shard 1 alone failed
after 15 s.

**Cause:** The home wrote all links at once, and the one on the sound shard stayed open for 5 s. A condition waits for its tag's open links, and there
was never a moment without one.

**Fix:** That of [paused-shard-blocks-links-between-others](paused-shard-blocks-links-between-others.md). The first attempts are given up after a
second, and later ones write no link while one of their shards is stalled.

**Cost:** See there.

**Test:** `StalledLinks.LeaveNoLinkOpenForAConditionOnAThirdShard` in tests/sim/stories/stalled_links_test.cc.
