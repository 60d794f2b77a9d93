# A failed TaskGroup waits while other branches make all their charges

**Found by:** A model that tried to break [the sparing of blocked handlers](../cancels/failed-group-drops-a-refund-behind-a-lock.md), which brought it. The release before is right (run).

**Promise:** A failure stops the charges that queue at a limiter. The rule does say that a holder outside is awaited, but not that the whole queue is.

**How it shows:** A group in a `gather` fails while its handler queues at a semaphore of 2, behind 6 charges with `cancellable=True`. The holders await their receipts. The failure is put off until all 6 are made.
If the holder is a background task that keeps the lock until the workflow cancels it after the group, the workflow never ends (run).

**Cause:** `awaits_outsider` keeps the handler spared, so the group doesn't raise its error, and the other branches go on.

**Fix:** The rule is taken back. A group awaits only a holder that it has cancelled, while that cleans up. A background task that was started inside the group is no such holder.

**Tried in vain:** Nothing else. No rule can tell a holder that will let go from one that awaits the group's end.

**Cost:** [A refund behind a holder outside is lost](../cancels/failed-group-drops-a-refund-behind-an-outsider.md), as in the release before.

**Test:** The case of this name, and `test_a_failed_group_awaits_no_holder_that_it_hasnt_cancelled`, which replaces the story that demanded the wait. Both fail without the fix.
