# Held further tags escaped the bound on holds

**Found by.** A model acting as a tester.

**How it showed.** Eight held tags got 48 MiB as further tags, on loops of 64 MiB, and a new hold was still accepted.

**Cause.** The estimate of held bytes took no samples of links. The story then showed a second cause: the index keeps one sample for a number, so a record with several tags on one shard counted for only one of them, and always the same.

**Fix.** A link is sampled when it is closed. A sample is one of the record's tags, drawn by its number, and stands for all of them.

**Test.** `CrowdedByFurtherTags.TakesNoNewHold`.
