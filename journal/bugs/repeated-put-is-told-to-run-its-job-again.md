# A repeated `put` was told to run its job again (open in part)

**Found by.** A model that tried to break [an earlier fix](acknowledged-dead-letter-is-not-put-back.md).

**How it showed.** An older job kept the items, and a trim took a later dead letter. A producer's repeats then failed as `trimmed`, with the advice to use a new ID. One job was done, and the other had been put back and was waiting.

**Cause.** The way from a job to its put-back item led through the letter's number.

**Fix.** A put-back item's ID now has the number of the item that died, so a job that waits is a duplicate again. A finished job's repeat still fails as `trimmed`, with no advice. Nothing that is left tells it from one whose letter was acknowledged and trimmed, and calling that a duplicate would lose a job that is being put back.

**Test.** `test_a_dead_letter_that_was_acknowledged_is_not_put_back_in_silence`, and the case of this name, which is expected to fail for the finished job. Its older job is now a leased one, since a delayed one no longer keeps the items.
