# A failed promotion left the log stopped

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** The asking landed and its answer was lost. `promote` said that it can't promote, and the old site stayed stopped.

**Cause:** A failed put counted as one with no effect.

**Fix:** The asking is repeated until the deadline. If it still fails, the command says that the old site may be stopped.

**Cost:** None.

**Test:** `Standby.AskingThatFailsSaysWhetherItMayHaveLanded`, and the case `failed-promote-leaves-the-log-stopped`.
