# The console signalled another event

**Found by:** a model acting as a tester.

**How it showed:** A dialog was opened for `address-checked`. The workflow moved on, and confirming sent `refund-approved`.

**Cause:** A field that nobody has typed in follows its default, and that came from the live page.

**Fix:** Every dialog keeps the fields and the action with which it was opened.

**Test:** `test_a_dialog_keeps_its_fields_while_the_workflow_moves_on` in tests/console/test_pages.py.
