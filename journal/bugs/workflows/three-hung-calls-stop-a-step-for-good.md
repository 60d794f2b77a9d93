# Three hung calls stopped a step for good

**Found by:** A model acting as tester.

**How it showed:** The bank was back, and the process still refused to call it.

**Cause:** The bound on hung threads had no end.

**Fix:** A fourth call is made after eight timeouts, and each further pause is four times as long. A week's outage takes eight threads with the default timeout.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
