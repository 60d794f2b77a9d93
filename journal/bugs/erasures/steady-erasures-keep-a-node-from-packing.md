# Steady erasures kept a node from packing

**Found by:** A model acting as a tester.

**How it showed:** While a job erased five tags a second, no node gave back the room of shards that had left.

**Cause:** Each sweep dropped the segment that was being packed, and no segment fitted between two sweeps.

**Fix:** A sweep first lets the packing deal with one segment. It begins at once if the packing has to wait for room or for a repair.

**Cost:** While a node packs, each purge there takes longer by one segment's rewrite.

**Test:** The case of this name, and `Packing.GoesOnThoughOneSweepFollowsAnother`.
