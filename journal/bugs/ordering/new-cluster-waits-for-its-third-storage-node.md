# A new cluster waits for its third storage node

**Found by:** a tester of 0.6.0, on real processes.

**How it shows:** A new cluster's sequencers restart before any storage node has been up. The election then needs all three storage nodes, or an excuse.

**Cause:** A witness with an empty disk can't tell whether it is new or has been emptied, and sequencers with no cut can't tell whether they have lost the first ones.

**Why it stays:** Trusting empty witnesses while the log has no cut [once gave number 1 out twice](an-emptied-witness-counts-before-the-first-cut.md), and the model fails with that rule (`WITHOUT_BLANKS_AT_FIRST`). So it is among [the limits](../../../docs/limits.md#refusals-that-no-cluster-can-avoid).

**Test:** `LostChunksAfterRecords.AreNotJudgedByAnEmptiedWitness` guards the refusal.
