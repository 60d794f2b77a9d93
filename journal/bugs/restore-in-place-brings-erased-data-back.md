# Open: restore in place brings erased data back

**Found by:** a model acting as a tester. This is its report.

docs/lifetime.md: erasing "can't be undone". docs/backups.md says to erase such tags again, but nothing names them. A person's address could be read again after a restore on the same disks.
Suggested fix: where the old folders can be read, repeat their later erasures, or list those tags.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
