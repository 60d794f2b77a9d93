# A renamed step charged twice after a timeout

**Found by:** A model acting as tester.

**How it showed:** A charge had its effect and timed out. A deploy renamed it, and the bank booked it again.

**Cause:** A closed claim was taken for a call without effect.

**Fix:** [Every call has a claim, which binds the code](../../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.
