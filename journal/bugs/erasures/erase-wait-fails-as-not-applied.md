# A failed wait denied its erasure

**Found by.** a model testing the clients.

**How it showed.** An erase with a wait had erased the data when its engine became unreachable. It failed with `not_applied`, and the command line gave neither a doubt nor a code.

**Cause.** Each poll was a call of its own, whose error was passed on.

**Fix.** Once a command has been accepted, or an attempt is in doubt, every later failure of the call is `unknown`. The `member` commands share that code.

**Cost.** None.

**Test.** `test_a_wait_that_fails_does_not_deny_its_erasure` in `tests/sdk/test_late_calls.py`.
