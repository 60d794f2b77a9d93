# An inner step's failure used up a sibling's attempt

**Found by:** A model acting as tester.

**How it showed:** It cut off a healthy charge with `attempts=1`, and the workflow failed with the customer charged.

**Cause:** An inner step's failure ended the run at once, since waiting for its own outer step would never end.

**Fix:** The run waits for all but the steps around it.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
