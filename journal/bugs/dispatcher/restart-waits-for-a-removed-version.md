# A restart's copy waited for a removed version

**Found by:** A model that wrote none of the product, with the case `restart-waits-for-a-removed-version`.

**How it showed:** A failed workflow doesn't keep its version from being removed. Its copy then stayed `running`, with no error, and was never called.

**Cause:** A copy kept its original's version, registered or not.

**Fix:** The copy [takes the current version if that fits](restart-cannot-take-the-mended-version.md). If it doesn't, and its own is gone, the copy is `retrying` with an error that says so. It goes on once its version is back, it is moved, or a later version fits.

**Cost:** The restart itself isn't refused in that case, since only a copy that is in the log can be checked.

**Test:** `Versioned.ACopyThatNoVersionFitsSaysSoUntilOneDoes`.
