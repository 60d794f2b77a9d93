# A TypeScript result drops the refunds past the hundredth

**Found by:** A model that tried to break [the fix for a refund in the result's turn](result-overtakes-a-marked-refund.md). The code before that fix and the release before lose all of these refunds (run).

**Promise:** The workflow's result waits for a step with `cancellable: false`.

**How it shows:** A workflow aborts 150 branches and returns. Each calls the context once with the aborted signal, and refunds in its `catch` block. It completes after 100 refunds, and nothing says so.

**Cause:** `MAX_REFUSALS` is meant for one loop that spins, but all branches share the count. Later calls never settle.

**Fix:** All branches get their aborts together once the turn is at rest. The limit counts these rounds, and starts again with each outcome.

**Cost:** One branch that swallows over 100 aborts in a turn gets no further (reasoned). Without that limit, a loop that spins would freeze the process.

**Test:** The case of this name, and tests that make 250 refunds together and in turn. They fail without the fix.
