# A dead letter stopped a queue that took half of the disk

**Found by.** A model acting as a tester.

**How it showed.** 698 of 700 jobs stayed, after one had failed for good.

**Cause.** That of [the full queue](first-dead-letter-stops-a-full-queue.md): no further tag could be held.

**Fix.** The same.

**Test.** The same.
