# A short slowdown threw a restore away

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** Three seconds of 503 ended a restore that had read nine tenths.

**Cause:** The download gave up at the first failure.

**Fix:** It repeats a read that got no answer, 429 or 5xx for five minutes, and halves the reads that it has under way, which a slow link needs.

**Cost:** A restore from a store that goes down takes five minutes to fail.

**Test:** `Continuous.DownloadOutwaitsABusyStore`, and the case `short-slowdown-throws-a-restore-away`.
