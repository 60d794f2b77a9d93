# After an outage, a refund overtook its charge

**Found by:** A model acting as tester.

**How it showed:** After nine failed runs, a process died with a charge on its way. The next call was refused, and the refund went at once.

**Cause:** The eighth claim serves all later runs, so its timer had long expired.

**Fix:** Behind that claim, [the undo awaits a timer of its own](../../claims-bind-the-code.md).

**Test:** The case of this name, and `tests/sdk/test_workflow_claims.py`.
