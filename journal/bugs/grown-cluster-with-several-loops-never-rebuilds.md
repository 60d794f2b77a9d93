# Open: a grown cluster with several loops never rebuilds

**Found by:** a model acting as a tester.

This is [the same bug](grown-cluster-never-rebuilds-a-dead-node.md) on nodes whose loops share a disk. The second attempt at that missed it, because each loop counted all the disk's free room as its own.

**Test:** The case of this name, which is expected to fail.
