# A step whose outcome couldn't be recorded ignored `attempts`

**Found by:** A model testing workflows on real processes.

**How it showed:** A step with `attempts=1` charged, and returned a set, or raised an error of over 1 MiB. The bank got 6 charges in 4 s, and the calls went on.

**Cause:** The outcome was encoded and appended outside the code that counts attempts.

**Fix:** It is encoded and measured inside, so such a failure counts as an attempt. An error's message is cut to fit. Without `attempts` the run fails at once,
as before, until the code is mended, unless the result is [too large](../workflows/workflow-value-of-1mib-is-refused.md).

**Cost:** Messages end at 131,072 characters. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_an_outcome_that_cannot_be_recorded_counts_as_an_attempt`.
