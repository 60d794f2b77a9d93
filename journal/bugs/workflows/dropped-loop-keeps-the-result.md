# A dropped TypeScript loop keeps the result, and makes steps without end

**Found by:** A model that tried to break [the fix for a refund in the result's turn](../cancels/result-overtakes-a-marked-refund.md). The release before ends after at most one step (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations."

**How it shows:** A background loop has `try { await round() } catch { await report() }`, and the workflow aborts it and returns. It makes report after report. If the loop calls the context itself, it never ended before that fix either. If a helper does, the fix brought it: 101 reports, or no end if the helper calls `throwIfAborted`.

**Cause:** Each abort enters the `catch` block, whose step is a compensation that holds the result. The bound of 100 counts only the context's own refusals, and only if nothing held the result when the function ended.
A replay can lift it too, since `holdsResult` is true once another run has gone on. A loop with an empty `catch` then left the workflow unfinished.

**Fix:** [The rule for marked operations](dropped-branch-goes-on-after-the-result.md). It also applies when a branch leaves its handler after the result and calls with an aborted signal, unless a cancel came.

**Left:** A loop whose `catch` step is marked goes on, since it looks like a long list of refunds (run). So does an unmarked one whose first report began before the return, if it calls `throwIfAborted` itself (run) or follows a cancel (reasoned).
These have no case of their own.

**Cost:** Such a branch's further refunds need the mark.

**Test:** The case of this name, and "a dropped loop reports at most once". Both fail without the fix.
