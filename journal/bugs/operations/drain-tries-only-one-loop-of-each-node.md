# A drain tried only one loop of each node

**Found by:** a model acting as a tester, on real processes.

**How it showed:** A drain was refused for lack of room for a shard of 22 MiB, though another node had a loop that used 3 of its 40 MiB.

**Cause:** [The check for room](../../room-for-moves.md) tested only the loop with the least weight, and then dropped the whole node. Rebuilds and moves for balance chose in the same way.

**Fix:** The node's other loops are tried in turn first.

The case then failed at its second drain. Replicas had just moved back, and a loop had deleted only a third of the segments of the one that had left it. So a drain that doesn't fit now waits while a loop is freeing such room, and is refused only once none has shrunk for three seconds. A new leader doesn't know of deletions that began before it, and room that a trim is still freeing isn't awaited either.

**Test:** `TwoLoopsEach.ALargeShardGoesToTheLoopThatHasRoomForIt` in room_for_moves_test.cc.
