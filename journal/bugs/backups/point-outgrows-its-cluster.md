# A restore refused a continuous backup's point on hosts with the same `storage.capacity`

**Found by:** The recorder's seed 91032. With a capacity of 32 MiB that a benchmark kept full, six of nine points were refused, and the newest was one of them.

**Cause:** A point has all the log since its bases, which are renewed some time after a trim. So it is larger than the cluster was, and the restore allowed only a sixteenth more.

**Fix:** Only the log above the point's trim counts against the capacity. The rest needs room on the disk, and the node frees it once it runs.

**Left:** The disk itself must have that room. A restore can't skip the trimmed log, since the markers and held records of that part are made from it.

**Test:** `RestoredLog.MayPassItsCapacityByWhatItsPointHasTrimmed`, which failed without the fix.
