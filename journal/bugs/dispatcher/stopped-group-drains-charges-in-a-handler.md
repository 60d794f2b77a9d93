# A stopped TaskGroup makes every charge that queues in a handler

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break [the sparing of blocked handlers](../cancels/failed-group-drops-a-refund-behind-a-lock.md), which brought it. The release before is right (run).

**Promise:** A cancel stops steps that haven't begun, and a failed group cancels its tasks.

**How it shows:** Each of 8 tasks waits for a veto, and charges in `except WaitTimeout`, behind a semaphore of 2. Two await their receipts when the group fails, or the workflow is cancelled. All 8 are charged.
Before the sparing, 2 were charged at a failure and 4 at a cancel. The same happens if the whole group is in an `except` block, as a fallback is.

**Cause:** Such a task counts as a blocked handler, so it is spared, and its unmarked step counts as a compensation. It is then cancelled at its wait, which hands the semaphore to the next. So the limit no longer holds either.

**Fix:** None. Give such charges `cancellable=True`, and then only the first 2 are made (run).

**Tried in vain:** Sparing no handler whose lock another handler holds. The case then passes, but the same workflow with refunds that have `cancellable=False` loses 6 of its 8 at a failure, and 4 at a cancel (run).
The group must decide before such a task has begun its step, so it can't see a mark.

The sparing stays, since a mark stops these charges, and nothing would save those refunds.

**Cost:** None, since nothing was changed.

**Test:** The case of this name.
