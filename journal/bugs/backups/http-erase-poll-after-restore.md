# Polling an erasure across a restore erased new records

**Found by.** a model testing the clients.

**How it showed.** An erase answered `upto: 6` with a mark whose number was 1. After a restore, the poll with both got 200, and erased a record of the new history.

**Cause.** The header is the C++ client's mark, which [an erasure's answer didn't raise](../lifetime/held-numbers-escape-the-mark.md).

**Fix.** See there.

**Cost.** None.

**Test.** `test_every_number_in_an_answer_counts_as_seen` in `tests/sdk/test_restore.py`.
