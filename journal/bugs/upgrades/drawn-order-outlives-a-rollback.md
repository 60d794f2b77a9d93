# A drawn order outlived a rollback

**Found by:** A model acting as tester.

**How it showed:** A deploy reversed the jobs of `as_completed`. Runs drew orders until one fitted, and the old code then fitted no more. No release had this.

**Cause:** Any mismatch made a run draw an order.

**Fix:** Only a history that an earlier release began does.

**Test:** The case of this name, and `Races` in `tests/sdk/test_workflow_drops.py`.
