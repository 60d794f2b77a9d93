# Different bad blocks in open segments stopped a shard

**Found by:** a model acting as a tester.

**How it showed:** Each of three replicas had one bad block, each in another record, and all waited for each other.

**Cause:** An open segment has no table, so a boot couldn't find the batches behind a bad block.

**Fix:** [The outline](../../outlines-and-remnants.md) says where they lie, and the block is repaired in place.

**Test:** The `OpenSegments` stories, which also have sectors that can't be read.
