# Steady signals kept a checkpoint out

**Found by:** A model testing workflows on real processes.

**How it showed:** The manual's account, at 3,000 deposits a second, made 0 to 5 of its 59 checkpoints while they came, and stood still for up to 20 s.

**Cause:** A checkpoint needed the condition that no record had come since the last read, and was tried in a loop with no way out.

**Fix:** After four conflicts it goes without the condition, and says which record it covers. Later signals and a later cancel belong to the next round.

The condition had two more jobs. It kept out a frozen twin's checkpoint, which would roll the state back once a trim has freed its ID. The
[date](frozen-run-starts-a-forgotten-child-again.md) does that now. And it kept a checkpoint from following a forced end, so the batch begins with a note, which
an ended or erased workflow refuses.

**Cost:** Such a checkpoint has format 4, so earlier SDKs leave that round to newer ones. Measured once, in the same case: all 59 checkpoints came in time.

**Tried in vain:** On paper: writing the state first, and retrying only a small record. It would still starve once signals come faster than a round trip.

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_steady_signals_dont_keep_a_checkpoint_out`.
`test_a_late_checkpoint_rolls_nothing_back_and_revives_nothing` checks the other two jobs.
