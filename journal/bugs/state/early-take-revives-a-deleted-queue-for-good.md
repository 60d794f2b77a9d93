# One early take revived a deleted queue for good

**Found by:** A model acting as tester.

**How it showed:** A queue was released and trimmed, and a consumer took one job through another engine at once. Twelve seconds later, all 20 acknowledged jobs came again.

**Cause:** That take wrote a new value before the first engine had given the old items up. It is [the same bug](deleted-queue-redelivers-through-a-second-engine.md) that a reader had found, and has the same fix.

**Test:** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobs`, and the case of this name.
