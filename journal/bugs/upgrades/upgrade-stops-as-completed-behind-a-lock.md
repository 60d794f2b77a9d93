# An upgrade stopped `as_completed` behind a lock

**Found by:** A model acting as tester.

**How it showed:** 15 of 20 workflows that 0.4.0 had begun no longer fitted their histories. No release had this.

**Cause:** Each run of 0.4.0 began the coroutines in another order, until one fitted. The new order was fixed.

**Fix:** The given order is a belief. If the history doesn't fit it, the run draws another.

**Test:** `Races` in `tests/sdk/test_workflow_drops.py`.
