# The failure of a spared handler's refund is swallowed

**Found by:** A model that tried to break [the sparing of blocked handlers](failed-group-drops-a-refund-behind-a-lock.md), which brought it. The release before never tries the refund (run).

**Promise:** A TaskGroup raises the errors of all its tasks.

**How it shows:** A spared handler's refund raises a `TerminalError`. The group's error lacks it, so code that reports failed refunds sees none. It is there if the handler wasn't spared. The step's record has it.

**Cause:** `_counts_as_cancelled` hides every terminal error of a spared task, also from the group that spared it.

**Fix:** The error isn't hidden if the task is one of the sparing group's own. That group has failed already, so one more error replaces no cancel.

**Tried in vain:** Nothing else.

**Cost:** The group's error also holds one that such a handler passes on, as it does for a handler that wasn't spared.
The error of a handler in a `gather` or an inner group is still hidden, since [it would replace their cancel](failed-group-drops-a-refund-behind-a-lock.md).

**Test:** The case of this name, and `test_a_group_raises_the_error_of_a_handler_that_it_has_spared`. Both fail without the fix.
