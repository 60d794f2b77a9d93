# A branch that is dropped at the result drains a limiter of charges

**Found by:** A model that tried to break [the hold on a result's turn](../cancels/result-overtakes-a-marked-refund.md), which brought it. The release before is right (run).

**Promise:** Once a workflow has its result, only compensations go on, and a deferred step whose branch holds a lock that a handler needs.

**How it shows:** A workflow fails while 10 charges with `cancellable=True` queue at a semaphore of 2. It cancels a background task, whose `finally` block needs that semaphore. 7 queued charges are made after the failure.
A handler that joined the queue before the result did the same already, though not in the release before.

**Cause:** The handler joins the end of the queue. `admit_one_of` lets one deferred step after another go on until its turn comes, whatever their marks. It refuses them only after a cancel.

**Fix:** A step with `cancellable=True` that began in the turn of the result, or of its group's failure, or later, is never let through. Its task counts as a holder at a wait, so it is cancelled, and the handler gets the lock.
A step that began earlier may have been called already, so it still finishes.

**Tried in vain:** Barring only a step that has no record. A background task's step is called once its group is let go, so a replay held the group longer than the first run had.

**Cost:** Where such a holder [can't be cancelled](../cancels/result-drops-a-refund-behind-a-lock.md), the refund is lost and the charge isn't made, as in the release before.
Unmarked steps are still let through. So a workflow still doesn't end if the dropped branch awaits what never comes, such as `Queue.join`, beside a branch that makes unmarked steps without pause.

**Test:** The case of this name, and `test_no_marked_charge_is_made_to_free_a_limiter`. Both fail without the fix. `test_a_replay_lets_a_group_go_where_the_first_run_did_beside_a_marked_step` fails with the first attempt.
