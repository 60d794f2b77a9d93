# One record in a dispatcher's tag stopped a partition's workflows

**Found by:** a model testing tokens and tenants.

**How it showed:** After a plain append of `hello` to a table's tag and a restart, no workflow of that partition ran, and `status --check` passed.

**Cause:** Any client could append there. The tag's last record named no table, and the partition tried to load it for ever.

**Fix:** [The prefix is closed](../security/signal-token-ends-workflows.md). A last record that is no piece now means that there is no table, so a census finds
the workflows, and the next table follows that record.

**Cost:** None beyond that.

**Test:** `StoredForgery` in tests/dispatcher/forgeries_test.cc.
