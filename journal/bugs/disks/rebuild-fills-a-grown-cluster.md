# A rebuild filled a grown cluster

**Found by:** a model acting as a tester.

**How it showed:** In a cluster that had grown, a rebuild took two nodes to 98%. Soon every shard failed appends until one had refilled.

**Cause:** An attempt at [another bug](grown-cluster-never-rebuilds-a-dead-node.md) let dead bytes lie in the margin.

**Fix:** That attempt was taken back.

**Test:** `ThreeNodesAtFirst.NeitherEmptyNorFillANodeForTheBytesOfShardsThatHaveMoved`.
