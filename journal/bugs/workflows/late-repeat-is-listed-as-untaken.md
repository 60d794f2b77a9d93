# A signal that is repeated just before the result is listed as untaken

**Found by:** `test_dispatched_property.Dispatched.test_seed_10`, once in eight runs on a busy machine.

**How it showed:** A workflow's `untaken_count` was 13, for 12 signals. That history wasn't kept. But a run that was stalled at its result, while a signal that it had taken was repeated, gave a list with that signal (measured once).

**Cause:** If signals are left, the result has no condition, and the engine adds those past the list's `seen` to it. Only the SDKs know the IDs of earlier signals, so the engine can't tell a repeat.
The log stores a repeat only once its ID is free, which takes 24 hours by default. The test sets that to 0.

**Fix:** The list and the result keep their condition, and the run lists afresh after each conflict, up to 16 times.

**Not covered:** After that the result goes without a condition, or a steady sender could keep the workflow from ending. A repeat that comes just then is still listed.

**Test:** `test_a_repeat_that_overtakes_the_end_is_not_listed_as_untaken` in `tests/sdk/test_workflow_signals.py`, which failed without the fix in all three forms.
