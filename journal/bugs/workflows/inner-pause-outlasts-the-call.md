# An inner step's `RetryAfter` held its process past the call's timeout

**Cause:** The outer step's function is under way meanwhile, so the run didn't suspend. Each timeout added a twin that waited as well.

**Fix:** The run suspends just before the call's timeout. A shorter pause still holds the process.

**Test:** `test_an_inner_steps_pause_holds_its_process_for_less_than_a_timeout`.
