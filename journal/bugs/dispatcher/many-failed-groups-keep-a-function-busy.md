# A thousand failed TaskGroups kept a function busy

**Found by:** The model that fixed [the same for a cancel](../cancels/cancel-of-many-groups-freezes-the-process.md).

**How it showed:** If 1,000 groups of one asyncio workflow failed together, and their handlers queued for a lock, the function's process was busy for seconds.

**Cause:** The SDK held failed groups back, and asked every held group at each turn.

**Fix:** The simpler rules for cancels had already deleted that code when the case was written. The groups take 1.2 s of CPU, and the same workflow with `gather` takes 0.9 s (one run).

**Test:** The case of this name, which compares those two times. It has not been run with the SDK that had the bug.
