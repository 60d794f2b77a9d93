# A late run neither suspended nor went on after a cancel

**Found by:** A model reading the code for another fix.

**How it showed:** One branch was refunding, and another's signal came after the cancel. Past half of its timeout, the run left the next refund to a later run, and then never ended.

**Cause:** A run suspends when all that is pending rests. An operation that only the cancel could end wasn't counted.

**Fix:** It is counted.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_late_run_suspends_beside_a_stopped_wait`.
