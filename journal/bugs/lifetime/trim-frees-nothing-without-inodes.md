# A trim freed nothing without inodes

**Found by:** a model acting as a tester.

**How it showed:** Another program took the last inodes of the storage nodes' disks. A trim was accepted, but appends went on failing with `disk_full`.

**Cause:** Segments are freed only after a checkpoint, which makes a file. The ballast gave back only bytes.

**Fix:** The ballast also has 16 empty files, which a trim on a full disk removes.

**Test:** `RefusingDisk.ThatHasNoInodeLeftIsFreedByATrim`.
