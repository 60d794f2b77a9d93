# A cancel of many waits froze the function's process

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** Cancelling a `gather` of 3,000 waits took over 30 s, in which the process served no other workflow. The release before took 1 to 2 s.

**Cause:** Once the first `Cancelled` had given the result, each turn looked at every pending wait, and searched a list for each.

**Fix:** Nothing is looked at while the cancel is being given, and afterwards each operation only once.

**Cost:** None. The case now takes about 1 s for each SDK, measured.

**Test:** The case of this name, whose verdict depends on speed. For Python, `test_a_cancel_of_twice_the_waits_takes_twice_the_work` in `tests/sdk/test_workflows.py` counts calls. TypeScript has only the case.
