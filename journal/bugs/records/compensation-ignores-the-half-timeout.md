# Compensations ran past the function's timeout

**Found by:** A model testing workflows on real processes.

**How it showed:** After a cancel, 12 refunds of 0.4 s ran past a timeout of 2 s. Calls timed out, twins began, and refunds were sent more than once.

**Cause:** A late run went on whenever the history had a cancel, so that it could record steps as cancelled.

**Fix:** It goes on only with the steps that it will record as cancelled.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_late_run_leaves_further_compensations_to_the_next`.
