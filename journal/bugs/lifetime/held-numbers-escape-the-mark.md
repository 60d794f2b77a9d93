# A number from the list of holds didn't raise the mark

**Found by.** a model testing the clients.

**How it showed.** A client learned `first` = 7 from `held`, and a restore took 7 back. It was never told `restored`, and its `release(tag, before=8)` gave up a held record of the new history.

**Cause.** Only pages, appends and some errors raised the mark by which an engine notices a restore.

**Fix.** All three clients raise it to every number that an answer shows: a held tag's `first`, the number before a `trimmed` error's point, and an erasure's `upto`.

**Cost.** None.

**Test.** `test_every_number_in_an_answer_counts_as_seen` in `tests/sdk/test_restore.py`.
