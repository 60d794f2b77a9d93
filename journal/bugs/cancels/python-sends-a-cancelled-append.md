# An append was sent after it had been cancelled

**Found by.** a model testing the clients.

**How it showed.** A call was cancelled while the client asked for its date. Its record was sent 0.3 s later, and landed.

**Cause.** Neither the answer with the date nor a connection that had just been established looked at whether the caller still waited.

**Fix.** No attempt is made or sent for a caller that has gone.

**Cost.** None.

**Test.** `test_a_cancelled_append_is_not_sent_afterwards` in `tests/sdk/test_pending_calls.py`.
