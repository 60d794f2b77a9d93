# One kill during an early refill stopped shards

**Found by:** a model acting as a tester.

**How it showed:** After a node was added, a healthy one emptied its folder to shed dead bytes. One kill then stopped half of all appends until a copy had caught up.

**Cause:** An attempt at [another bug](grown-cluster-never-rebuilds-a-dead-node.md) refilled loops that weren't full, which uses up the one fault that their shards may have.

**Fix:** That attempt was taken back.

**Test:** `ThreeNodesAtFirst.NeitherEmptyNorFillANodeForTheBytesOfShardsThatHaveMoved`.
