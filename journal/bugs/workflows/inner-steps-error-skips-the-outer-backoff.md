# An inner step's error skipped the outer step's backoff

**Found by:** A model acting as tester.

**How it showed:** There were 11 requests in 15 s under `backoff=(600, 3600)`.

**Cause:** The inner step's error ends the run, so the outer step never failed.

**Fix:** The inner step records the outer one's pause with its own failure. Giving it the backoff itself was rejected: an inner pause holds its process, and its cancel would wait for the pause.

**Test:** The case of this name, and `tests/sdk/test_workflow_pauses.py`.
