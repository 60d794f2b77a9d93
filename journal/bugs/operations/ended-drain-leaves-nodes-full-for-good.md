# A drain that was ended left the nodes full for good

**Found by:** a model acting as tester, on real processes.

**How it showed:** Four nodes were 85% full. `member drain` filled the other three. After `member add`, the moves back filled the fourth too.

**Cause:** That of [the rebuild](../disks/rebuild-without-room-stops-every-shard.md). A newcomer that had filled its loop then stayed, and held up the refills.

**Fix:** Such a drain is refused, moves back count the dead bytes of the shards that had left, and a full newcomer is dropped. See [the design](../../room-for-moves.md).

**Test:** `FourNodes.RefuseADrainThatDoesNotFitButNoReplacement` and `FourNodes.TakeBackACopyWhoseRoomAnotherProgramHasTaken`.
