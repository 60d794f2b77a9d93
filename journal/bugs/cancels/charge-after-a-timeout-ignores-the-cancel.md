# In Python, a step after a handled error couldn't be cancelled

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A workflow let a wait time out, left the handler, and charged. The bank was down, the customer cancelled, and the charge was retried until it
was made.

**Cause:** Any step that began in the turn of an error [counted as a compensation](cancel-ends-a-refund-with-another-cause.md).

**Fix:** Python goes only by its handlers. TypeScript [had to learn to see its own](typescript-charge-after-a-timeout-ignores-the-cancel.md).

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_step_after_a_handler_is_no_compensation`.
