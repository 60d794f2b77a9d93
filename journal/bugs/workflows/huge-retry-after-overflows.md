# A huge `Retry-After` overflowed

**Found by:** A model acting as tester, by reading. A test then showed it.

**How it showed:** Python's `RetryAfter("1e308")` failed the run with an `OverflowError`, so the step got no pause. TypeScript recorded a pause of 10^20 seconds as it came.

**Cause:** Only infinity was refused, and Python's check came before the seconds were turned into milliseconds.

**Fix:** A pause of over 10^12 seconds names no time, and so gives a minute.

**Test:** `test_a_headers_value_gives_its_pause_or_else_a_minute`.
