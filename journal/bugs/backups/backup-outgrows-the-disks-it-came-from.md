# A repeated backup didn't fit on the disks that it came from

**Found by.** a model testing the operator's tools.

**How it showed.** Trims kept a log at 80 MiB, on disks of 132 MiB. After five backups into one folder, that had 144 MiB, and a restore onto the same disks, emptied, failed for want of room.

**Cause.** To spare copying the markers again, a folder kept its old base until more than half of the entries were trimmed. A restore writes all from the base on. The folder also dropped only whole pieces, of up to 256 MiB for each shard.

**Fix.** A backup takes new markers whenever its source has freed the folder's base. A threshold would have been a guess, since it can count only entries and the trimmed ones may be the large ones. A piece now ends at an eighth of its shard, or 1 MiB if that is more.

**Cost.** Reasoned: each backup after a trim copies the shard's markers again, and its held file if that was rewritten or its replica restarted. A folder has more files. Measured: the case's folder has 84 MiB.

**Test.** `BackupSize.ARepeatedOneKeepsNothingThatTheReplicasHaveFreed`.
