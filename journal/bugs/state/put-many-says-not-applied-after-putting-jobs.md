# `put_many` said `not_applied` after it had put jobs

**Found by.** A model acting as a tester.

**How it showed.** While an engine was cut off from a primary, calls with one reused ID failed as `not_applied`, and their new jobs were in the queue.

**Cause.** A duplicate was taken for another call's job, but the engine's own second attempt gets that answer too.

**Fix.** Any success among a call's appends, a duplicate included, makes its failure `unknown`. That covers the batch that comes before the single puts, and a `put` that is refused since its job's dead letter is gone.

The other calls of several parts were read for the same mistake. Both SDKs had it in `cancel` with `stop_steps`, and from the second page on in `retry_all`, `cancel_all` and `move_all`.

**Cost.** Some failures that had no effect now say `unknown`. Nothing in a duplicate tells whose it is.

**Test.** `test_a_reused_id_is_named_and_stops_no_other_job` in `tests/objects/test_many_jobs.py`, and `tests/sdk/test_partial_calls.py`.
