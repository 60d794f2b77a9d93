# The tasks of a queued branch charged after the cancel

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Orders took turns at a lock, and each limited its parcels with a semaphore. After the cancel, each waiting order stopped its first parcel and charged the rest.

**Cause:** All tasks of a queued branch shared one flag, so the first that got `Cancelled` made its siblings count as told.

**Fix:** Each task has its own flag. One that gets the cancel clears it for itself and for the tasks that started it.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_each_task_of_a_queued_branch_gets_the_cancel`.
