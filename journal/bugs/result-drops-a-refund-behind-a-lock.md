# A workflow's result drops a refund that waits for a lock (open)

**Found by.** The model that fixed [the same loss in a `TaskGroup`](failed-group-drops-a-refund-behind-a-lock.md), when it looked for that mistake elsewhere.

**Promise.** A workflow's result waits for its branches' compensations.

**How it shows.** A handler in a `gather` awaits a lock, and another branch holds that at a wait or a sleep. A third branch's error ends the workflow. The refund is never begun, and nothing says so.

**Cause.** The result drops the other branches' waits, but doesn't cancel their tasks, so the holder never lets go. With no step pending, the round ends.

**Fix.** None was tried, for lack of time. The other tasks could be cancelled, and the handlers spared as in a group. Their `finally` blocks would then make steps that they don't make today.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.
