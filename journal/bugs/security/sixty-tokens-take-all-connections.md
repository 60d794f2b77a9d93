# Many tokens took all of an engine's connections

**Found by:** a model testing tenants and limits. The manual named it as a limit.

**How it showed:** 100 tokens held 3,560 idle connections of an engine with 4,096 files, and a further tenant's append failed as `overloaded`.

**Cause:** The acceptor only refused newcomers. Each tenant leaves part of what is free, but enough of them leave nothing.

**Fix:** When a full engine refuses a tenant that has no connection, each loop closes the quietest connection of the largest tenant. The refusal may
be retried, and the largest tenant is past its share, so it can't take the place back.

**Cost:** The largest tenant's client has to reconnect, and retries what was in flight. Tenants with fewer than four connections are left alone, so a
quarter as many tokens as files can still fill an engine. So long as binary clients fill it, HTTP calls get 429.

**Test:** `test_many_tokens_idle_connections_give_way_to_a_token_that_has_none` in tests/http/test_crowds.py.
