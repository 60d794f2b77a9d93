# `erase --key` hid that it had cleared the state

**Found by:** a model testing the clients.

**How it showed:** The engine went between the clearing and the erasure, and the error had no mark of doubt.

**Cause:** The second request's error was returned as it was.

**Fix:** It goes through `failure_of_wait`, as the later requests of the C++ client's other calls do.

**Cost:** None.

**Test:** `test_a_key_that_was_cleared_is_not_denied_if_its_erasure_fails` in tests/sdk/test_late_calls.py.
