# A signal with the field `workflow_format` halted its receiver

**Found by:** A model testing workflows on real processes.

**How it showed:** From the second checkpoint on, every run and `show` said that the history needs a newer SDK.

**Cause:** A run reads from the tag's start as round 0, and took in the whole page. A later round's copy of the signal didn't look like a copy there, so its
field was taken for the history's format.

**Fix:** A round takes in nothing past its checkpoint, and other rounds' records don't count for the format.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_signal_cannot_ask_for_a_newer_format`, in all three SDKs.
