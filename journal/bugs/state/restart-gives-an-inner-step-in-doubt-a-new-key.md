# A restart gave an inner step in doubt a new key

**Found by:** a model acting as a tester.

**How it showed:** The bank's answers to an inner step were lost. After a forced restart it had two charges.

**Cause:** Inner steps had no claims, so the copy knew of no key to keep.

**Fix:** [A restart copies a prefix](../../restarts-copy-a-prefix.md). Inner steps have claims now, and a history without those is refused.

**Test:** `Copies.HaveOneClosedClaimAndTheKeyOfEachStepInDoubt` in tests/dispatcher/history_copy_test.cc, and the case of this name in tests/cases.
