# A rebuild filled a grown cluster

**Found by:** a model acting as a tester.

**How it showed:** In a cluster that had grown and had a retention, a rebuild took two nodes to 98%. Soon every shard failed appends until one had refilled.

**Cause:** The first form of [another fix](grown-cluster-never-rebuilds-a-dead-node.md) let dead bytes lie in the margin, and left them to the retention if there was one.

**Fix:** Both exceptions are gone. The margin counts every byte, and loops shed dead bytes under a retention too.

**Test:** `GrownUnderARetention.ShedThemToo`.
