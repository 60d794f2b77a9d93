# A patch was recorded after old code had passed it

**Found by:** A model testing workflows on real processes.

**How it showed:** A run of new code was slow, and old code got the next call. The history ended up with the old step, the patch and the new step, and neither
code could go on.

**Cause:** When the condition of its append failed, the run sent the patch and the step again without one, though it had just read that the point was passed.

**Fix:** In a round with a patch, a run checks its code after each conflict, and keeps the condition. After a mismatch it [replays without the
patch](../dispatcher/rolling-deploy-of-a-patch.md). After eight conflicts in a row it goes without the condition, so that steady signals can't starve it.

**Cost:** Up to eight more round trips for an append that races with signals. A history that already has both paths stays halted. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_of_two_paths_that_run_at_once_only_one_is_recorded`.
