# An idle client took an old date for a new one

**Found by.** a model trying to break the fixes for late calls.

**How it showed.** Python's `Client` read a record by its number and was then idle. A second after a trim, its new append with a freed ID failed for good with `trimmed`.

**Cause.** The read had asked for a date in passing. That answer came after the page, lay in the socket, and counted as fresh when the next call found it. A blocked event loop did the same in every client. It came with [the fix](../lifetime/client-repeats-after-trimmed.md) that made such a refusal final.

**Fix.** [The rule for dates](../records/slow-repeat-makes-a-second-record.md): reads no longer ask in passing, and an append that is refused for a trim which is older than its call goes on with that date.

**Cost.** Such an append is sent twice (reasoned).

**Test.** `test_so_is_one_whose_date_was_long_on_its_way` in `tests/sdk/test_dates.py`, and the case of this name.
