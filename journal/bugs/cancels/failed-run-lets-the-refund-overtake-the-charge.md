# Another step's failure let the refund overtake a charge

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A slow charge ran beside a step that failed. The run ended, the workflow was cancelled, and the bank booked the refund and then the charge.

**Cause:** The handler answered 500 with the charge's request still out, so the dispatcher [ruled an overlap out](charge-lands-after-its-refund.md).

**Fix:** A run that fails with a step under way answers 502, after which the dispatcher reports an overlap.

**Cost:** Such failures show as HTTP 502. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_run_that_fails_with_a_step_under_way_says_so`.
