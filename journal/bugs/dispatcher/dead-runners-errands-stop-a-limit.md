# A dead runner's errands stopped a limit

**Found by:** A model acting as a tester of [errands](../../errands.md), which had caused it.

**How it showed:** A limit's only place went with an order to an engine that had just died. No step ran until the call's timeout.

**Cause:** A lost errand with places was closed only once its run had ended.

**Fix:** The sender reads the history each second, and gives the call up if it has no open claim.

**Test:** `CutOffFromAFunction.PlacesThatWentToADeadRunnerAreSoonFree`, and the case of this name.
