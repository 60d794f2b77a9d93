# A left-out host undoes a second restore from the same backup (open)

**Found by:** A model testing the operator's tools.

**Promise:** If only some hosts were restored, "no sequencer leads, and `status` says why. Restore the rest" ([Backups](../../docs/backups.md#after-a-restore)).

**How it shows:** A cluster is restored, and then a mistaken trim takes the records again. All nodes are stopped, and two hosts of three are restored from the same backup, with the same file.
After the start, `status --check` passes and no node halts, but the log has the later appends and the trim. It does so in every run, and on a4a6fed too.
Restoring the third host then doesn't help, since the other two have taken that history over. And the next backup into the folder succeeds, and drops the only copy of the trimmed records (both run).

**Cause:** `restored_state` derives its incarnation only from the backup and the configuration, so both restores write the same metalog. The left-out sequencer's metalog continues that one.
So the restored nodes pass for old disks of the running history, and the sequencers elect the one with the newest metalog.

**Fix:** None yet. A restored sequencer could remember that it hasn't voted since, and refuse a metalog that has gone on past the restore. A storage node that is restored late must still join.
An operator can avoid it by restoring every host before starting any, and by reading a lost record before the next backup.

**Test:** The case of this name.
