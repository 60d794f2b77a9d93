# A conflict wrote erased data to the disks

**Found by.** A model acting as a tester. No release had this.

**How it showed.** A refused repeat of an erased and trimmed record stored its data on a further tag's shard, and a second erasure left it there.

**Cause.** [A conflict that asked the further tags](../records/repeat-kept-by-a-further-tag-is-told-conflict.md) did so by writing its links.

**Fix.** [The change that caused it](../records/repeat-kept-by-a-further-tag-is-told-conflict.md) was taken back, so a conflict sends no links.

**Test.** `Releases.LeaveAConflictWithNoNeedOfItsFurtherTagsShard`, and the case of this name.
