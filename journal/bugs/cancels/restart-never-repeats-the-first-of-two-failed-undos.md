# A restart never repeated the first of two failed undos

**Found by:** A model acting as tester.

**How it showed:** The copy repeated the last undo, and replayed the other's failure. After that no restart could make it.

**Cause:** The restart began at the result's step, which each failed undo overwrites.

**Fix:** Unless a step is named, it begins no later than the first undo that has failed.

**Test:** The case of this name, and `Copies.EndBeforeTheFirstOfTwoFailedUndos`.
