# TypeScript dropped a refund that began upon the cancel

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A branch heard of the cancel through `.catch(() => false)`, through `Promise.allSettled`, or in a `catch` block that awaited a helper. It then refunded. If another branch had passed the cancel on first, the refund was dropped.

**Cause:** To tell a refund from a limiter's next job, the SDK asked whether a rejected promise had just woken the code. That was true for one microtask.

**Fix:** It [sees `catch` blocks](typescript-charge-after-a-timeout-ignores-the-cancel.md) now. And in all SDKs a branch makes the step that it begins upon the cancel, in whatever order the branches get that, unless it [seems to be a job](typescript-limiter-charges-after-the-cancel.md).

**Cost:** A branch that swallows the cancel makes one more step, though another has passed it on. That used to depend on the workflow's ID. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_each_branch_makes_the_step_that_it_begins_upon_the_cancel`.
