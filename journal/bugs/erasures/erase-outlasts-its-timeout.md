# An erase could take twice its timeout

**Found by.** a model testing the clients.

**How it showed.** An erase with a timeout of 4 s failed after 7 s. A trim and a release did the same.

**Cause.** The read of the tail and the command each got the whole timeout.

**Fix.** The command gets what is left. In C++ the read is now an attempt of the operation itself, as the request for an append's date is.

**Cost.** None.

**Test.** `test_an_erase_has_one_timeout_for_its_two_requests` in `tests/sdk/test_late_calls.py`.
