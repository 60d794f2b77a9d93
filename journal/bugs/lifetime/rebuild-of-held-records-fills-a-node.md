# A rebuild of held records filled a node again and again

**Found by:** a model acting as a tester.

**How it showed:** A shard with much held data went to a node without room for it. That deleted the copy and began again, and a new, empty node never got the shard.

**Cause:** [The shard seemed empty](held-records-stop-a-rebuild-that-fits.md). And the failed copy freed its room at once, so the newcomer was never full for long enough to be dropped.

**Fix:** A loop also counts as full while it is a newcomer whose last copy didn't fit.

**Test:** `HeldRecordsOfOneGroup.GoToNoNodeThatLacksTheRoom` and `AnIdleShardsHeldRecords.LeaveANewcomerThatHasLostTheRoom`.
