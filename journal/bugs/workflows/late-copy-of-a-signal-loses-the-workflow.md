# A late copy of a signal made a workflow unreadable

**Found by:** A model testing workflows on real processes.

**How it showed:** One run's copies of the untaken signals were delayed past two checkpoints of its twin. Every later run answered 410, and `show` raised
`trimmed`, though nothing was trimmed.

**Cause:** A running round ignores another round's copy, so its checkpoint doesn't account for it. A run that restored the backlog took the copy of a taken
signal for untaken, and then found one too many.

**Fix:** Restoring ignores a copy that lies past its own round's checkpoint, which also heals such histories. An earlier SDK may have counted one and released
the original, so late copies still count if signals are missing without them.

**Cost:** A run keeps the records before a checkpoint in memory until it has read that. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_copy_that_lands_two_rounds_late_is_ignored`, in all three SDKs.
