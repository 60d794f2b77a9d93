# A cut-off engine whose beats were in step never gave way

**Found by:** the simulator's story of a half-cut engine, after an unrelated change had shifted its timing.

**How it showed:** The engine knew that it was cut off, and still kept its workflows for the whole minute.

**Cause:** It stepped down only if another had beaten since its own last beat. The other's beats always landed a millisecond before its own.

**Fix:** A beat since its last but one is enough.

**Test:** `HalfCutOff.ADispatcherStepsDownUntilItReachesAllShards`.
