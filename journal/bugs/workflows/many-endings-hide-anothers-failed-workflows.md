# Many endings hid another tenant's failed workflows

**Found by:** a model acting as a tester.

**How it showed:** While one client ended 150,000 labelled workflows, up to 9 of another's 50 failed ones never got into its list.

**Cause:** Past 250,000 unwritten entries, the index dropped results for good.

**Fix:** An index that is so far behind takes no more results. Once it has written what it has, it reads the saved table and the notes again by itself. No table is saved past it.

**Cost:** A second copy of the table while it catches up. A list still lags by as much as the index does.

**Test:** `Finding.AnIndexThatFallsBehindLosesNothing` in tests/dispatcher/finding_test.cc.
