# A repeated cancel refunded twice

**Found by:** A model testing workflows on real processes.

**How it showed:** A subscription refunded on `Cancelled`, and went on through a checkpoint. After a trim the same cancel was sent again, and it refunded again
under a new key.

**Cause:** Only the request ID made a cancel happen once, and the checkpoint let trims take it.

**Fix:** Every later checkpoint has `was_cancelled`. A run then ignores further cancels, and `cancel` appends none. If an earlier SDK has acted on a second one,
the history doesn't fit, and the round is [replayed without that belief](../dispatcher/rolling-deploy-of-a-patch.md).

**Cost:** One field. A checkpoint that an earlier SDK writes drops it. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_cancel_that_is_repeated_after_a_checkpoint_counts_once`.
