# An upgrade lost the undo of a running charge

**Found by:** A model acting as tester.

**How it showed:** 0.3.0 was stopped in a charge. The workflow then dropped it, sent a notice and failed, with no refund.

**Cause:** An old history stopped being in doubt with its first claim, of whichever step.

**Fix:** Each step that was reached before that claim [may have been called](../../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.
