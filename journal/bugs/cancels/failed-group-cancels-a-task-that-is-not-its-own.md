# A failed TaskGroup cancels a task that isn't its own

**Found by:** A model that tried to break [the sparing of blocked handlers](failed-group-drops-a-refund-behind-a-lock.md), which brought it. The release before is right (run).

**Promise:** A workflow's tasks behave as asyncio says, and a workflow ends.

**How it shows:** A group's body gathers a task that it made with `asyncio.create_task`, which has charged and is at a wait. The `gather` fails while some handler of the group waits for a lock. The workflow catches the group's error and awaits that task, to refund it.
The refund is never made, and every run fails with "a task was cancelled". If nothing awaits the task, the refund in its own `except WaitTimeout` is lost in silence.

**Cause:** `Turns.release` cancels all of `Branches.orphans`, since one may hold the lock. This one holds none.

**Fix:** It cancels only those that hold what a handler awaits, by `async with`.

**Tried in vain:** Nothing else.

**Cost:** A refund is lost if such a task took the lock by hand, as in the release before. One that does hold it is still cancelled, so a workflow that awaits it after the group must expect that (reasoned).

**Test:** The case of this name, and `test_a_failed_group_leaves_a_failed_gathers_task_that_holds_no_lock`. Both fail without the fix.
