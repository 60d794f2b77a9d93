# A branch's error ended another branch's refund

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Two branches each refunded in a handler, and passed their error on. With no cancel, the workflow failed with one refund of two.

**Cause:** The result waited for compensations only after a cancel.

**Fix:** An error that would be the result waits for them too. A `TaskGroup` cancels its other tasks by itself, so it hears of the failure only once no compensation is pending. Meanwhile no wait ends
and ordinary steps are deferred, or the tasks that it is about to cancel would go on to charge. A patch of the SDK's own, `$compensate in failed groups`, keeps older histories as they were.

TypeScript's nearest equal, `Promise.all` and an abort, still drops what it is told to. So random workflows that compensate beside a real `TaskGroup` now stay in Python.

**Cost:** A compensation that always fails keeps the workflow from failing. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_branchs_error_ends_no_others_compensation` and `test_a_failed_group_does_nothing_but_compensate`.
