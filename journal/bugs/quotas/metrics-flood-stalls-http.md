# A flood of requests for the metrics stalled the HTTP API

**Found by:** a model testing tenants and limits.

**How it showed:** 5,000 connections without a token each asked for `/metrics` 20 times. A tenant's HTTP appends ran into their timeout of 10 s. After a first fix one still took 1.6 s, as it did beside a flood of `/healthz`.

**Cause:** One probe served all who had asked, but the text was rendered anew for each, in one handler on the API's thread. And each round of that thread served a request of all 5,000, while a
tenant's first call takes a dozen rounds or more. So it ended only with the flood.

**Fix:** The prober's thread renders each text once. At most 64 callers of a thread wait for the metrics or the trace, and further ones get 429. A connection whose request had no valid token waits in a line
before its next, and 16 leave that in a round. The longest append now takes 0.1 to 0.3 s (measured three times, on a busy machine).

**Cost:** During such a flood a real monitor may get 429 too, and waits its turn on a connection that it has used before.

**Tried in vain:** The remaining 1.6 s were first put down to the busy machine, since the control was as slow. The control had the same cause.

**Test:** `test_a_crowd_that_asks_for_the_metrics_at_once_is_bounded` in tests/http/test_monitoring.py, and `Strangers.*` in tests/security/strangers_test.cc, which counts turns and not time.
