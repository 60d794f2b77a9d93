# A TypeScript result drops the refunds past the hundredth (open)

**Found by:** A model that tried to break [the fix for a refund in the result's turn](result-overtakes-a-marked-refund.md). The code before that fix and the release before lose all of these refunds (run).

**Promise:** The workflow's result waits for a step with `cancellable: false`.

**How it shows:** A workflow aborts 150 branches and returns. Each calls the context once with the aborted signal, and refunds in its `catch` block. It completes after 100 refunds, and nothing says so.

**Cause:** `MAX_REFUSALS` is meant for one loop that spins, but all branches share the count. Later calls never settle.

**Fix:** None.

**Test:** The case of this name, which is expected to fail.
