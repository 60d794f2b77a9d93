# With f = 2, one paused shard froze every shard

**Found by:** a tester of 0.6.0, on real processes.

**How it showed:** On ten nodes, three replicas of shard 0 were paused, and a shard on the other five took no append. So it was on three nodes with several loops, while the disks of shard 0's loops hung.

**Cause:** A panel had nine nodes at most, and told sets apart by their nodes. So it had only shard 0's set.

**Fix:** A panel has room for three sets of any size, and picks those with the fewest loops, nodes and domains in common. [The design](../../sound-shards.md) has the options.

**Cost:** With f of 2 or 3, an election by all hears up to 15 or 21 nodes. Three nodes with several loops write a second set's files 20 times a second.

**Test:** `PausedShard.OfEachGroupInTurnHoldsUpNoOther`, `HungLoops.*`, `GroupsInDomains.*` and the random runs.
