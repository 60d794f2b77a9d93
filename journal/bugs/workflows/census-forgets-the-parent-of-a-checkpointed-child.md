# A census forgot the parent of a child that had made a checkpoint

**Found by:** a model that tried to break the fix of forged parents.

**How it showed:** After a census, such a child was erased, and its parent waited for ever. No release had this.

**Cause:** The child's own check added it without a parent, and with its checkpoint's number as its start. The parent's check then brought the real
start, which is lower. The partition took that for an earlier workflow of the same ID, and ignored it.

**Fix:** Only a row whose start is a note from after the census began outranks the census. The census adds no row with so late a number.

**Cost:** None.

**Test:** `Forgeries.ACensusFindsTheRealParentOfAChildThatHasMadeACheckpoint` in tests/dispatcher/forgeries_test.cc.
