# A dropped TypeScript branch loses its second unmarked refund

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break the rule for steps after a result, which brought it. The code before that makes the refund, and the release before doesn't (run).

**Promise:** A step in a `catch` or `finally` block is a compensation, and the workflow's result waits for it.

**How it shows:** A workflow aborts a branch and ends. The branch compensates in one `catch` block and goes on to a wait with the same signal. The handler around that wait never makes its step.
So a loop over three parcels refunds only the first. A marked refund is lost too if an unmarked step precedes it in that handler. Of 250 drawn workflows with unmarked steps 8 lost a refund in comparison, and none of 250 with marked ones.

**Cause:** After the second abort only a step with `cancellable: false` may begin. Otherwise a dropped loop that reports each error would never end.

**Fix:** None. Mark the handler's first step, or await the branch.

**Test:** The case of this name.
