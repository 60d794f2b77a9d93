# A group that fails in a `finally` block drops an unmarked refund

**Found by:** A model that tried to break [the fix for a deadline there](deadline-in-finally-stops-nothing.md), which brought it. The release before loses the refund too. The code between them made it if the group stood in a helper (run).

**Promise:** A step in any `finally` block is a compensation, and a `TaskGroup` waits for those.

**How it shows:** A `finally` block that no error has reached cleans up in a `TaskGroup`. One step there is declined, and the refund beside it is stopped while it is under way. Nothing says so.

**Cause:** Such a group no longer awaits its tasks' unmarked steps, so that a task which raises at a deadline can stop one that hangs. It can't tell that from any other failure.

**Fix:** That fix was undone.

**Cost:** The deadline stops nothing again.

**Test:** The case of this name, which failed before.
