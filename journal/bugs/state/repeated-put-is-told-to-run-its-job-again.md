# A repeated `put` was told to run its job again

**Found by.** A model that tried to break [an earlier fix](acknowledged-dead-letter-is-not-put-back.md).

**How it showed.** An older job kept the items, and a trim took a later dead letter. A producer's repeats then failed as `trimmed`, with the advice to use a new ID. One job was done, and the other had been put back and was waiting.

**Cause.** The way from a job to its put-back item led through the letter's number. And a read of trimmed letters can't say whether a finished job had one.

**Fix.** A put-back item's ID has the number of the item that died. If the letters are trimmed, the engine asks whether the letter's request ID is still taken, by an append whose condition can't hold. If it isn't, the repeat is a duplicate.

**Limit.** The log remembers that ID for at least `retention.ids` after the trim. A `put` of an acknowledged letter that comes later still is a duplicate, as any repeat of a kept record is.

**Test.** `test_a_dead_letter_that_was_acknowledged_is_not_put_back_in_silence`.
