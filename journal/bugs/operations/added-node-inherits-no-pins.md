# A node that had been added inherited no pins

**Found by:** A model acting as a tester.

**How it showed:** `member replace` of a pinned node by one that was a member already failed, and asked for another storage node.

**Cause:** Only the branch for a new member passed the pins on.

**Fix:** Both branches do.

**Test:** The case of this name, and `Replacing.PassesThePinsOnToANodeThatWasAddedBefore`.
