# RetryAfter inside a TaskGroup was ignored

**Found by:** A model acting as a reader of other systems' bug reports.

**How it showed:** Five calls in two seconds used up the step's attempts. So did `RetryAfter("120")`, by a `TypeError`.

**Cause:** Only the outermost error was looked at, and only a number was taken.

**Fix:** The longest `RetryAfter` in a group or among the causes counts. It takes a header's seconds or date. Anything else pauses for a minute and says so, since raising would use the attempts up.

**Test:** The case of this name, and `tests/sdk/test_workflow_pauses.py`.
