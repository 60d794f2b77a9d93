# A deleted queue delivered its acknowledged jobs again

**Found by.** A model acting as a tester.

**How it showed.** After `metalog release` and a trim, 20 acknowledged jobs came again.

**Cause.** The cursor was deleted, and the items were still held, so the new value began at the oldest.

**Fix.** The value that replaces a lost one has its cursor at the lost record's number, which no earlier cursor can have passed. So the queue is deleted with its jobs, and later ones are delivered. A forgetting leaves no such number, and the tag then looks like that of a queue which has had no consumer yet. So the manual also says to release the items.

**Test.** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobs`.
