# A grown cluster with several loops never rebuilt a dead node

**Found by:** a model acting as a tester.

This was [the same bug](grown-cluster-never-rebuilds-a-dead-node.md) on nodes whose loops share a disk, and it has the same fix. An earlier attempt missed it, because each loop counted all the disk's free room as its own.

**Test:** The case of this name.
