# Refunds that waited at a limiter were lost

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** All calls of the bank shared one semaphore. One branch passed an error on, while another's refund was queued behind an ordinary step. The refund was never called.

**Cause:** Once the workflow had its result, the ordinary step was dropped and never settled, so it kept its place. The refund hadn't begun, so nothing seemed to be left.

**Fix:** Ordinary steps are deferred, not dropped. While a handler is blocked and nothing else is under way, the first of them goes on. After a cancel it is recorded as cancelled, so a limiter drains without charging.
Python sees a handler that awaits a lock in its task's frames, and TypeScript a `catch` block whose `await` hasn't come back.

**Cost:** Without a cancel, an ordinary step may run after another branch has failed, as it might have a moment earlier. Reasoned.

**Tried in vain:** On paper: rejecting the dropped step. Its `catch` block would refund a parcel that nothing had gone wrong with.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_refund_that_waits_at_a_limiter_is_made`.

The random orders of `test_books_property.py` have a second kind since: a shared limiter, helpers, a `TaskGroup`, eager tasks, and a workflow that gives up. 13 of its 24 seeds fail with the SDKs from before this fix and its neighbours.
