# An unreadable object passed for a sound backup

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** With old objects in Glacier, `status --check` passed 37 to 39 times of 40, and no restore worked.

**Cause:** A failed spot check drew another object, whose success cleared the problem.

**Fix:** The check is repeated on the same object, until that is read or no longer needed.

**Cost:** That stream's objects don't expire meanwhile.

**Test:** `Continuous.UnreadableObjectStaysAProblemUntilItIsRead`, and the case `unreadable-object-passes-for-a-sound-backup`.
