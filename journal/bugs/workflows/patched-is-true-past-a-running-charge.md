# `patched` was true past a running charge

**Found by:** A model acting as tester.

**How it showed:** A deploy lowered a price, and killed a run that had charged 100. The refund was 60.

**Cause:** `patched` ignored claims.

**Fix:** [A claim lists its run's patches](../../claims-bind-the-code.md), and makes any other false.

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.
