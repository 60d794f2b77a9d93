# A drain beside another branch dropped accepted signals

**Found by:** A model acting as tester.

**How it showed:** A till drained its deposits and returned at once, but left out one that `signal` had accepted. It had left a race's loser pending, or it drained tips too.

**Cause:** A poll's timeout could be [taken back](drained-workflow-drops-accepted-signals.md) only if no other outcome had followed it. The loser's `Abandoned` counted as one, and so did a tip.

**Fix:** Neither other polls nor the waits that the function's end interrupts make a timeout stand. Any other operation that begins or ends does. Sparing steps that had begun earlier was tried, and failed the property test. Such a step may be called after the timeout, and see what followed from it.

**Test:** The case of this name, and the tests with `check_takes_late_signals` in `tests/sdk/test_workflow_ends.py`.
