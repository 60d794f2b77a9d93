# `gather` took a timeout for each 1,024 requests to a dead shard

**Found by.** a model testing the clients.

**How it showed.** With timeouts of 3 s, an append to a healthy shard behind 4,000 others landed after 9 s.

**Cause.** `gather` had a window of its own, in which [stuck calls](../clients/dead-shard-stalls-async-client.md) and blocking reads counted.

**Fix.** It uses the session's window. That append now lands after 0.8 s (measured once).

**Cost.** See there.

**Test.** `test_nor_do_the_requests_of_a_gather` in `tests/sdk/test_pending_calls.py`.
