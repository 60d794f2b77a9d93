# Lambda's limit failed a short step

**Found by:** A model acting as tester.

**How it showed:** A run began a step with `attempts=1` just before Lambda killed it.

**Cause:** The handlers ignored the time that Lambda says is left.

**Fix:** A run goes by that if it is shorter than the timeout.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.
