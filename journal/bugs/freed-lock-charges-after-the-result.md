# Freeing a refund's lock lets another branch charge after the result (open)

**Found by:** A model that tried to break [the fix for a refund behind a lock](result-drops-a-refund-behind-a-lock.md), which brought it. The code before that fix and the release before make no such charge, and lose the refunds (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations."

**How it shows:** The lock's holder is a task of a `TaskGroup`, or of a `gather` with `return_exceptions`. After the result its parent goes on as if the holder had finished. It charges without the approval that the holder awaited, or bills the next month at once. It also sends its next signal, and makes a step with `cancellable=False`.

**Cause:** `cancel_blockers` cancels the holder alone, and both constructs pass over a cancelled task. The parent's next step is deferred, but is admitted if it takes the lock and a handler asks for that again.

**Fix:** None.

**Test:** The case of this name, which is expected to fail.
