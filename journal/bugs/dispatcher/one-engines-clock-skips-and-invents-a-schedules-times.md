# One engine's wrong clock skipped and invented a schedule's times

**Found by.** A model acting as a tester.

**How it showed.** Through an engine whose clock was an hour ahead, a new schedule started nothing, an edit kept its old input, and a pause's times all got workflows. Through one that was behind, a new schedule started the past hour's times.

**Cause.** A change was dated by the engine's clock, and the scheduler goes by the log's. So an hour of the future was stored as owed.

**Fix.** A change takes its time from a record that it appends first. See [the decision](../../the-logs-time.md). A schedule that has such owed times already is mended by `unschedule` and `schedule`.

**Cost.** One more append and one more read for each change.

**Test.** The case itself.
