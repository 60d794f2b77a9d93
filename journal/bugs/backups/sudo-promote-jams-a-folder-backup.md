# `sudo metalog promote` jammed a backup in a folder

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** The nodes couldn't read the handover's step, so the promotion and then the backup stopped.

**Cause:** Root owned what it wrote.

**Fix:** What root writes goes to the owner of the backup's folder.

**Cost:** None.

**Test:** `FolderBucket.GivesWhatRootWritesToItsOwner`, and the case `sudo-promote-jams-a-folder-backup`.
