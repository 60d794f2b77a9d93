# An upgrade forgot a charge in doubt

**Found by:** A model acting as tester.

**How it showed:** 0.3.0 was stopped in a charge, whose next call was refused. Nothing was refunded.

**Cause:** 0.3.0 wrote no claims, so the refusal looked like the only call.

**Fix:** In an old history, each step that was reached before the first claim [may have been called](../../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.
