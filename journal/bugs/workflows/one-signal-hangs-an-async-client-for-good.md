# One signal could hang an `AsyncClient` for good

**Found by.** a model trying to break [the fix for garbled appends](python-signal-corrupts-data.md).

**How it showed.** A handler's exception struck at the entry of the callback that sends a turn's calls, before its `try`. Later calls were never sent, and never timed out.

**Cause.** Only that callback reset the count by which it is scheduled. A lost alarm would have latched in the same way.

**Fix.** No single callback is relied on. A turn's first call sets the alarm, which also does that callback's work, and every alarm is set twice.

**Cost.** A second timer whenever the alarm moves (reasoned). After a lost callback, calls wait for the alarm, at most half of the silence limit.

**Test.** `test_a_callback_that_never_begins_strands_no_call` in `tests/sdk/test_interruptions.py`.
