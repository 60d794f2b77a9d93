# A restart went on past a refunded charge

**Found by:** a model acting as a tester.

**How it showed:** One undo failed for good, and the charge was refunded. After a fix of the code, a plain restart delivered the parcel unpaid.

**Cause:** The restart chose the failed undo, and a copy from an undo kept the undone steps.

**Fix:** [A restart copies a prefix](../../restarts-copy-a-prefix.md). The cut is never later than the first undone step.

**Test:** `Copies.NeverHaveARefundedChargeThoughAnotherUndoHasFailed` in tests/dispatcher/history_copy_test.cc.
