# A killed put kept erased data in the folder

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A draft kept a tag's bytes after the sweep had ended.

**Cause:** Only a sweep removed drafts, and only old ones.

**Fix:** Each upkeep removes the old drafts. Deletions are synced too, and so is the folder of a key that a put finds taken, since an earlier attempt's sync may have failed. No test cuts the power under those.

**Cost:** A sync for each deletion.

**Test:** `FolderBucket.RemovesOnlyOldDrafts` and `Continuous.RemovesAbandonedDraftsInEachUpkeep`, and the case `killed-put-keeps-erased-data-in-the-folder`.
