# A deleted queue delivered done jobs again through an engine that never saw it

**Found by.** The model that fixed [the same on one engine](forgotten-queue-delivers-done-jobs-again.md).

**How it showed.** The engine that had served a queue died. The queue was released without its items, and trimmed. Another engine then delivered an acknowledged job.

**Cause.** The deleted value alone said which of the held items were done. Afterwards the log looks as for a queue that never had a consumer, whose jobs must be delivered.

**Tried, and taken back.** Going by the trimmed tag's last number passed this scene, except after a forgetting. But it [lost jobs](../security/signal-token-deletes-untaken-jobs.md) whenever that number was another record's.

**Fix.** Before an engine releases a tag whose value is a queue's, it appends a note with that value's number to the items. The note counts only once the value is gone, so a release that a later use undoes costs nothing. Releasing the items at that moment would have lost jobs.
The note is among the items because a tag of its own would stay held after they were released. The first has a fixed request ID, so a queue that was never released needs one lookup, and no search of its backlog.

**Cost.** Every release without a record reads the tag's last record first. A queue's release also takes an append, and needs the shard of its items.
An engine of 0.4.0 would deliver the note as a job, so there is none before cluster version 2. Nor is there one if the disk is full, since a release must work then. Only the engines' memory covers those two.

**Test.** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobsAfterEveryEngineHasStopped`, and the case of this name.
