# A failed TaskGroup held up branches outside it

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** While one branch refunded and another's group had failed, a third got no timer. A step of 3 s beat its deadline of 1 s.

**Cause:** [The fix for groups](../cancels/failed-branch-ends-anothers-refund.md) held a group for any compensation of the run, and paused the whole run meanwhile.

**Fix:** Each task knows the groups that it is in, as a task or as the body. A group waits only for its own compensations, and only its own operations are paused.

**Cost:** A small set for each task. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_failed_group_holds_up_only_its_own_tasks`.
