# A `TaskGroup` still ended refunds of tasks that didn't await the context directly

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** After a cancel, branches that raced two waits, or used `gather` or a semaphore in their handler, were never refunded.

**Cause:** The group's cancelling was [put off](../cancels/first-cancelled-ends-other-branches-refunds.md) only at the context's own futures.

**Fix:** The group doesn't hear of a task's failure until every branch has had the cancel and no step is pending.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_branches_that_await_a_semaphore_or_a_race_compensate_too`.
