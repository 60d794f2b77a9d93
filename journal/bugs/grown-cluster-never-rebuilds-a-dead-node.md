# A grown cluster never rebuilt a dead node

**Found by:** a model acting as a tester.

**How it showed:** Three nodes were 78% full, a fourth was added, and one died. A third of the shards stayed under-replicated, and the removal was refused.

**Cause:** [The check for room](../room-for-moves.md) counted the dead bytes of shards that had moved away. Only a full loop shed those, and that check kept it from getting full.

**Fix:** After a death it is too late to refill. So a loop now refills as soon as its dead bytes would crowd out its part of a lost node's replicas, and `member add` waits for that.
The cost is one more copy of each such loop when a cluster that is over about 70% full grows.

**Test:** `GrownToFourNodes.ShedThoseIfTheyWouldCrowdOutARebuild` and `GrownUnderARetention.ShedThemToo`.
