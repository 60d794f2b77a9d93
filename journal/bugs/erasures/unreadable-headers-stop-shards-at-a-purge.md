# Unreadable headers stopped shards at a purge

**Found by:** A model acting as a tester.

**How it showed:** On two of three nodes, the first sector of a sealed segment gave `EIO`. Nothing reported that. At the next erasure or packing both loops stopped and waited for each other, and no shard took appends. 0.4.0 has it too.

**Cause:** A segment's copy read the original's header, and a failed job stops the loop.

**Fix:** The copy gets a new header, as a mended segment does. The scrub still leaves headers alone, since no read of a record needs one.

**Test:** The case of this name, and `Packing.CopiesASegmentWhoseHeaderIsUnreadable`.
