# A step that passed another workflow's cancel on made the refund be skipped

**Found by:** A model testing workflows on real processes.

**How it showed:** A shipment awaited a booking's result in a step, and both were cancelled. The shipment caught `Cancelled`, and its refund was recorded as
cancelled without a call.

**Cause:** The step's `Cancelled` was recorded as an ordinary error. So the workflow had caught it, but the run didn't count it as told, and gave the real
cancel to the refund.

**Fix:** If the history has a cancel that may stop the step, the step is recorded as stopped, and gets the cancel with the rest. Otherwise the error becomes
`ChildCancelled`.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_step_that_passes_a_cancel_on_is_cancelled_with_the_rest`.
