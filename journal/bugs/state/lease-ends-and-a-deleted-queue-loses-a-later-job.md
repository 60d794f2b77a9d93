# The end of a lease made a deleted queue lose a later job

**Found by.** A model that tested an earlier fix.

**How it showed.** A queue was released while a job was leased, and another was put. After the lease's end and a trim, that one never came.

**Cause.** [A deleted queue begins at its last value's number](released-queue-delivers-done-jobs-again.md), and the engine had written a value by itself, after the job.

**Fix.** Such a round [writes nothing to a released queue](job-put-as-a-lease-ends-is-lost.md).

**Test.** `ObjectLosses.TheEndOfALeaseDeletesNoJobThatWasPutAfterARelease`.
