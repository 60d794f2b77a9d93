# A dropped TypeScript branch goes on after the result (open)

**Found by:** A model that tried to break [the fix for a refund in the result's turn](result-overtakes-a-marked-refund.md), which brought it. The code before that fix and the release before pass (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations", and a step's function is called once the step has begun.

**How it shows:** A workflow aborts the loser of a race, whose wait is in a helper, and returns. An unmarked fallback in the loser's `catch` block charges. If both racers pass the same `finally` block, its step's name is repeated and every run fails, also for a workflow that the release before began. And if the loser has a `finally` step, a step that the workflow began without awaiting it is never called.

**Cause:** The loser now finishes the result's turn, and takes the abort for an error. Its unmarked step holds the result, and `windDown` drops the ordinary steps that `#stop` would have called. If the wait isn't in a helper, the fallback was charged before too.

**Fix:** None.

**Test:** The case of this name, which is expected to fail.
