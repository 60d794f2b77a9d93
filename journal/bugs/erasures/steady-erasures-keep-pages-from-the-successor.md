# Steady erasures kept all pages from the successor

**Found by.** A model acting as a tester.

**How it showed.** A job erased one tag after another. The primary had 3,000 [tag pages](../../tag-pages.md) and its successor none, so a failover started cold. On a log of 720 MB, one erasure a second was enough. No answer was wrong.

**Cause.** The primary answered no pull while it had an unpurged erasure, and the successor refused bytes from a primary that knew of fewer erasures than it did. If each erasure comes before the last purge has ended, the first moment never comes.

**Fix.** Neither waits now. Each runs the purge's own sweep over the blocks in memory, for the erasures that it knows of and that the blocks may predate. So no erased record is sent or written, as with replication. Blocks are refused only if the metalog no longer lists those erasures, and the repeat then finds them purged.
The message is unchanged. A successor of 0.6.0 gains too, unless it knows of a newer erasure than the primary.

**Rejected.** Sweeping only on the successor would put erased records on the network, and wouldn't help one of 0.6.0.

**Cost.** While a purge runs, the primary copies and checks each stripe that it sends, and sorts the unpurged erasures' keys for it. As in a purge, a piece goes if it has any record of an erased tag, even a later one. The successor then reads that tag from the log.

**How it meets the rest.** A restore that takes an erasure back leaves a zeroed piece, which only fails a read. Trims, holds, quotas and late attempts don't meet it. A slow disk makes purges longer, which no longer matters.

**Test.** `WarmPages.SteadyErasuresKeepNoneFromTheSuccessor`. `WarmPages.BytesThatAnErasureOvertakesReachNoDisk` now covers the successor's sweep. The random runs have erasures, and hold pulled pages up.
