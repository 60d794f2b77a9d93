# A repeated backup copied every marker again

**Found by.** a model testing the fix of [backup-outgrows-the-disks-it-came-from](backup-outgrows-the-disks-it-came-from.md), which caused it.

**How it showed.** With 300,000 trimmed tags and a small trim between two backups, the second copied 7.0 MiB for one new record.

**Cause.** Each newer base replaced all of the shard's markers.

**Fix.** The folder keeps its markers, and asks only for those above its old base. An index takes several markers of one tag, so a restore needs no change. The replica says how many it left out, and once the
folder has an eighth more than the replica, or 100 pieces of them, all are copied anew. They are also if the replica has carried fewer held records forward than the earlier one had.

**Cost.** Measured: the case copies 0.1 MiB. Reasoned: the replica still walks its whole index, and the backup's rate is still charged for each page. A folder may have an eighth more markers than it needs. Two messages between nodes gain fields.

**Tried in vain.** Nothing was built, but a threshold on the freed bytes was rejected: the folder would keep as much trimmed log as it has markers, and a restore might again not fit.

**Test.** `RepeatedBackup.CopiesOnlyTheNewMarkers` in tests/backup/load_test.cc, and the case. `PilesUpNoOutdatedMarkers` guards the fix's own risk.
