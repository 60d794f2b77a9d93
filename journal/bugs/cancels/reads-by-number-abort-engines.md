# Many reads by number aborted an engine

**Found by:** a model testing ordering and reads.

**How it showed:** 10,000 reads by number at once, on 4,096 shards, took an engine to about 3 GB. It then failed the `CHECK` on the number of its
slots.

**Cause:** A read by number is a scan of one record. It was admitted for 768 bytes, but has a lane for every shard, and a fetch for every shard with a
later record. Nobody was charged for those.

**Fix:** A scan reserves that memory from its client's share before it gets its stream, and is refused as `overloaded` otherwise, which clients retry.
A scan that goes back to waiting returns it.

**Cost:** Fewer scans run at once with many shards. Measured, one run each: 2,000 reads by number on 1,024 shards took 2.8 s and 51 MiB, and 4.4 s and
473 MiB before. 30,000 on 16 shards took 1.5 s, and 1.4 s before. The flood above peaks at 74 MiB.

**Test:** `ScanMemory.ReadsByNumberThatWouldOutgrowItAreRefused` in tests/sim/stories/scan_memory_test.cc.
