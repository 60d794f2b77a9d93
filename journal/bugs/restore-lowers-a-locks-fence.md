# A restore lowered a lock's fence

**Found by.** A model acting as a tester.

**How it showed.** A frozen holder had 43, and after a restore the next one got 3.

**Cause.** A fence is a sequence number, and a restore gives those out again.

**Fix.** A backup knows nothing of later fences, and may be restored twice, so only a clock or the operator can supply a higher number. The first engine that grants a lock after a restore stores an offset from its clock in the log, and all add that. Within one history, no clock decides the order. An engine of 0.4.0 would grant without the offset, so only restores at cluster version 2 get one.

These were dropped on paper:
- The restore itself records the time. Each host restores by itself, and all must write the same entries.
- Each grant reads the clock. Two engines' clocks would then decide the order once a lock has been deleted.

**Limits.** The clock must not be behind the previous restore, and the lost log must have averaged under two million records a second since then. Copies of the folders that are put back leave no sign of a restore. The metalog forgets a restore after 2,048 further starts of all the sequencers.

**Cost.** A round with an `acquire` asks its own engine for the last restore, which touches no other host. In a restored cluster, an engine that hasn't granted a lock since its start can grant none while the offset's shard is down.

**Test.** `tests/objects/test_restores.py`.
