# The first `Cancelled` ended the other branches' refunds

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** One branch charged, and refunded on `Cancelled`. Another only waited. With `gather`, a `TaskGroup` or `Promise.all`, none of 60 cancelled
shipments was refunded.

**Cause:** The waiting branch passed the error on, the workflow's function ended, and with it the run. A `TaskGroup` also cancels the other tasks, some before
they have been given the cancel.

**Fix:** Once the workflow has been given a cancel, its result is held until every branch has had it, and no step or signal is pending. Waits are dropped then,
since a forgotten one would keep the workflow for ever.

A `TaskGroup`'s cancelling of a task takes effect only at that task's next wait. That changes the order of outcomes, so it is under a patch of the SDK's own,
and histories that have passed that point replay as before.

**Cost:** A step that was begun after the cancel, and neither awaited nor dropped, delays the end. An earlier SDK may stop with a mismatch at such a history,
until a newer one gets the call. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_branch_that_passes_the_cancel_on_ends_no_others_compensation`.
