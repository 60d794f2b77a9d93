# A host that was left out of a restore replaced an acknowledged record

**Found by:** a model testing the operator's tools.

**How it showed:** Within a second of a backup, a shard failed over twice and took a record, and the cluster stopped. One storage host wasn't restored. It joined, and once it was the primary, a newly acknowledged record read as the one of the lost history.

**Cause:** A replica knows a batch by its epoch and offset. The restore ended the cut's epoch E with E+1, and the first leader began E+2, which the lost history had used at the same offset. The anchor would have halted the node, but is saved only once a second. [An earlier check](../../independent-check.md) saw that window, and wrongly judged it harmless.

**Fix:** A restore begins and ends 1,000 epochs of each shard, so such batches are dead. No format changes. This is a margin and no proof: a node that can't save its anchor through 1,000 failovers of one shard, and is then left out, could still do it. The exact rule, to write no batch of an epoch before the anchor covers it, was not built. It would add three syncs to each failover.

**Cost:** A restore applies 1,000 more entries in memory.

**Test:** `LeftOutAfterFailovers.ItServesNoRecordOfTheirEpochs`.
