# A proxy's second copy of a call freed the place that the first used

**Cause:** A failed run's report freed its places once it had read the history, though the other copy could still claim. Under a step's eighth claim both copies called, and a claim that had lost three conflicts could follow its revocation.

**Fix:** [A report frees places only after a record that shuts a copy out](../../answers-and-places.md#a-second-readers-finds).

**Test:** The three tests about copies and conditions in tests/sdk/test_workflow_limits.py.
