# A continuous backup hid the single one in its folder

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** The single backup's pieces kept erased data, while `status` counted no erasure to sweep.

**Cause:** Only `backup --follow` looked for a single backup.

**Fix:** Every copier does, and refuses.

**Cost:** A folder that has both holds the backup up until the single one is moved out.

**Test:** `Continuous.LeavesASingleBackupsFolderAlone`, and the case `continuous-backup-hides-the-single-one-in-its-folder`.
