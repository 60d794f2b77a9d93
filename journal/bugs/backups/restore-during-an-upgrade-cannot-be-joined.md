# A restore that another release had begun was refused with wrong advice

**Found by:** a model acting as a tester.

**How it showed:** One host began a restore with 0.4.0, and another ran `--join` with the next release. It was told to use the same backup and configuration, which it had.

**Cause:** The releases compute different states from one backup, since the newer places shards by size and skips epochs. So the refusal is right, but its message didn't name this cause.

**Fix:** The message and the manual name the release. Joining would need the old release's way of restoring, with [the wrong answers](../../../docs/protocol/backup.md#restoring) that the skipped epochs prevent.

**Test:** The case of this name, and the refusal of a mistyped ID in `tests/operations/test_backup.py`.
