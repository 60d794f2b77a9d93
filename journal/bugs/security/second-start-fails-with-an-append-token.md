# A repeated `start` failed if the token could only append

**Found by:** A model that followed the manual as a user.

**How it showed:** A webhook that was delivered twice got true, and then `forbidden`.

**Cause:** After finding that the workflow had begun, `start` read its history, to hand it over if it ran itself.

**Fix:** Without the right to read, it hands nothing over and returns false.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/cases/workflow_starts.json`.
