# A new `cancellable` mark stopped a wait that had ended

**Found by:** A model acting as tester.

**How it showed:** A queued wait had got its signal after the cancel. With the mark, the replay gave it `Cancelled`, and halted.

**Cause:** Such a stop has no record, and went by today's code alone.

**Fix:** It is a belief. If the history doesn't fit, the round is replayed without it.

**Left:** If no record has followed from the wait's outcome, the mark still stops it.

**Test:** The case of this name.
