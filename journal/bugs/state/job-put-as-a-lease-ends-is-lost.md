# A job that was put on a released queue just as a lease ended was lost

**Found by.** The model that first fixed [the wider bug](lease-ends-and-a-deleted-queue-loses-a-later-job.md).

**How it showed.** In the simulator, a job overtook the value that ended a lease, and that engine then died. After a trim, the job never came.

**Cause.** The value was written without a hold, and a second round was to hold the queue again if a job had got in before it. Between the two, the job lay before a value that a trim could take, and a deleted queue begins at its last value's number.

**Fix.** Every value of a queue is written with a hold. A round that no call has asked for first asks whether the tag is still held, and writes nothing if it isn't. The second round is gone.

**Cost.** Such a round lists the held tags near its own, on its own shard. A release that lands between that question and the append is undone, as by any other use, so the queue stays with all its jobs.

**Test.** `ObjectLosses.TheEndOfALeaseDeletesNoJobThatOvertakesItsAppend`.
