# A refused repeat wrote erased data back

**Found by.** A model acting as a tester.

**How it showed.** A record had several further tags, of which one was held. It was erased and trimmed, and the window ended. A repeat failed with `trimmed`, but its data was then on the disks again, and in the backup.

**Cause.** The home tag no longer knew the ID, and sent all its links at once. The held tag's shard refused, and the others wrote theirs. No erasure covers an attempt that begins after it.

**Fix.** Links without data go first. See [kept-repeats](../../kept-repeats.md).

**Cost.** One more round trip for an append with data and several links, once a cluster has both erased and trimmed.

**Test.** `KeptRepeats.WriteNoErasedDataToTheirOtherShards`, which failed without the fix, and the case of this name.
