# Python skipped an operation without await, and an undo that was a generator

**Found by:** A model acting as a new user.

**How it showed:** The workflow completed, or ended as cancelled, with only Python's warning.

**Cause:** An operation begins when its coroutine runs, and an undo's result was discarded.

**Fix:** The run fails if such a coroutine is gone when the next operation begins, or hasn't begun when the function returns. An error or a task's cancel excuses those made before it, since a limiter or a loop rightly leaves some behind. An undo that returns a generator fails.

**Rejected:** A finalizer on each coroutine. It can't tell a lost one from one that was closed or unwound, and would run at the collector's whim.

**Not covered:** One that a variable keeps shows only at the function's return, and not at all after an error.

**Test:** `tests/sdk/test_unawaited.py`.
