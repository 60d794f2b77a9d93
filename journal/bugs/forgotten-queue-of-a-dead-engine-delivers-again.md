# A deleted queue delivers done jobs again through an engine that never saw it (open)

**Found by.** The model that fixed [the same on one engine](forgotten-queue-delivers-done-jobs-again.md).

**How it showed.** The engine that had served a queue died. The queue was released without its items, and trimmed. Another engine then delivered an acknowledged job.

**Cause.** The deleted value alone said which of the held items were done. Afterwards the log looks as for a queue that never had a consumer, whose jobs must be delivered.

**Tried, and taken back.** Going by the trimmed tag's last number passed this scene, except after a forgetting. But it [lost jobs](signal-token-deletes-untaken-jobs.md) whenever that number was another record's.
What is left to try is a release that first records the value's number with the items. Releasing them at that moment would lose jobs if the queue were used again before the trim.

**Test.** The case of this name, which is expected to fail.
