# A workflow that caught one branch's error lost another's refund

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Two branches refunded in their handlers. The workflow caught the first one's error and returned "refused", or a checkpoint. The second refund, which the bank had failed once, was dropped.

**Cause:** Without a cancel, only a result that was an error waited for compensations.

**Fix:** Every result waits for them. A signal that a handler is sending counts too, since a refund may follow it.

**Cost:** A compensation that always fails keeps the workflow from ending. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_refund_that_waits_at_a_limiter_is_made` and `test_a_branchs_error_ends_no_others_compensation`.
