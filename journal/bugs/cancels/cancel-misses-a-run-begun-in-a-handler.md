# A cancel stops no step of a run that its program began in a handler

**Found by:** A model that tried to break [the fix for `finally` blocks](cancel-stops-a-finally-block.md). That fix, e515df89, brought it. Its parent and the release before are right (run).

**Promise:** A cancel stops steps that haven't begun.

**How it shows:** A program awaits `run_async` in its own `except` or `finally` block, as a retry does. The workflow ships and charges, and has no such block. It is cancelled while it ships, and charges and completes all the same.
Blocking Python and TypeScript are right.

**Cause:** `Branches._inherited` also makes the branch of the workflow's first task. The running task is then the program's, which becomes its `cleaner`, and stays in its block for the whole run. So every step counts as a compensation.
An `except` block counts because `_handling_lines_of` has its lines too. `outer_exception` guards only the other test.

**Fix.** Only a task of the run can be a `cleaner`. The tester wrote the patch.

**Cost.** None.

**Test.** The case of this name, which failed before.
