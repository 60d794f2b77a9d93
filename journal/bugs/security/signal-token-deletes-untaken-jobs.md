# A signal to a queue's name deleted its jobs

**Found by.** A model acting as a tester.

**How it showed.** A token that could only signal sent one signal to the name of a queue that had had no consumer. After the next trim, all earlier jobs were gone.

**Cause.** [An earlier fix](../state/released-queue-delivers-done-jobs-again.md) took a trimmed tag for a deleted queue, and its last number for that of the last value. But that may be any record's.

**Fix.** Only the number of a value that an engine has really seen deletes jobs. The code that asked the log for a trimmed tag's last number is gone.
A held value from the first `put` on wouldn't have been enough: a signal to a queue that had been deleted once lost its later jobs in the same way.

**Cost.** If no engine that still runs saw a deleted queue's last value, the next [may deliver its done jobs again](../state/forgotten-queue-of-a-dead-engine-delivers-again.md), as every engine of 0.4.0 did. A release now leaves a note against that.

**Test.** `ObjectLosses.NoTrimmedRecordButAValueDeletesAJob`.
