# Conflicts escaped the stored quota

**Found by.** A model acting as a tester. No release had this.

**How it showed.** After a trim, a tenant's refused appends filled the disks, though it was over its quota.

**Cause.** [A conflict that asked the further tags](../records/repeat-kept-by-a-further-tag-is-told-conflict.md) did so by writing its links.

**Fix.** [The change that caused it](../records/repeat-kept-by-a-further-tag-is-told-conflict.md) was taken back, so a conflict sends no links.

**Test.** `Releases.LeaveAConflictWithNoNeedOfItsFurtherTagsShard`, and the case of this name.
