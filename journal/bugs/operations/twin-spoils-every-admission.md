# One twin spoiled every admission of a limited step

**Found by:** the dispatcher's random test of limits, at seed 94.

**How it showed:** After a takeover, one workflow was admitted once a second for half a minute, and never made its step.

**Cause:** A twin had suspended during a call. The call's answer came before its own suspension's note, so the next permit named the twin's. That run had no place, suspended, and so began the same again.

**Fix:** After such an answer, the dispatcher reads the notes before it admits the workflow again.

**Test:** `Limited.ATwinsSuspensionSpoilsOnlyOneAdmission`.
