# A deleted queue delivered its acknowledged jobs again

**Found by.** A model acting as a tester.

**How it showed.** After `metalog release` and a trim, 20 acknowledged jobs came again.

**Cause.** The cursor was deleted, and the items were still held, so the new value began at the oldest.

**Fix.** The value that replaces a lost one has its cursor at the lost record's number, which no earlier cursor can have passed. So the queue is deleted with its jobs, and later ones are delivered. A forgetting leaves no such number, and the tag then looks like that of a queue which has had no consumer yet. So an engine that measures a queue, as it does every five seconds while there are jobs, releases a deleted one's items up to that number. A forgetting comes `retention.ids` after the trim. An engine that misses that time goes by the last value that it saw. If none has measured the queue since its last use, old jobs can still come again. Releasing the items together with the queue would lose jobs if the queue were used again before the trim.

**Test.** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobs` and `AForgettingBringsBackNoJobOfADeletedQueue`.
