# unstarted-restore-strands-an-erasure

**Found by:** a model that tried to break the refusal of restores that could undo an older restore's erasures.

**How it showed:** An older backup was restored and a tag erased. That backup was restored again but not started, and `replaced-N` was deleted. A newer backup was then accepted, and the data was back.

**Cause:** A restore that was never started has its erasures only in its `carried` file, and the refusal looked only at the lists.

**Fix:** It looks at both.

**Test:** `LaterErasures.AreStrandedIfTheyFollowTheRestoreOfAnOlderBackup`.
