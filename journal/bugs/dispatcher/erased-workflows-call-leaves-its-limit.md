# After a crash, the call of an erased or trimmed workflow no longer counted

**Cause:** The search for a lost dispatcher's calls goes by claims, and those were gone.

**Fix:** [The limits stay shut until such a call has timed out](../../answers-and-places.md#calls-whose-records-are-gone).

**Test:** `HungCall.CountsThough...` in tests/dispatcher/limits_test.cc. `RandomLimits` now erases workflows too.
