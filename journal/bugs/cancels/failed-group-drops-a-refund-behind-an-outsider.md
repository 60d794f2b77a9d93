# A failed TaskGroup drops a refund whose lock is held outside it

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** The model that took back [the wait for such a holder](../workflows/failed-group-waits-while-others-charge.md). It is what remains of [an older bug](failed-group-drops-a-refund-behind-a-lock.md).

**Promise:** A group cancels its tasks only once their compensations have finished.

**How it shows:** A handler awaits a lock, and a task that the group doesn't cancel holds that at a wait or a sleep. When the group fails, the handler is cancelled, and its refund is never begun. Nothing says so.

**Cause:** The group gives up a blocked handler once no step is pending.

**Fix:** None. Hold no lock that a refund needs across a wait, or refund after the group.

**Tried in vain:** Awaiting the holder. That puts the failure off, so other branches make all their queued charges. And the workflow never ends if it cancels the holder only after the group.

**Cost:** None, since the release before does the same.

**Test:** The case of this name.
