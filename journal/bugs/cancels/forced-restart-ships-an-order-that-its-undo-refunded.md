# A forced restart shipped an order that its undo had refunded

**Found by:** A model acting as tester.

**How it showed:** The undo refunded in an inner step and then raised a `TerminalError`. The copy kept the charge, and shipped.

**Cause:** The restart judged an undo by its own record alone.

**Fix:** An undo may have had its effect if any step inside it may have. No step inside an undo keeps its key, since the copy's undo takes back another charge.

**Test:** The case of this name, and `Copies.NeverHaveAStepThatAnUndosInnerStepMayHaveTakenBack`.
