# Advice for reads hid an append's doubt

**Found by.** a model testing the clients.

**How it showed.** An append had landed, and its message ended `(it may or may not have taken effect); read on with --after 1`. Scripts are told to look at the end.

**Cause.** Every `trimmed` got that advice.

**Fix.** Only `read` and `latest` give it.

**Cost.** None.

**Test.** `test_only_a_read_is_told_where_to_read_on` in `tests/commands/test_records.py`.
