# Many lists or restarts at once used up an engine's memory

**Found by:** A model acting as a tester.

**How it showed:** One client made 1,000 calls at once. The engine grew from 17 MiB to the 1,000 at which the case stops.

**Cause:** A call reserved only its own bytes, and nothing counted what its handler gathered.

**Fix:** Such a call [waits for memory](../../one-admission-for-calls.md). The peaks are now 82 MiB with lists and 153 MiB with restarts (measured once).

**Test:** `HttpIntake.LargeCallsWaitBehindTheirTenantsAndHoldUpNoOthers`.
