# A dropped asyncio branch took a payment's signal

**Found by:** A model acting as tester.

**How it showed:** A branch gathered a plain step and a wait, and was cancelled during the step. It took a later payment, and the workflow ended as "never paid". A workflow that waited again at once failed in every run.

**Cause:** A task's cancel was put off whole while any task under it had a plain step, so the others were never told.

**Fix:** [The tasks under it are held](../../held-tasks.md) until the cancel is given. A held wait doesn't keep the workflow from waiting for its event again.

**Test:** The case of this name, and `Drops` in `tests/sdk/test_workflow_drops.py`.
