# A restored cluster filled up within its retention

**Found by:** a model testing the operator's tools.

**How it showed:** With 75 MiB of retention and 100 of capacity, trims freed nothing after a restore, and appends failed with `disk_full`.

**Cause:** The restore interleaved the shards by the share of each that it had read. If one shard was busy on Monday and another on Tuesday, every segment got some of the newest records.

**Fix:** It merges them by the sequence numbers in their numbering entries. A shard's next chunk is chosen by where its last one ended, so a chunk that follows a long pause is still written early, and keeps one segment. Choosing by its own numbers would keep a chunk of every shard in memory. The tester suspects that a refill mixes ages in the same way, which is not examined yet.

**Cost:** None.

**Test:** `RestoredLog.FreesAnOldShardsRecordsBesideANewOnes`.
