# An idle worker never got its cancel

**Found by:** A model acting as tester.

**How it showed:** Another branch polled with plain steps until the worker had ended, which it never did.

**Cause:** Every plain step was taken for one that might free a lock for the cancelled task.

**Fix:** A task at a queue [gets its cancel at once](../held-tasks.md).

**Test:** The case of this name, and `Drops` in `tests/sdk/test_workflow_drops.py`.
