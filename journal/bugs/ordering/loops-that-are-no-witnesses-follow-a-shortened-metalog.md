# Loops that were no witnesses followed a shortened metalog

**Found by:** a model acting as a tester.

**How it showed:** On three nodes of four loops, the other loops anchored the shortened metalog before the witness halted their node. So the nodes halted again once the sequencers' newest folders were back.

**Cause:** The leader [waited for its witnesses](shards-without-a-witness-follow-a-shortened-metalog.md) only if it had nine.

**Fix:** It waits in a cluster of any size.

**Test:** `LastChunksLostBesideOtherLoops.ShardsWithoutAWitnessStopToo`.
