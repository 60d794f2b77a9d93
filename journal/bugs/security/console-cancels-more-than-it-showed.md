# The console cancelled more than it showed

**Found by:** a model acting as a tester.

**How it showed:** The dialog said that one workflow matched. Nine others then had a passing failure, and all ten were cancelled.

**Cause:** The request had only the filter and a date, which bounded the workflows' starts.

**Fix:** See [What a bulk call reaches](../../bulk-calls.md). It has the counted IDs too.

**Test:** `test_a_bulk_cancel_reaches_only_what_its_dialog_has_counted` in tests/console/test_pages.py.
