# A client that had seen a trim was refused a freed ID

**Found by.** a model trying to break the fixes for late calls.

**How it showed.** A client read a tag until it was forgotten, and began it anew with its usual first ID. That failed for good with `trimmed`, in 9 rounds of 10.

**Cause.** Only a trim's acknowledgement [waited](client-repeats-after-trimmed.md) for the clients' dates to run out. Reads showed the trim at once, and a retention's trim has no acknowledgement, so an ID that was reused within 100 ms of either was refused.

**Fix.** [The rule for dates](../records/slow-repeat-makes-a-second-record.md): the trim point comes ahead of the first page that may show it, even if only the replica has applied it yet. A client that has read nothing goes by the trim's age.

**Cost.** As there.

**Test.** `test_a_client_that_has_seen_a_trim_may_use_its_ids_at_once` in `tests/sdk/test_dates.py`, and the case of this name.
