# Branches behind a semaphore charged after the cancel

**Found by:** A model testing workflows on real processes.

**How it showed:** Five parcels were charged two at a time. At the cancel, two branches let go of the semaphore, and the next two charged and were never
refunded.

**Cause:** Only pending operations get `Cancelled`, and whatever begins afterwards counts as a compensation. A branch that waits for a semaphore has nothing
pending.

**Fix:** Under asyncio, the run notes the tasks that are waiting for a `Semaphore` or a `Lock` when the cancel is given. Such a task's next step is recorded as
cancelled, unless it handles an exception.

For a queue, and in TypeScript, the SDK can't be right. A limiter's next job and an idle worker that is handed a refund both wake from a plain promise, in the
same turn, and begin a step. One must be stopped and the other must not. So a program can ask `context.cancelled`, and the manual shows that.
Later, TypeScript learnt to [defer such a step](typescript-limiter-charges-after-the-cancel.md).

**Cost:** A run keeps a weak set of its tasks. Reasoned.

**Tried in vain:** On paper: stopping every task that hasn't been given the cancel. The parent hears of it through `gather`, so its refund would be stopped, as
would a worker's.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_queued_branch_charges_nothing_after_the_cancel`.
