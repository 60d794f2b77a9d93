# One record in a dispatcher's tag crashed every engine at every start

**Found by:** a model testing tokens and tenants.

**How it showed:** After one forged piece of a table, whose row had a list of parents that was cut short, both engines died with SIGSEGV in 6 of 6
starts.

**Cause:** Any client could append there, and `load_piece` kept the packed parents unchecked. Walking them ran past their end.

**Fix:** [The prefix is closed](../security/signal-token-ends-workflows.md). `load_piece` checks each row's ID and parents, and a table with a malformed piece is
made anew.

**Cost:** None beyond that.

**Test:** `StoredForgery` in tests/dispatcher/forgeries_test.cc.
