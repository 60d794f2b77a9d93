# The sequencers' newest entries were lost unnoticed

**Found by:** a model acting as a tester.

**How it showed:** Every node was killed within a second of eight appends, and the sequencers' folders went back to just before them. The cluster served again without a word, and up to eight records had other numbers.

**Cause:** Only the storage loops' anchors could tell, and `Anchor::poll` saves once a second.

**Fix:** The leader commits a cut only when [witnesses](../../witnesses.md) among the storage nodes have synced its place. They halt on a metalog that lacks it, and keep their data.

**Test:** `LastChunksLostEverywhere.StorageThatLostPowerAtTheAcknowledgementHalts` and `LastChunksLostBesideOtherLoops.ShardsWithoutAWitnessStopToo`.
