# A handler that was sending a signal lost its refund

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A handler signalled the customer, and then refunded. Another branch failed in between, and the refund was never called. The tester also saw TypeScript drop a handler's second operation, a `start`, which couldn't be marked.

**Cause:** The result waited only for a pending step.

**Fix:** A handler's signal [holds the result too](caught-error-ends-anothers-refund.md). `start` and `child` take `cancellable`.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_branchs_error_ends_no_others_compensation` and `test_a_mark_overrules_the_block`.
