# A far-off job hid overdue jobs from a queue's age

**Found by.** A model acting as a tester.

**How it showed.** Behind one reminder for next week, 50 overdue jobs gave `oldest_age=0`, in `size()` and in the metric.

**Cause.** The gauge took the due time of each lane's first job, but within a lane a job that was put later may be due sooner.

**Fix.** It takes the least due time of the lane's open jobs and of its backlog. The backlog is counted once and then only extended, so `EarliestDue` keeps the jobs that are due before all that follow them, one for each second, and 4,096 at most. Keeping only the least time would have meant reading the whole backlog again whenever that job was taken. Stopping at the first job that is due would have let the age fall to zero whenever an old reminder came due.

Two things remain. Of a lane's delayed jobs that have been delivered and aren't done, only the first counts, since each would cost a read. And `delayed` still counts a delayed job until a `take` has found it due. An exact count needs each job's due time in memory.

**Cost.** Up to 64 KiB for each lane with a backlog of delayed jobs, and one more read for each measurement of such a lane. The backlog is read again once 4,096 seconds' worth of it have been taken. The age may be a second too high.

**Test.** `QueueAge.AFarOffJobHidesNoOverdueOne` and `EarliestDue.IsThatOfTheJobsThatAreLeft`.
