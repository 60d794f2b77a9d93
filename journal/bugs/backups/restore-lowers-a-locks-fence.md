# A restore lowered a lock's fence

**Found by.** A model acting as a tester.

**How it showed.** A frozen holder had 43, and after a restore the next one got 3.

**Cause.** A fence is a sequence number, and a restore gives those out again.

**Fix.** A backup knows nothing of later fences, and may be restored twice, so only a clock or the operator can supply a higher number. So fences get [an offset from the leader's clock](../../object-terms.md). It was first kept in a tag, until [that shard's failure stopped all locks](one-dead-shard-stops-all-locks-after-a-restore.md).

These were dropped on paper:
- The restore itself records the time. Each host restores by itself, and all must write the same entries.
- Each grant reads the clock. Two engines' clocks would then decide the order once a lock has been deleted.

**Test.** `tests/objects/test_restores.py`.
