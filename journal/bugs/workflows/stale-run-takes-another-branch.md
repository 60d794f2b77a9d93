# Two runs disagreed on a signal whose receiver was erased

**Found by:** A model testing workflows on real processes.

**How it showed:** One run got true from `context.signal`. The receiver was erased and trimmed. A frozen twin then got false, and refunded.

**Cause:** A signal looked for its tombstone only before it was sent. The read after the refusal brought the tombstone, and the refusal was recorded anyway.

**Fix:** A tombstone that a run reads stands for the first signal that it has queued for that receiver, as it would in a replay.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_it_agrees_on_a_signal_whose_receiver_was_erased`.
