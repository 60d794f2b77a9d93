# `Metalog-Mark` didn't cover the numbers of `/v1/held`

**Found by.** a model testing the clients.

**How it showed.** `first` = 2 came with a mark whose number was 1. After a restore, a read with both got an empty page in place of 412, and so skipped a record.

**Cause.** The header is the C++ client's mark, which [held pages didn't raise](held-numbers-escape-the-mark.md).

**Fix.** See there.

**Cost.** None.

**Test.** `test_every_number_in_an_answer_counts_as_seen` in `tests/sdk/test_restore.py`.
