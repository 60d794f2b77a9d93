# A workflow's result drops a refund that waits for a lock

**Found by.** The model that fixed [the same loss in a `TaskGroup`](failed-group-drops-a-refund-behind-a-lock.md), when it looked for that mistake elsewhere.

**Promise.** A workflow's result waits for its branches' compensations.

**How it shows.** A handler in a `gather` awaits a lock, and another branch holds that at a wait or a sleep. A third branch's error ends the workflow. The refund is never begun, and nothing says so.

**Cause.** The result drops the other branches' waits, but doesn't cancel their tasks, so the holder never lets go. With no step pending, the round ends.

**Fix.** Where the round would have ended, the run first cancels each task that holds what a handler awaits, and the ordinary tasks that queue for it. Those would otherwise get the lock, and make their steps.
A task gets that cancel only once, so one that swallows it holds nothing up. No patch is needed, since an earlier run's history ends at that point.

**Left.** The refund is still lost if one unfinished task has started both the handler and the holder. A holder shows only if it used `async with` on an asyncio `Lock` or `Semaphore`. TypeScript has no way to stop a holder, or to see one.

**Cost.** The cancelled tasks' `finally` blocks make their steps. The first form of this fix [let their starters go on](../state/freed-lock-charges-after-the-result.md), and [could freeze the process](../state/freed-lock-freezes-the-process.md).

**Test.** The case of this name, and `test_the_result_frees_the_lock_that_a_refund_awaits`. Both fail without the fix.
