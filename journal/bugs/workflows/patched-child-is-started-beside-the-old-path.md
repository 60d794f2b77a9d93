# A patched child was started beside the old path

**Found by:** A model acting as tester.

**How it showed:** New code started a child that charges, and died. Old code then charged too.

**Cause:** A plain start had no claim.

**Fix:** [Every call has a claim, which binds the code](../../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.
