# An upgrade stopped a loop over finished tasks

**Found by:** A model acting as tester.

**How it showed:** About 8 of 20 workflows that 0.4.0 had left inside `for task in done` no longer fitted their histories. No release had this.

**Cause:** Each run of 0.4.0 had another order in that set, until one fitted. The new order was fixed, and only `as_completed`'s coroutines could depart from it.

**Fix:** The same belief now decides the hashes of tasks and futures. If an earlier release's history doesn't fit, the run draws them.

**Test:** The case of this name, and `Races` in `tests/sdk/test_workflow_drops.py`.
