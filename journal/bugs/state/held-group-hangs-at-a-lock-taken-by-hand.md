# A failed TaskGroup never ends if its handler awaits a lock that was taken by hand

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by.** The model that wrote [the fix for a polling branch](../workflows/held-group-hangs-beside-a-polling-branch.md), as that fix's limit.

**Promise.** A failed `TaskGroup` stops its tasks.

**How it shows.** A handler in a failed group awaits a lock that a sibling took by `acquire`, or an event or a queue. That sibling is at a wait, so no deferred step can help. A branch outside always has a step pending. The workflow never ends. The previous release ended it, without the handler's step.

**Cause.** Nothing shows who would free the handler, so it may be the branch outside.

**Fix.** None. Giving up after a count would silently lose the refund where that branch does free it. That loss was the old bug, and is worse than a workflow that visibly keeps running.

**Cost.** None, since nothing was changed.

**Test.** The case of this name.
