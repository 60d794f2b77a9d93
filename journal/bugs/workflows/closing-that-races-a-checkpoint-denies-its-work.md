# `close_signals` said that nothing was done, though it had closed them

**Found by:** A model that wrote none of the product, on the real programs, shortly before release 0.7.0. It showed once, in the recorder's run with seed 96004.

**How it showed:** The call failed with `conflict` and "nothing was done", and the signals were closed.

**Cause:** Its first attempt closed them, and its answer was lost. The workflow made a checkpoint, so the repeat found a round that began after its `upto`, which may be a later workflow's.

**Fix:** Such a repeat reads the closing, and succeeds if an operator has made it. It still writes nothing. The refusal speaks only of its own attempt, and says to call again.

**Cost:** One read on that rare path. A call whose first attempt comes after the checkpoint is still refused, and so is a cancel's repeat.

**Test:** `test_a_repeat_that_follows_a_checkpoint_tells_whether_they_are_closed` in `tests/sdk/test_closed_signals.py`.
