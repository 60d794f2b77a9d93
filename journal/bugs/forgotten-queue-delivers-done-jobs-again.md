# A forgotten queue delivers its acknowledged jobs again

**Found by:** A model. It is open.

**How it showed:** A queue was released, trimmed and forgotten within a few seconds of its first use. All 20 acknowledged jobs came again.

**Why it is open:** A forgetting leaves no trace of the cursor, and no engine had measured the queue yet. This is what [an earlier fix](released-queue-delivers-done-jobs-again.md) leaves.

**Test:** The case of this name, which is expected to fail.
