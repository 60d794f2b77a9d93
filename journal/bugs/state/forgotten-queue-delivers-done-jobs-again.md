# A forgotten queue delivered its acknowledged jobs again

**Found by.** A model.

**How it showed.** A queue was released, trimmed and forgotten within a few seconds of its first use. All 20 acknowledged jobs came again.

**Cause.** A forgetting leaves no trace of the cursor. [An earlier fix](released-queue-delivers-done-jobs-again.md) went by the last value that a measurement had seen, and those come five seconds apart. A `take` didn't ask at all.

**Fix.** An engine remembers the number of each value as it writes it, for all its threads and tokens. A round that finds no value begins there, and the next measurement releases the earlier items for the other engines.

That number is only in memory, so [a release also writes it down](forgotten-queue-of-a-dead-engine-delivers-again.md).

**Test.** `ObjectLosses.AForgettingBringsBackNoJobOfAQueueThatWasNeverMeasured`.
