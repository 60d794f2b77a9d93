# Retention by size deleted nearly all of a restored log

**Found by.** a model testing the operator's tools.

**How it showed.** A cluster with a size of 64 MiB kept 1,994 records. It was backed up twice into one folder, restored and started. Within seconds, with no append, 11 to 16 were left.

**Cause.** The restore wrote one shard after another, and the first boot gave each shard one truncation point, at its end. So every segment seemed to be needed until a record next to the tail was trimmed, and a trim up to there seemed to leave the size.

**Fix.** [Batches count, and not segments](../lifetime/size-retention-deletes-when-replicas-move.md), and [a boot makes truncation points](../lifetime/size-retention-stops-after-restart.md). With those alone the case kept 100% in 6 of 6 runs, with and without appends.

The order of the restore then did another harm. No segment could be freed until a whole shard's history was trimmed, so a simulated replica grew to 1.9 times the size, where the manual advises room for 1.25. A restore now copies
all markers and held files first, and then the logs in step, always from the shard that is furthest behind, into the small segments that the retention asks for.

**Cost.** Reasoned: a restore reads its folder in a less sequential order. Shards go in step by their share of entries, and in chunks of 512 KiB, so a shard that was written in one burst, or has less than a few MiB, is still freed late.

**Test.** `RestoredSizedLog.FreesWhatItTrims` fails without the new order. `RestoredSizedLog.KeepsItsSize` tells the case.
