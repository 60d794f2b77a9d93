# `apply` inside an undo counted twice

**Found by:** A model acting as tester.

**How it showed:** Its process died before the record, and a trim passed. The stock was then put back again.

**Cause:** An inner step had no claim, so nothing told `apply` since when its ID might have been used.

**Fix:** [Every call has a claim, which binds the code](../../claims-bind-the-code.md). If 0.4.0 began the outer step, `apply` goes by that one's first claim.

**Test:** The case of this name.
