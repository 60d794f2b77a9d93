# A branch that is dropped at the result drains a limiter of charges (open)

**Found by:** A model that tried to break [the hold on a result's turn](result-overtakes-a-marked-refund.md), which brought it. The release before is right (run).

**Promise:** Once a workflow has its result, only compensations go on, and a deferred step whose branch holds a lock that a handler needs.

**How it shows:** A workflow fails while 10 charges with `cancellable=True` queue at a semaphore of 2. It cancels a background task, whose `finally` block needs that semaphore. 7 queued charges are made after the failure.
A handler that joined the queue before the result did the same already, though not in the release before.

**Cause:** The handler joins the end of the queue. `admit_one_of` lets one deferred step after another go on until its turn comes, whatever their marks. It refuses them only after a cancel.

**Fix:** None. The same rule keeps a workflow from ending if the dropped branch awaits what never comes, such as `Queue.join`, beside a branch that makes steps without pause (run).

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
