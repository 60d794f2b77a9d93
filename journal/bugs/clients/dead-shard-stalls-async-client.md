# Calls for a dead shard filled the Python client's window

**Found by.** a model testing the clients.

**How it showed.** With one shard down and 5,000 tasks waiting for it, the same client's append to a healthy shard timed out, "queued behind other operations".

**Cause.** A call kept its place among the 4,096 through all its retries.

**Fix.** A call gives its place up once it is stuck: when one that was sent 0.25 s later has been answered, or nothing has been for that long (`_window.py`).

**Cost.** In an outage the client passes a further window to the engine every 0.25 s, up to `max_pending` (reasoned). A call behind 100,000 stuck ones still waits about 6 s.

**Tried in vain.** Going by age alone was dropped on paper: a cluster that is only slow would get more than it can serve, and a long `gather` would time out.

**Test.** `test_tasks_that_wait_for_one_shard_hold_no_other_up` in `tests/sdk/test_pending_calls.py`.
