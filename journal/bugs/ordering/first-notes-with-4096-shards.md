# The first notes stalled a cluster with 4,096 shards

**Found by** a model testing limits and tenants.

**How it showed.** 20,000 first signals took 15 to 18 s, against 1 s with plain IDs. Another tenant's append waited 3 to 8 s meanwhile.

**Cause.** A shard's note tag is found by hashing candidates until every shard has one. Each replica ran that whole search at its first note, and kept one result. So a loop ran it once for each of its shards.

**Fix.** A loop's replicas share one list, in their `Context`.

**Cost.** Each storage loop keeps all note tags: about 300 KiB with 4,096 shards (reasoned).

**Test.** `Notes.TheFirstOfEachShardCostsLittleMoreThanAPlainRecord` in `tests/work/stalls_test.cc` counts allocations. With a search for each replica, first signals took 23 times as many as plain appends.
The case of this name goes by time: its 20,000 signals now take 0.8 s, and the other tenant waits at most 0.1 s (measured, one run).
