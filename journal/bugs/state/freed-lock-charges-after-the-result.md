# Freeing a refund's lock lets another branch charge after the result

**Found by:** A model that tried to break [the fix for a refund behind a lock](../cancels/result-drops-a-refund-behind-a-lock.md), which brought it. The code before that fix and the release before make no such charge, and lose the refunds (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations."

**How it shows:** The lock's holder is a task of a `TaskGroup`, or of a `gather` with `return_exceptions`. After the result its parent goes on as if the holder had finished. It charges without the approval that the holder awaited, or bills the next month at once. It also sends its next signal, and makes a step with `cancellable=False`.

**Cause:** `cancel_blockers` cancels the holder alone, and both constructs pass over a cancelled task. The parent's next step is deferred, but is admitted if it takes the lock and a handler asks for that again.

**Fix:** The tasks that started a holder, or one that queues for its lock, are cancelled with it. If one of them has started the handler too, nothing is cancelled.

**Tried in vain:** On paper, sparing such a common starter and refusing its later operations. A loop there would start task after task without pause.

**Cost:** With such a common starter the refund is lost, as in the release before. The starters' `finally` blocks make their steps. A task that awaits a holder which it didn't start, by `asyncio.wait` for example, still goes on (reasoned).

**Test:** The case of this name, and `test_no_task_goes_on_past_a_holder_that_the_result_has_cancelled`. Both fail without the fix.
