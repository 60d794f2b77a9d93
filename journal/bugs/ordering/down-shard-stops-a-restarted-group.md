# A shard that is down stops a restarted group

**Found by.** a model acting as a tester.

**How it showed.** One group of three storage nodes was down for long, so the other three were listed for its shard. After their own restarts, their sound shard took no append.

**Cause.** That of [the restart during a move](../operations/restart-during-a-move-stops-the-other-shards.md), with no peer to read the entries back.

**Fix.** The same.

**Test.** `TwoGroups.OneThatIsDownDoesNotStopTheOtherAtItsRestart`.
