# An idle consumer undid every release of its queue

**Found by.** A model that tested an earlier fix.

**How it showed.** While a `take` waited on an empty queue, each release succeeded, and the tag was held again at once.

**Cause.** [The release's note](../state/forgotten-queue-of-a-dead-engine-delivers-again.md) woke the round, whose cursor passed it. So the value changed, and was written with a hold.

**Fix.** A cursor passes a note only together with a later item. The round still waits for what follows the note.

**Test.** `ObjectLosses.AWaitingTakeUndoesNoReleaseAndStillGetsTheNextJob`, and the case of this name.
