# One full disk made the others keep half as much again

**Found by:** a model acting as tester, on real processes.

**How it showed:** Another program filled one disk of three. The other two grew past `retention.size` until they were full too, and no shard took appends.

**Cause:** The leader divided each loop's bytes by the number of live replicas. One that stored nothing counted as a copy.

**Fix:** Any choice of loops gives a lower bound of the size. The leader now also computes it without the loops that lag, and takes the larger bound. Leaving them out always would stop all trims while every loop copies something, as in a drain.

**Test:** `SizedLog.KeepsItsSizeBesideALiveReplicaThatStoresNothing`.
