# A release's note kept a deleted queue's jobs

**Found by.** A model that tested an earlier fix.

**How it showed.** A trim had passed a queue's backlog. The queue and then its items were released, and after the next `put` a deleted job was delivered.

**Cause.** [The release's note](forgotten-queue-of-a-dead-engine-delivers-again.md) was the items' last record, and no trim had passed it. So the items stayed, and the `put` held them again.

**Fix.** If a trim has passed every item but the notes, the items' release first gives those up. A trim that comes after the release must still pass the note too.

**Test.** `ObjectLosses.ANoteKeepsNoReleasedItemsThatATrimHasPassed`, and the case of this name.
