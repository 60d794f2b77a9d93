# An unmounted share passed for a backup

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A new copy began under the mount point, and `status --check` passed.

**Cause:** Every put made the backup's folder.

**Fix:** Only a cluster that has never claimed makes it, and `backup --follow` at its start. A folder that has gone fails reads too, so its objects don't count as lost.

**Cost:** A `mkdir` when the backup moves to a new folder.

**Test:** `FolderBucket.ThatHasGoneIsNeitherMadeAgainNorTakenForEmpty` and `ContinuousInTheCluster.MakesItsPlaceOnlyUntilItHasClaimedOne`, and the case `unmounted-share-passes-for-a-backup`.
