# A cancel called a step that had failed eight times

**Found by:** A model acting as a new user.

**How it showed:** A shipment sat in a pause of an hour. Its cancel booked the carrier, and it completed with no refund.

**Cause:** The eighth claim stays open for all later runs, so a call always seemed to be under way, and was repeated to learn its outcome.

**Fix:** A cancel repeats no call under the shared claim, or after a pause. It waits one timeout, and stops the step. A call that follows a pause has its own claim, so then it waits for nothing. [The rule](../../rules-of-the-replay.md#cancels) has the options.

**Cost:** From the eighth on, each pause adds a claim and its end to the history.

**Test:** The case of this name, and `tests/sdk/test_workflow_pauses.py`.
