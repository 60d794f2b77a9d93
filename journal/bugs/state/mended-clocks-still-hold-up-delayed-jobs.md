# Delayed jobs waited for a day after the sequencers' clocks had been ahead

**Found by.** A model acting as a tester.

**How it showed.** With every clock right again, a job with a delay of a second wasn't delivered.

**Cause.** The delay ran from the record's time, which never decreases.

**Fix.** It runs from that time or from when a consumer's round first sees the job, whichever is earlier. Storing the due time in the item would make a repeated `put` differ from the first.

**Test.** `ObjectLosses.ADelayEndsThoughTheLogsTimeIsAhead`.
