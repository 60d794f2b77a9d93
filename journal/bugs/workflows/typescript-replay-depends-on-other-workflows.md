# In TypeScript, a replay depended on the other workflows of its process

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Forty workflows were cancelled together, and went on with a refund that each would have dropped alone. Replayed one by one, 39 halted with `HistoryMismatch`.

**Cause:** One counter for the whole process said whether a rejection had woken the running code. And a step was dropped even if it had a record.

**Fix:** Each run knows which promise each of its reactions awaited, and whether that was rejected. A step that has a record always goes on.

**Cost:** An entry in a weak map for each `await`. Reasoned.

**Test:** The case of this name, and `tests/sdk/test_workflow_cancels.py`, `test_a_step_that_another_run_took_for_a_compensation_is_replayed`.
