# A stale spare manifest restored an older backup

**Found by:** a model that tried to break the fix of [the damaged manifest](damaged-manifest-stops-every-backup.md).

**How it showed:** After a rollback, 0.4.0 added to the folder. Its manifest was then damaged, and the restore succeeded with the backup before.

**Cause:** 0.4.0 doesn't renew the spare. The fix's author saw that, and wrongly accepted it.

**Fix:** The spare is written only from cluster version 2 on.

**Cost:** A backup of version 1 has one manifest.

**Test:** `BackupOfTheFirstVersion.LeavesNothingThatTheFirstReleaseWouldNotKeepUp`.
