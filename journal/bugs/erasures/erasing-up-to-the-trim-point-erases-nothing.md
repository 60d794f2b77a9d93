# Erasing up to the trim point erased nothing

**Found by.** A model acting as a tester.

**How it showed.** A trim cut through one batch of a busy tag's log, and the tag was erased up to there. The trimmed records of that batch kept their data, which a held further tag could read. No release had this.

**Cause.** Having seen no erased record, [the narrow boundary](busy-tags-old-records-cannot-be-erased.md) lay at the beginning of the first later record's batch.

**Fix.** It lies at that batch's end, and the batch's later records are spared.

**Test.** `ErasingAPart.ReachesTheTrimmedPartOfABatch`.
