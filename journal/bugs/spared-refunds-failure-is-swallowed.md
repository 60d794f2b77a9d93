# The failure of a spared handler's refund is swallowed (open)

**Found by:** A model that tried to break [the sparing of blocked handlers](failed-group-drops-a-refund-behind-a-lock.md), which brought it. The release before never tries the refund (run).

**Promise:** A TaskGroup raises the errors of all its tasks.

**How it shows:** A spared handler's refund raises a `TerminalError`. The group's error lacks it, so code that reports failed refunds sees none. It is there if the handler wasn't spared. The step's record has it.

**Cause:** `_counts_as_cancelled` hides every terminal error of a spared task, also from the group that spared it.

**Fix:** None. Earlier the refund wasn't tried at all, which was as silent.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
