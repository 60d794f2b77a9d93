# Lists of failed workflows were empty without a function

**Found by:** a model acting as a tester.

**How it showed:** `ended` had a failed and a cancelled workflow, while `failed`, `cancelled` and a search by label had none.

**Cause:** Those read only the index, which dispatchers write.

**Fix:** If no dispatcher is at work, they read the results among the notes. A search by label then misses a workflow whose input is trimmed.

**Test:** `Finding.EndedOnesAreFoundWithoutADispatcher` in tests/dispatcher/finding_test.cc.
