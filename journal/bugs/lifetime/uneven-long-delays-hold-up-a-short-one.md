# Falling long delays still held up a short one

**Found by.** A model that tried to break [an earlier fix](long-delays-hold-up-a-short-one.md).

**How it showed.** Behind 1,300 reminders for one date, a job with a delay of a second wasn't delivered.

**Cause.** Most jobs outlasted the newest, so each split was to lie above all of them, and the second was out of its lane's range.

**Fix.** The lane then splits below them.

**Test.** `Delays.FallingOnesHoldUpNoShortOne`.
