# The listing token read all tenants' trace IDs

**Found by.** A model acting as a tester.

**How it showed.** A token with `--read '$workflows/'` found them in the dispatchers' saved tables.

**Cause.** Release 0.6.0 added each workflow's version and `traceparent` to its row, and the engine showed those tags whole.

**Fix.** The engine empties both fields for such a token. Hiding the tables would have ended `workflows list` for it, since the command reads them itself. Leaving the fields out of new tables would have needed a format, and lost them at a failover. So the rows' layout moved to `common/wire`.

**Cost.** The engine copies each piece that such a token reads.

**Test.** The case itself.
