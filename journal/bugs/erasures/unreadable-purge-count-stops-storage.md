# A purge count that couldn't be opened counted as zero

**Found by.** a model that tried suspected losses on real processes.

**How it showed.** The storage nodes started while they couldn't open `purged-a` and `purged-b`. Long after they could, all still said that they had missed erasures, and waited for each other.

**Cause.** Any failure to read the count gave zero. The anchor likewise counted as missing, which turns off the halts that reveal a restore.

**Fix.** Only a missing or damaged file vouches for nothing. After any other failure the loop starts again, or [waits for the file](../lifetime/one-failed-read-discards-a-trimmed-log.md).

**Cost.** None.

**Test.** `BadReadsAfterErasures.OfThePurgeCountStopNoReplicaForGood`, and `BadReads.OfOneFileForGoodCostOnlyThatReplicaARefill` for the anchor.
