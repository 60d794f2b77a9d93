# A full cluster's backup was refused by disks of the same size, in one of four simulated restores

**Found by:** `FullCluster.IsRestoredOntoDisksOfTheSameSize`, once its restores drew other disk timings.

**Cause:** The restore gave up in the first turn in which its log called itself full. Bytes that are being written count twice until the next measurement.

**Fix:** It pauses while the log is full, and gives up only if that lasts.

**Test:** That story. It failed with 4 of 16 timings before, and with none of 40 since.
