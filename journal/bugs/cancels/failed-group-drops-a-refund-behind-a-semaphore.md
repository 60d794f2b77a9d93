# A failed TaskGroup dropped a refund that waited for a semaphore

**Found by.** A model that tried to break [the fix for a polling branch](../workflows/held-group-hangs-beside-a-polling-branch.md), which brought it.

**Promise.** A group cancels its tasks only once their compensations have finished.

**How it showed.** A sibling held one of two slots by `async with`, and a branch outside had taken the other by `acquire`. A handler's refund was lost, though that branch was about to free its slot.

**Cause.** Only holders that use `async with` can be seen, and the group took those for all.

**Fix.** Only a `Lock` counts as held by the group alone, since it has one holder.

**Cost.** With a semaphore, a group beside a branch that always has a step pending waits for 1,000 operations, or [for ever if the holder is at a wait](../state/held-group-hangs-at-a-lock-taken-by-hand.md). A visible hang is better than a silent loss.

**Test.** The case of this name, which failed before.
