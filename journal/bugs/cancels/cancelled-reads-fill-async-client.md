# Cancelled calls stayed pending

**Found by.** a model testing the clients.

**How it showed.** 3 s after `max_pending` blocking reads had been cancelled, an append failed as `overloaded`.

**Cause.** Only an answer or the deadline released an operation.

**Fix.** A cancelled call withdraws its operation.

**Cost.** The engine still kept a blocking read, [which was a bug too](cancelled-reads-keep-a-follower-waiting.md).

**Test.** `test_a_cancelled_call_is_no_longer_pending` in `tests/sdk/test_pending_calls.py`.
