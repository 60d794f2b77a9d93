# A restore let everyone read the configuration's secrets

**Found by:** A model acting as a tester.

**How it showed:** Restoring another cluster's backup left a function's `Authorization` header in two files of mode 0644.

**Cause:** Both were written with the default mode.

**Fix:** The configuration keeps its owner and mode, and the copy of the old one has the mode 0600.

**Test:** `test_a_restore_of_another_clusters_backup_keeps_the_configuration_private` in `tests/operations/test_backup.py`.
