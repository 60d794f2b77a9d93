# One bad bit in the manifest cost the whole backup

**Found by:** a model that followed up earlier reports' leads. Another found it too, as `damaged-manifest-stops-all-backups`.

**How it showed:** The folder could be neither restored nor backed up into.

**Cause:** The manifest had one copy, and the pieces mean nothing without it.

**Fix:** A finished backup writes a spare copy just before the manifest, by the same ticket. Backups and restores read the spare only if the manifest is damaged, and a restore says that it did. This needs [cluster version 2](stale-spare-manifest-restores-an-older-backup.md).

**Cost:** One more small file, and three syncs for each backup.

**Test:** `Backups.DamageToOneCopyOfTheManifestCostsNothingAndIsMended`. The story that damages each file now damages both copies.
