# A cancel stopped a child with `cancellable=False`

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** A handler recalled a parcel through a marked child, and then refunded. A cancel ended the wait for the child, and the refund was lost.

**Cause:** The mark went only to the child's start. Its result was an ordinary wait.

**Fix:** That wait isn't cancelled, and holds the workflow's result. No record says whether a wait was stopped, so this goes by the mark alone, and never by the block.

**Cost:** A child that never ends holds its parent. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_marked_child_is_awaited_through_a_cancel`.
