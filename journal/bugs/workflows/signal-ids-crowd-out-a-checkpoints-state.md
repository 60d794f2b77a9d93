# The IDs of signals left a checkpoint no room for its state

**Found by:** A model testing workflows on real processes.

**How it showed:** An account with a state of 900,000 bytes made three checkpoints. The fourth failed with `too_large` at every run.

**Cause:** The digests of up to 10,000 signals, and the backlog, shared one record with the state.

**Fix:** A checkpoint that doesn't fit is split: the digests and the backlog go into a record of their own, in the same batch.

**Cost:** A split checkpoint has format 4, so earlier SDKs leave that workflow to newer ones. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_the_ids_of_signals_leave_a_checkpoint_room_for_its_state`, in all three SDKs.
