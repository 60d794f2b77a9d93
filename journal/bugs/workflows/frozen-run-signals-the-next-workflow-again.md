# An old run signalled the next workflow of its receiver's ID

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** One deposit was booked by Monday's till, and again by Tuesday's, which had the same ID.

**Cause:** A signal has no condition. Only its ID guarded it, and the forgetting had freed that.

**Fix:** The append is [dated from the run's last read](frozen-run-starts-a-forgotten-child-again.md).

**Cost:** [The same](frozen-run-starts-a-forgotten-child-again.md).

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_it_signals_no_later_workflow_of_that_id`.
