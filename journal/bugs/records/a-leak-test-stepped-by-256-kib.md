# A test for leaks depended on chance

**Found by.** a model whose unrelated change made `KnownLeaks.UniqueTagsAndIdsDoNotPileUpInAStorageNode` fail.

**How it showed.** The node's memory rose by 3.8 bytes a record, and was 256 KiB higher in nine of sixteen boots. The test compares two boots and allows 8 bytes, which one such step just exceeds.

**Cause.** A hook on `free` named the block. The log's `Scratch` joins a record that spans two blocks, and kept its chunk for good once any read of a boot had needed one. It was no leak: it keeps at most 16.

**Fix.** `Scratch` gives its chunks back after half a second without use. The test measures after an idle second, so all sixteen figures now lie on one line, with half of the allowance to spare. The test is unchanged.

**Cost.** One allocation after an idle time (reasoned).

**Test.** `Scratch.KeepsItsMemoryOnlyWhileItIsInUse` in tests/log/scratch_test.cc.
