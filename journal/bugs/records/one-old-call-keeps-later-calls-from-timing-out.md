# One old call kept later calls from timing out

**Found by:** a model acting as a tester.

**How it showed:** After a function's timeout was lowered, a lost call wasn't repeated while an older call was open.

**Cause:** Only the oldest call was checked, though each has its own timeout.

**Fix:** Open calls are ordered by their deadlines.

**Test:** `Dispatched.ACallTimesOutThoughAnOlderOneHasALongerTimeout` in tests/dispatcher/stalls_test.cc.
