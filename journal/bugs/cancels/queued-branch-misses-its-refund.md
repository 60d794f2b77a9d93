# A branch behind a semaphore missed its refund, or waited for ever

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Three charged parcels took turns at a semaphore to wait for their scans. After a cancel, one was refunded.

**Cause:** A [queued branch](queued-branches-charge-after-the-cancel.md) got the cancel only at a step. And one that had learned of it from `context.cancelled`
had its refund cancelled.

**Fix:** It gets the cancel at a wait too, under a patch of the SDK's own. Asking `context.cancelled` counts as handling it.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_branches_that_await_a_semaphore_or_a_race_compensate_too`.
