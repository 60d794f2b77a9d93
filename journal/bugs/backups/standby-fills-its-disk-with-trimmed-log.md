# A standby filled its disk with trimmed log

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A standby that had missed 150 MB of a log of 5 MB filled its disks of 100 MiB. `promote --force` then stopped the old site, and never ended.

**Cause:** A loop frees nothing of a point's trim until it has all the log of that point.

**Fix:** A standby that is behind copies anew if the trimmed log that it lacks outweighs the point, and is over 32 MiB. `promote --force` refuses while the standby is held up.

**Cost:** A disk can still fill before the backup has renewed its bases, which takes about 25 s.

**Test:** `Standby.CopiesAnewInPlaceOfFetchingMuchTrimmedLog`, and the case `standby-fills-its-disk-with-trimmed-log`.
