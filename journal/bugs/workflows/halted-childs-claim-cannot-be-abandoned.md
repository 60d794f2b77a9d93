# The claim of a child's start couldn't be abandoned

**Found by:** A model acting as tester.

**How it showed:** The error advised `retry --abandon-claims`, which changed nothing.

**Cause:** The server ignored claims whose step didn't begin with `step/`.

**Fix:** It takes those of starts too.

**Test:** `Finding.AWorkflowHaltsAtAClosedClaimOrAChildsAmongMany`, and `tests/sdk/test_managing.py`.
