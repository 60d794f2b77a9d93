# Damaged manifest stops all backups

**Found by:** a model acting as a tester. This is its report.

docs/backups.md: "Each run verifies the folder's files and replaces damaged ones."

After one flipped bit in `manifest`, the next backup fails with "back up into another", and the folder can't be restored. A flipped bit in a piece is mended. The refusal is clear and deliberate, so this may be only the page's mistake.

Cause: `Folder::take_over` (src/server/backup/folder.cc) returns EBADMSG, and `Backup` refuses the folder.

Suggested fix: keep a second copy of the manifest, or name the exception on the page (and drop this case).

Elsewhere: nothing seen.

**Fix and test:** They are those of [damaged-manifest-stops-every-backup](damaged-manifest-stops-every-backup.md). The case of this name passes.
