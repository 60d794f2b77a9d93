# A dead pinned node kept a cluster from growing

**Found by:** A model acting as a tester.

**How it showed:** While a pinned node was dead, `member add` of a node for the other shards waited for ever, and the node got no replica. 0.4.0 has it too.

**Cause:** Replicas moved for balance only while every shard was whole, which the pinned one couldn't become. The command waited for those moves all the same.

**Fix:** A shard whose pin leaves no node for its repair holds up no other. Where a shard that can't be repaired does hold the moves up, the command no longer waits for them.

**Test:** The case of this name, and `Pins.ToADeadNodeKeepNoOtherShardFromANewOne`.
