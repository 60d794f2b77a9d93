# A dropped step with an undo turned a patch off

**Found by:** A model acting as tester.

**How it showed:** A workflow that should have failed under a patch charged and completed. No release had this.

**Cause:** The undos begin a dropped step again, so its old claim seemed to have passed the patch.

**Fix:** A step keeps its first turn, and only claims past the outcomes given count.

**Test:** The case of this name.
