# A marked charge keeps a refund from its lock

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break [the bar on marked steps](../workflows/dropped-branch-drains-a-limiter.md), which brought it. The code before that makes the charge and the refund, and the release before makes neither (run).

**Promise:** A workflow's result waits for its branches' compensations.

**How it shows:** Under asyncio, a workflow fails while a refund with `cancellable=False` awaits a lock, whose holder then begins a step with `cancellable=True`. The refund is never made if one unfinished helper has started both, by `gather` or a `TaskGroup`.
Nor is it if the lock was taken by hand or within an `asynccontextmanager`, or if the handler awaits an `Event` that follows such steps.

**Cause:** The charge is no longer let through, and [its task can't be cancelled](result-drops-a-refund-behind-a-lock.md). So the handler is dropped.

**Fix:** None. Take no lock for a refund, or refund after the branches have ended.

**Test:** The case of this name.
