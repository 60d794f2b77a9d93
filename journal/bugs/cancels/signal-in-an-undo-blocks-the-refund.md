# A signal in an undo blocked the refund

**Found by:** A model acting as tester.

**How it showed:** Every run failed with the advice to signal outside the step, but an undo has no outside.

**Cause:** Signals are told apart by counting, and a replay skips a step's function.

**Fix:** In an undo, a signal is an inner step, whose key is the signal's ID.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
