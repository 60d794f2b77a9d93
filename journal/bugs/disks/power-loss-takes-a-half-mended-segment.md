# A power loss took a half-mended segment

**Found by.** `metalog-sim --seed 120006239` at e70bb45a, the only failure of [a sweep](../../interrupted-moves.md#the-sweep).

**How it showed.** Three replicas of four lost segments' files, and the fourth had a damaged anchor. One of the three mended part of its segment and read that back for the fourth, which then gave up its copy.
After a power loss no replica could read some of those entries.

**Cause.** The first patch of a lost segment makes its `mending-` file. The file was synced, but the folder wasn't, so a power loss could take the file's name.

**Fix.** Each round of patches also syncs the folder. Appends don't wait for that. The seed passes with it, though any change of the disk's work also changes the run.

**Test.** `LogDamage.TheMendedPartOfALostFileOutlastsAPowerLoss`.
