# A long read fault made a node delete the second of two copies

**Found by.** a model that tried to break the fix for failed reads.

**How it showed.** Records were on two of three replicas. One of those couldn't read its segments for 35 s, and gave them up because the other was whole. Then the other lost its disk.

**Cause.** [The first fix](../lifetime/one-failed-read-discards-a-trimmed-log.md) asked for one full copy elsewhere. That is right for a damaged copy, which is one of the f that may fail. A copy that only can't be read is not.

**Fix.** After a failed read, it takes f+1 full copies to give up a file, and f+1 peers to cut a log at a boot. Damage still takes one.

**Cost.** Reasoned: with a lasting bad sector and fewer than f+1 other healthy replicas, the loop stays down until there are, or its folder is emptied.

**Test.** `BadReads.CostNoneOfTheTwoCopiesThatARecordHas`.
