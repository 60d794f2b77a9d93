# A flood of requests for the metrics stalled the HTTP API

**Found by:** a model testing tenants and limits.

**How it showed:** 5,000 connections without a token each asked for `/metrics` 20 times. A tenant's HTTP appends ran into their timeout of 10 s.

**Cause:** One probe served all who had asked, but the text was rendered anew for each, in one handler on the API's thread.

**Fix:** The prober's thread renders each text once. At most 64 callers of a thread wait for the metrics or the trace, and further ones get 429.

**Cost:** During such a flood a real monitor may get 429 too. `/healthz` has no such bound.

**Test:** `test_a_crowd_that_asks_for_the_metrics_at_once_is_bounded` in tests/http/test_monitoring.py.
