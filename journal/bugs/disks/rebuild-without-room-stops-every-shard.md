# A rebuild without room stopped every shard

**Found by:** a model acting as tester, on real processes.

**How it showed:** Four storage nodes were 81% full, and one was killed. After `sequencer.rebuild_after` the cluster filled the other three, and all shards refused appends.

**Cause:** Nothing compared a shard's size with the room of the loop that was to take it.

**Fix:** [A copy begins only where it fits](../../room-for-moves.md).

**Test:** The stories of `room_for_moves_test.cc`, such as `FourNodes.RebuildNothingThatWouldFillThemUntilAFifthComes`.
