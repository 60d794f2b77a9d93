# A TaskGroup that failed after a cancel never stopped its tasks

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** A workflow caught its cancel, and later settled up in a group. One task was declined, and another went on to make ten charges. The release before made one.

**Cause:** After a cancel, every step of the run held every group back.

**Fix:** A group waits for the same steps as a result does, with or without a cancel, and only for its own.

**Cost:** A sibling's ordinary steps are dropped again, as asyncio has it. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_group_that_fails_after_the_cancel_stops_its_tasks`.
