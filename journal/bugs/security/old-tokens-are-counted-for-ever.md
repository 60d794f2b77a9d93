# Old tokens were counted for ever

**Found by:** A model acting as a tester.

**How it showed:** An HTTP caller made one request before `secret --add`. `metalog_client_connections_with_old_tokens` then stayed at 1, so the operator couldn't tell when to go on.

**Cause:** An engine kept its own sessions for the last 16 tokens open, with no time limit.

**Fix:** It lets go of them after ten seconds.

**Cost:** A token that is in use reconnects inside the engine at most once in ten seconds.

**Test:** `test_an_http_caller_that_has_gone_is_not_counted_among_the_old_tokens` in `tests/dispatcher/test_tenants.py`.
