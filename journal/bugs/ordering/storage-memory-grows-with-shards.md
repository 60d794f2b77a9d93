# A storage loop's memory grew with its shards

**Found by.** a model testing limits.

**How it showed.** After 512 records of 1 MiB over 256 shards, an idle loop whose settings add up to 10 MiB had about 540.

**Cause.** Each primary has two buffers, which kept the size of their largest turn.

**Fix.** They are freed when they are cleared, if they have grown past 64 KiB.

**Cost.** Reasoned: an allocation for each turn in which one shard takes more than that.

**Test.** The case `storage-memory-grows-with-shards`, on real processes.
