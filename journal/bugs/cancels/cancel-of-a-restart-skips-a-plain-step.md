# A cancel of a restart's copy skipped a plain step

**Found by:** A model acting as tester.

**How it showed:** A transfer's debit stayed, and its credit was never made.

**Cause:** A workflow counted as before its first step if it had no claim, and a copy has none for its successes.

**Fix:** A copy that has inherited any step's key is past its first step.

**Test:** The case of this name, and `tests/sdk/test_workflow_restarts.py`.
