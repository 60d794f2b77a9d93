# A backup didn't fit the hosts that it came from

**Found by:** a model testing the operator's tools.

**How it showed:** Two large shards lay on different hosts, at 60% of their capacity. A restore onto the same, emptied hosts failed for lack of room.

**Cause:** A restore placed the shards as a founding does, where all weigh the same.

**Fix:** If the file has the cut's storage nodes and pins, each shard stays where it was. Otherwise shards are placed largest first. The weights are whole multiples of the mean, so that similar shards still fall into the groups that a founding makes. Weights alone were not enough, since they know nothing of disks of different sizes.

**Cost:** None.

**Test:** `RestoredPlacement.*` in tests/backup/room_test.cc.
