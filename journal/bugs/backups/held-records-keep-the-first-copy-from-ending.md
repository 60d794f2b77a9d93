# Held records kept the first copy from ending

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** With 100 MB held and a retention of 4 s, there was no point after 70 s, and `status` named a lag as if there were one.

**Cause:** The base came at 6 MiB a second, and the replicas freed the log above it meanwhile. The stream took its jump over the gap for progress.

**Fix:** No pace. The replica that gave the base keeps the log, in up to half of its free room, and the stream asks that one. A stream that waits for the bucket reminds it. A gap or a first base voids all earlier goals of the lag.

**Cost:** Trimmed log stays longer while a copier is behind.

**Test:** `ContinuousWithSlowBases.*` and `ContinuousBehindTrims.GetsItsLogKeptWhileThereIsRoom`, and the case `held-records-keep-the-first-copy-from-ending`.
