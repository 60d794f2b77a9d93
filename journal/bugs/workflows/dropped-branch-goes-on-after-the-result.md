# A dropped TypeScript branch goes on after the result

**Found by:** A model that tried to break [the fix for a refund in the result's turn](../cancels/result-overtakes-a-marked-refund.md), which brought it. The code before that fix and the release before pass (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations", and a step's function is called once the step has begun.

**How it shows:** A workflow aborts the loser of a race, whose wait is in a helper, and returns. An unmarked fallback in the loser's `catch` block charges. If both racers pass the same `finally` block, its step's name is repeated and every run fails, also for a workflow that the release before began. And if the loser has a `finally` step, a step that the workflow began without awaiting it is never called.

**Cause:** The loser now finishes the result's turn, and takes the abort for an error. Its unmarked step holds the result, and `windDown` drops the ordinary steps that `#stop` would have called. If the wait isn't in a helper, the fallback was charged before too.

**Fix:** After the function's end only a marked operation begins in that turn, so the others neither charge nor claim a name. Steps that began before the return are called, even if a marked refund holds the result.
A replay begins the unmarked calls only if the history has a record that nothing else leads to.

**Cost:** An unmarked compensation or a signal that begins after the return is lost, as in the release before. Two racers that mark a step of one name still fail the run (reasoned).

**Test:** The case of this name, and in `tests/sdk/node_workflows.js` "after the return only a marked step begins" and two tests of replays. They fail without the fix.
