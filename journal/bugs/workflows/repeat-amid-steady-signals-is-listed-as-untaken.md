# A repeat amid steady signals was listed as untaken

**Found by:** A model that wrote none of the product, with the case `repeat-amid-steady-signals-is-listed-as-untaken`.

**How it showed:** Signals overtook an account's result 16 times, and then a repeat of a deposit that it had credited did. `show` listed that as untaken.

**Cause:** After 16 conflicts the result [went without a condition](late-repeat-is-listed-as-untaken.md), and the engine can't tell a repeat.

**Fix:** At that point the run closes the workflow's signals, and lists once more. No sender can overtake that list. The closing is marked as the end's own, so a restart's copy lacks it. It is needed only after a checkpoint. The first try closed in round 0 too, and never ended for a workflow that isn't held, whose every append has a condition.

**Cost:** One more append for such an end. Signals that come in that moment are refused, where they used to be listed.

**Test:** `test_signals_that_keep_overtaking_the_end_are_shut_out` in `tests/sdk/test_workflow_signals.py`.
