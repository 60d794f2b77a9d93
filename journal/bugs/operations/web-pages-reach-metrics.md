# Web pages reached the metrics of a cluster without tokens

**Found by:** a model testing tenants and limits.

**How it showed:** With an `Origin` and a foreign `Host`, `/v1/tail` got 403, but `/metrics`, `/trace` and `/healthz` got 200.

**Cause:** Those were admitted before the check, which only engines had.

**Fix:** Every node makes that check for them too.

**Cost:** On loopback and without tokens, a monitor must ask for `localhost` or an address, as other callers do.

**Test:** `test_no_role_tells_a_web_page_anything` in tests/http/test_monitoring.py.
