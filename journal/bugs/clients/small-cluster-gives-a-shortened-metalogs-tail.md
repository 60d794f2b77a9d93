# A small cluster gave a shortened metalog's tail

**Found by:** a model acting as a tester.

**How it showed:** The storage nodes had halted, but `tail` went on answering 33 after 41 had been acknowledged.

**Cause:** The leader [waited for its witnesses](../ordering/shards-without-a-witness-follow-a-shortened-metalog.md) only if it had nine.

**Fix:** It waits in a cluster of any size.

**Test:** `LastChunksLostBesideOtherLoops.ShardsWithoutAWitnessStopToo`.
