# Shards without a witness followed a shortened metalog

**Found by:** a model acting as a tester.

**How it showed:** With twelve storage nodes and rolled-back sequencers, the nine witnesses halted. The other three gave stale strong reads, and then halted when the sequencers' newest folders were put back.

**Cause:** While it waited for [its witnesses](../../witnesses.md), the leader only held back cuts and epochs. It still answered fences and registered loops, which then anchored the wrong incarnation.

**Fix:** It does neither until enough witnesses follow.

**Test:** `LastChunksLostBesideOtherLoops.ShardsWithoutAWitnessStopToo`.
