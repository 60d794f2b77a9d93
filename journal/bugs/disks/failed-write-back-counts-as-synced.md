# Without direct I/O, a failed write-back could count as synced

**Found by.** a model auditing the project's notes, by reading.

**How it showed.** It never did. It takes a file system that has no direct I/O and fails a write-back, and none was at hand.

**Cause.** The kernel reports a failed write-back once for each open file, to the first sync that asks. The log has two durable writes in flight, so the later one could take the earlier one's error, and the earlier one be reported as durable.

**Fix.** Durable writes of a file that goes through the page cache take turns, so each gets its own error.

**Cost.** Reasoned: on such file systems a busy log has one write in flight, and not two. Direct I/O is unchanged.

**Test.** `RealDisk.HasOneDurableWriteOfACachedFileInFlight`.
