# The end of a lease made a deleted queue lose a later job

**Found by.** A model that tested an earlier fix.

**How it showed.** A queue was released while a job was leased, and another was put. After the lease's end and a trim, that one never came.

**Cause.** [A deleted queue begins at its last value's number](released-queue-delivers-done-jobs-again.md), and the engine had written a value by itself, after the job.

**Fix.** Such a round holds the queue again if a job has been put since the last value. A job could still land between that read and the round's append, so a second round looks again, also if the append's outcome is unknown. Such a job is now deleted only if the engine dies between the two rounds, or a trim passes between them. No append can have a condition on two tags, and holding the queue every time would undo the operator's release.

**Cost.** Three more reads when a lease ends with no call waiting.

**Test.** `ObjectLosses.TheEndOfALeaseDeletesNoJobThatWasPutAfterARelease` and `TheEndOfALeaseDeletesNoJobThatOvertakesItsAppend`.
