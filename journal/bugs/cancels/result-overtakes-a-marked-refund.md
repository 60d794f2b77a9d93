# The result overtakes a marked refund that begins in its turn

**Found by:** A model testing the SDKs. The release before loses such a refund too, and has no marks.

**Promise:** The workflow's result waits for a step with `cancellable=False`, even if another branch has passed an error on.

**How it shows:** A workflow drops the branch that has lost a race, and returns. That branch's `finally` block refunds with `cancellable=False`. The refund is never made, and nothing says so. In TypeScript it is made if the wait is written in the branch itself, and lost if it is in a helper.
Under asyncio the same happens if two branches await one step that fails, and one of them gathers its refunds. A failing `TaskGroup` cancels such tasks before their first step, too.

**Cause:** `AsyncRun._run_body` and `Run.#conclude` ask whether to hold the result at the moment at which the function ends. The other branches haven't finished that turn, so their compensations aren't pending yet. After a cancel the result is always held, and then this doesn't happen.

**Fix:** The run asks once the turn is at rest, and ends at once if no compensation is pending then. A failed group also counts a handler's task that has yet to take its first step.

**Tried in vain:** On paper, always holding the result. A background branch that sends signals without pause would then keep any workflow from ending.
In TypeScript, letting every branch finish the turn [charged after the result](../workflows/dropped-branch-goes-on-after-the-result.md) and [kept loops going](../workflows/dropped-loop-keeps-the-result.md). So only marked operations begin there.
Refusing the others at once would start refunds of charges that were never made, so they wait until the run stops.

**Cost:** In TypeScript, a marked refund that follows an unmarked step there is still lost. Under asyncio the other branches now finish the result's turn. Their ordinary steps aren't called, but a signal or a child that they begin there is sent, as it is when they begin it just before the result. A misuse there [only stops its branch](../workflows/dropped-branch-fails-a-finished-workflow.md).

**Test:** The case of this name, two tests in `tests/sdk/test_workflow_branches.py`, and more in `node_workflows.js`. Those of the lost refund fail without the fix.
