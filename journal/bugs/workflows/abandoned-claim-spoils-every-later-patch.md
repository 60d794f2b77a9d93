# An abandoned claim spoiled every later patch

**Found by:** A model acting as tester.

**How it showed:** After `--abandon-claims`, `patched` was false even far behind a wait. No release had this.

**Cause:** The check for a twin that has passed a patch took the claim of any unreached step for proof, however old.

**Fix:** Only claims past the outcomes given count, and no abandoned ones.

**Test:** The case of this name.
