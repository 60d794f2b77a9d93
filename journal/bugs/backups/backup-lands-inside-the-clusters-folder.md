# A backup landed inside the cluster's folder

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** `up --set backup.url=~/backups` made `.metalog/~/backups`, which was lost with the cluster.

**Cause:** The flag's text went into the file, whose paths count from its folder.

**Fix:** A flag's path counts from the working folder. No path may begin with `~` or `$`. `up` and a local cluster's `status` print the place.

**Cost:** A file with such a path must be edited.

**Test:** `Config.FlagsBackupFolderCountsFromTheWorkingFolder` and `Config.PathThatOnlyAShellExpandsIsRefusedWithWhatItHasMeant`, and the case `backup-lands-inside-the-clusters-folder`.
