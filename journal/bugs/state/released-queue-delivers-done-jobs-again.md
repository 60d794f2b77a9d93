# A deleted queue delivered its acknowledged jobs again

**Found by.** A model acting as a tester.

**How it showed.** After `metalog release` and a trim, 20 acknowledged jobs came again.

**Cause.** The cursor was deleted, and the items were still held, so the new value began at the oldest.

**Fix.** The value that replaces a lost one has its cursor at the number of the last value that the engine saw, which no earlier cursor can have passed. So the queue is deleted with its jobs, and later ones are delivered. An engine that measures a queue, as it does every five seconds while there are jobs, releases a deleted one's items up to that number.
At first the number came from the log, which [lost jobs](../security/signal-token-deletes-untaken-jobs.md).

**Test.** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobs` and `AForgettingBringsBackNoJobOfADeletedQueue`.
