# A branch's error ended another branch's refund

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Two branches each refunded in a handler, and passed their error on. With no cancel, the workflow failed with one refund of two.

**Cause:** The result waited for compensations only after a cancel.

**Fix:** An error that would be the result waits for them too. A `TaskGroup` still drops its tasks' steps in that case: its cancelling is then an ordinary drop,
and changing that would take another patch of the SDK's own.

**Cost:** A compensation that always fails keeps the workflow from failing. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_branchs_error_ends_no_others_compensation`.
