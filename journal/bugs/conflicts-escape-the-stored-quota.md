# Conflicts escaped the stored quota

**Found by.** A model acting as a tester. No release had this.

**How it showed.** After a trim, a tenant's refused appends filled the disks, though it was over its quota.

**Cause.** [A conflict that asked the further tags](repeat-kept-by-a-further-tag-is-told-conflict.md) did so by writing its links.

**Fix.** Such links only ask, and are never written.

**Test.** `Releases.AloneLetARepeatThatAFurtherTagsHoldKeepsMeetItsCondition` checks that the held tag's log doesn't grow. The case of this name shows it too.
