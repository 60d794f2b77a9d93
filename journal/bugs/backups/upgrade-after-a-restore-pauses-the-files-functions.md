# An upgrade after a restore paused the file's functions

**Found by:** a model that tried to break the fix of [the pause after a restore](restore-ships-a-refunded-order.md).

**How it showed:** A backup of 0.4.0 was restored by this release, and resumed under 0.4.0, which is the documented way back. The next upgrade paused the file's functions.

**Cause:** The restore asked for a pause that only this release can record as ended.

**Fix:** Only the restore of a backup of cluster version 2 pauses the file's functions. For an older backup, the command says to take them out of the file.

**Cost:** A backup of version 1 keeps the old behaviour.

**Test:** `BackupOfTheFirstVersion.LeavesNothingThatTheFirstReleaseWouldNotKeepUp`.
