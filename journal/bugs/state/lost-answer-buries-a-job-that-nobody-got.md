# A job whose `take` lost its answer was never delivered

**Found by.** A model acting as a tester.

**How it showed.** With `attempts=1`, one broken connection made a job a dead letter that no consumer had seen. Eight orderly restarts of an engine made 13 and 18 such letters (`engines-orderly-stop-buries-jobs-that-nobody-got`).

**Cause.** The client repeated the call with its ID, and got a new date and a new lease. Nothing connected it to the jobs that its first attempt had leased.

**Fix.** It has the same cause as [the empty `take` after a stall](../clients/take-finds-no-job-after-a-short-stall.md), and [the leases' marks](../../attempts-on-a-slow-log.md) end both: a later attempt takes over its call's leases. The tester proposed to put the receipts into the `$lease/` record, which would have needed a new format.

A job still uses up an attempt if its consumer doesn't come back within the lease, since no engine can tell that from a consumer that has got the job and crashed.

**Cost.** None beyond that of the marks.

**Test.** `SlowLog.ATakeGetsTheJobThatItsEarlierAttemptsHaveLeased`.
