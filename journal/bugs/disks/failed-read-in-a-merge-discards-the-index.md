# A failed read in a merge discarded the index

**Found by.** the simulator's random faults.

**How it showed.** Reads failed for a while on several storage nodes, and two of them threw their indexes away as damaged. Their logs were trimmed, so they couldn't index them again, and the cluster never recovered. In a story it hit every replica.

**Cause.** A merge's scanner reported any failed read as damage, which [other readers no longer do](../lifetime/one-failed-read-discards-a-trimmed-log.md).

**Fix.** It reports the read's own failure, so the merge is put off. If the file stays unreadable, a lookup or the scrub finds that.

**Cost.** None.

**Test.** `BadReadsOfSmallRuns.InEveryReplicasMergeLoseNothing`. It wasn't shown on real processes.
