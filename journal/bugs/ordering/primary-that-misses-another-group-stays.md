# A primary that missed another group stayed

**Found by:** a model acting as tester, on real processes.

**How it showed:** A primary couldn't connect to another group's replicas. Every append with a further tag there timed out, though its followers reached all nodes.

**Cause:** Failover counted only complaints about a loop. Only a record's home dials, so nobody complained of this one.

**Fix:** A loop that fails to connect to all of a shard's live replicas gets a complaint itself. Counting each of its own complaints would have blamed every primary for one node that can't be dialled.

**Test:** `TwoGroups.APrimaryThatMissesTheOtherIsReplaced`.
