# A restart ran the old version's bug again

**Found by:** A model that wrote none of the product, with the case `restart-cannot-take-the-mended-version`.

**How it showed:** A workflow had failed in version 41, and 42 mended the code. Its copy ran 41, and had failed again before it could be moved.

**Cause:** A copy kept its original's version.

**Fix:** Before a copy's first call, the dispatcher checks it against the version that a new workflow would get, and gives it that if it fits. See [the design](../../versions.md#when-a-workflow-takes-another-version).

**Cost:** One check for each copy. If the new version gives no verdict, the copy waits for five tries, and then keeps its version.

**Test:** `Versioned.ACopyTakesTheNewVersionOnlyIfACheckVouchesForAllOfIt`, and `test_a_restarts_copy_takes_the_current_version_if_that_fits` in `tests/sdk/test_versions.py`.
