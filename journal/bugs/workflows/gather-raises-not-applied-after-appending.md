# `gather` raised `not_applied` after it had appended

**Found by.** a model testing the clients.

**How it showed.** The 300th request of a generator was too large. `gather` raised `too_large`, `not_applied`, and 255 of its appends were in the log.

**Cause.** It sent requests while it was still building others.

**Fix.** It builds as many as may be pending before it sends any. An error in a later part has the outcome `unknown`.

**Cost.** Up to `max_pending_bytes` more memory, and the first request leaves later (reasoned).

**Tried in vain.** Building all of them first would need memory without bound for a long generator.

**Test.** `test_a_gather_with_a_bad_request_tells_what_it_has_done` in `tests/sdk/test_pending_calls.py`.
