# The end of a lease made a deleted queue lose a later job

**Found by.** A model that tested an earlier fix.

**How it showed.** A queue was released while a job was leased, and another was put. After the lease's end and a trim, that one never came.

**Cause.** [A deleted queue begins at its last value's number](released-queue-delivers-done-jobs-again.md), and the engine had written a value by itself, after the job.

**Fix.** Such a round holds the queue again if a job has been put since the last value. A job that lands between that read and the round's append is still deleted with a released queue.

**Cost.** One more read when a lease ends with no call waiting.

**Test.** `ObjectLosses.TheEndOfALeaseDeletesNoJobThatWasPutAfterARelease`.
