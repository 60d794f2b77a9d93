# A step whose inner step was in doubt got no undo

**Found by:** A model acting as tester.

**How it showed:** An inner charge lost both of its answers. The workflow failed with no refund.

**Cause:** The outer step's failure was recorded as certain.

**Fix:** A step with an undo is [in doubt](../../claims-bind-the-code.md) if any inner step may have had its effect.

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.
