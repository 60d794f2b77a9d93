# One replica whose reads hung blocked its shards' cold reads

**Found by.** A model that recorded histories under faults, with `strace` delaying one node's reads.

**How it showed.** On the primary alone, reads of the segments hung while writes went on. Reads of old tags and scans timed out, though two replicas were sound, and `status --check` passed. It showed in 4 of 4 runs, and on a4a6fed too.

**Cause.** The loop was alive, and answered each copy of a fetch with "queued", so the engine asked the same replica for ever. The test for a hung disk watched only writes. A primary also watched the reads that appends wait for, and no others.

**Fix.** The same watch now covers the reads of the log, of the index and of the held files, each by itself. A loop whose reads have made no progress for 2 s reports that its disk hangs, and so loses its primaries and fails `status --check`.
It refuses the fetches that need the disk, and the engine goes to another replica.

**Cost.** A cold read that meets such a disk takes 2.1 s (measured). Three comparisons a turn (reasoned). A disk that needs over 2 s for every single read counts as hung.

**Tried in vain.** On paper, the sum of all finished loads as the sign of progress: reads of the index would hide that the log's hang. And the log's count of finished waves: one large page on a slow disk can take longer than 2 s.

**Left.** One read that hung while others of its kind finished wasn't noticed, until [a later fix](one-hung-segment-blocks-its-reads.md).

**Test.** `HungReads.OnOneReplicaLeaveColdReadsToTheOthersAndAreReported`, seen to fail without the fix, and the case of this name.
