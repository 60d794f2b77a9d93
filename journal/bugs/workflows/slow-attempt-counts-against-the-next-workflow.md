# A slow failed attempt counted against the next workflow of its ID

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** Ada's hung charge failed at last. Bob's shipment, with the same ID, then failed for good without a call of the bank.

**Cause:** An attempt's record has no condition, and the read that would notice the forgetting came after it.

**Fix:** The append is [dated from the run's last read](frozen-run-starts-a-forgotten-child-again.md).

**Cost:** [The same](frozen-run-starts-a-forgotten-child-again.md).

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_its_failed_attempt_doesnt_count_against_the_next_workflow`.
