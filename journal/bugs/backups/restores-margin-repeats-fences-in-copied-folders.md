# restores-margin-repeats-fences-in-copied-folders

**Found by:** a test of fences, when it was stalled at random.

**How it showed:** A cluster was restored twice within seconds, its folders were copied and started, and the copy was put back. Four fences were given twice, with right clocks.

**Cause:** A restore adds two seconds' worth to the fences that a storage folder shows. Just after a restart, that put them ahead of the clock, which is all that a copy has to raise them.

**Fix:** The restore waits until the clock has passed its fence, if that takes at most 5 s. Fences that are further ahead fall under [the limit](../../../docs/limits.md#restores).

**Test:** `test_fences_rise_through_any_engine_though_a_backup_or_copied_folders_come_back` checks each fence against the clock.
