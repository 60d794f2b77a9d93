# A failed TaskGroup cancels a task that isn't its own (open)

**Found by:** A model that tried to break [the sparing of blocked handlers](failed-group-drops-a-refund-behind-a-lock.md), which brought it. The release before is right (run).

**Promise:** A workflow's tasks behave as asyncio says, and a workflow ends.

**How it shows:** A group's body gathers a task that it made with `asyncio.create_task`, which has charged and is at a wait. The `gather` fails while some handler of the group waits for a lock. The workflow catches the group's error and awaits that task, to refund it.
The refund is never made, and every run fails with "a task was cancelled". If nothing awaits the task, the refund in its own `except WaitTimeout` is lost in silence.

**Cause:** `Turns.release` cancels all of `Branches.orphans`, since one may hold the lock. This one holds none.

**Fix:** None. It could cancel only those that hold what a handler awaits.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
