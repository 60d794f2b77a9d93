# A restarted `apply` missed its operation

**Found by:** a model acting as a tester.

**How it showed:** An operation had counted, and its step failed in doubt. The forced restart failed with `id_reused`.

**Cause:** The search for the operation's ID began at the copy's first claim.

**Fix:** The copy's input has `keys_after`, where the SDKs begin that search for an inherited key.

**Test:** `Copies.HaveOneClosedClaimAndTheKeyOfEachStepInDoubt` in tests/dispatcher/history_copy_test.cc, and the case of this name in tests/cases.
