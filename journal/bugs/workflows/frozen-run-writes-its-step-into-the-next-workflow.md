# An old run wrote its step into the next workflow of its ID

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A shipment to Lima completed with the label that the forgotten one had bought for Oslo.

**Cause:** After a conflict, a step goes again without a condition. That was a new call, with a new date.

**Fix:** The append is [dated from the run's last read](frozen-run-starts-a-forgotten-child-again.md). So are results, and notes to parents.

**Cost:** [The same](frozen-run-starts-a-forgotten-child-again.md).

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_it_writes_no_step_into_the_next_workflow`.
