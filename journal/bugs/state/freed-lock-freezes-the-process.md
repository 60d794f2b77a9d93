# Freeing a refund's lock freezes the process

**Found by:** A model that tried to break [the fix for a refund behind a lock](../cancels/result-drops-a-refund-behind-a-lock.md), which brought it. The code before that fix and the release before end the workflow, without the refund (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations."

**How it shows:** At the result a handler awaits a lock whose holder doesn't let go: it took the lock by hand, or sleeps in a `finally` block. A loop starts a task for each round, which queues for that lock. The workflow never ends, and the event loop is stuck, with all the other workflows of the process.

**Cause:** `cancel_blockers` cancels the queued task. The loop starts the next, which hasn't been cancelled yet, and so `_take_turns` never returns.

**Fix:** The loop's own task [is cancelled too](freed-lock-charges-after-the-result.md). In case it swallows that, only tasks that existed at the first try are cancelled, each once. So the tries come to an end.

**Tried in vain:** Nothing else.

**Cost:** A refund is lost if a newer task takes its lock and holds it at a wait, as in the release before.

**Test:** The case of this name, and `test_the_result_cancels_no_endless_row_of_tasks`. Both fail without the fix.
