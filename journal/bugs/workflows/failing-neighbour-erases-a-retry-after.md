# A failing neighbour erased a RetryAfter

**Found by:** A model acting as tester.

**How it showed:** Of 40 steps that were told to wait an hour, 6 to 17 were called again at once.

**Cause:** The claim's end and the pause were two appends, and the neighbour's error ended the run between them.

**Fix:** They are one batch.

**Test:** The case of this name, and `tests/sdk/test_workflow_pauses.py`.
