# A stale replica hid the last copy of a batch

**Found by.** Seed 94005073 of the simulator, as "a ruined segment was never mended".

**How it showed.** Two replicas lost the segments with one batch. The third had that batch, but had been away for more failovers than the metalog keeps, which is 256 or more outside the simulator.
The two were never mended, and the third stayed read-only for ever. Nothing was deleted from its disk, and no answer was wrong, but nobody could read the batch.

**Cause.** A loading replica drops the batches of [compacted epochs](../../forgetting-epochs.md) that nobody vouches for, on the ground that its peers have them. It dropped them from memory at once, and so didn't offer them.
Its log then waited for a peer to read those very batches back.

**Fix.** It keeps them, and serves them to peers, until the log may write. A peer takes a batch only in place of one with the same epoch and offset, so a dead one does no harm.

**Rejected on paper.** The replica could stay in the loading state until then, which is one line. But a loading replica serves no markers and no held records, which a peer may need before it can read anything back.

**Test.** `OldEpochs.AReplicaThatCannotJudgeItsLastBatchesStillMendsItsPeersWithThem`. Without the fix it fails with each of 21 seeds.

Two more seeds gave the same message, and both were the simulator's own mistakes:

| seed | mistake | now |
| --- | --- | --- |
| 94007364 | A loop had emptied its folder, and its shard was wholly trimmed. The check waited for it to write a batch. | Such a loop counts as mended once the cluster has settled. |
| 95005097 | It destroyed the only two copies of entries that delayed reports then ordered. | Another replica must have reported the range as durable. |

The second was the only failure among 100,000 fresh seeds that ran after the fix, from 95000000 on: 70,000 `within-f`, 15,000 `beyond-f`, 10,000 `garbled` and 5,000 `calm`.
The first 37,000 ran on 2c2a2b8d with the fix and the first correction, and the other 63,000 on 845e5f64, which has both corrections.
