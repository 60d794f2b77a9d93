# A failing step starved a slower one

**Found by:** A model acting as tester.

**How it showed:** One carrier was down, and each run's failure threw the other's answer away.

**Cause:** A failing run waited only for steps with `attempts` or failures.

**Fix:** A run that the cluster has called waits for all calls under way, until 90% of its timeout. It doesn't wait for a step that only sleeps. A run of one's own has no such bound, so it still fails at once.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
