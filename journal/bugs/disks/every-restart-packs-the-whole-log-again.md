# Every restart packed the whole log again

**Found by:** A model acting as a tester.

**How it showed:** After a shard had left a node, each restart rewrote 39 of its 40 segments, and freed nothing.

**Cause:** A packed segment's table still lists the dropped batches, and the gain was measured against the segment's unpacked size.

**Fix:** It is measured against the file's size on the disk.

**Test:** The case of this name, and `Packing.IsNotRepeatedAfterARestart`.
