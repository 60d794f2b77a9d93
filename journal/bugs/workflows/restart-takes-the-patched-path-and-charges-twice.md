# A restart took the patched path, and charged twice

**Found by:** a model acting as a tester.

**How it showed:** A charge failed in doubt, and a deploy replaced it under `patched`. The forced restart charged on the new path too.

**Cause:** The copy had nothing that showed that the workflow had passed that point.

**Fix:** [A restart copies a prefix](../../restarts-copy-a-prefix.md). A step in doubt keeps one closed claim, which binds the code.

**Test:** `Copies.HaveOneClosedClaimAndTheKeyOfEachStepInDoubt` in tests/dispatcher/history_copy_test.cc, and the case of this name in tests/cases.
