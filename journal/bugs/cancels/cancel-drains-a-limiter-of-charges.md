# A cancel made a limiter charge all its queued jobs

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A workflow with no handler charged 20 parcels, two at a time. After a cancel it charged 18. It had been 2 before [the result waited for
compensations](first-cancelled-ends-other-branches-refunds.md).

**Cause:** The result was held while any step was pending, and each charge that ended let the next begin. Under asyncio, a semaphore inside an
`asynccontextmanager` wasn't seen either.

**Fix:** Once the workflow has its result, only compensations begin. Waits for a lock are followed through async generators.

In TypeScript, the job that a cancelled one lets in begins in the same turn as a refund would. But a handler is woken by a rejected promise, and the job by a
fulfilled one. The SDK already has the first reaction on each of a workflow's promises, so it can tell. A limiter that calls its next job directly from its
`catch` or `finally` still gets one job in for each of its places, unless that asks `context.cancelled`.

That sign [proved too narrow](typescript-drops-a-refund-upon-the-cancel.md), and was replaced.

**Cost:** In TypeScript, a branch's second compensation needs `cancellable: false` if another branch has passed the cancel on. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_cancel_doesnt_drain_a_limiter`.
