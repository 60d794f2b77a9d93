# A follower skipped records that were forgotten

**Found by.** a model trying to break the fix for paged reads.

**How it showed.** A follower had a tag's first record. The tag got three more, `trim --forget` passed them, and it got a fifth. The follower gave the first and the fifth, with no error.

**Cause.** [The earlier fix](../records/paged-read-ends-early.md) looked only after a page with `more`. A follower that had caught up went on with a plain read, to which a forgotten tag is a new one.

**Fix.** A follower's read is now a request of its own, `Follow`, which says that its caller must miss nothing past `after`. Over HTTP, a read with `wait` and a position is one. The replica answers `trimmed` in two cases.

- The tag has a void marker past that position. The index keeps those for 30 s after a forgetting, for late appends, so for that long the answer is exact.
- Such a marker may be gone, and the tag has no record or marker that shows it was not forgotten. That [may stop a follower in vain](old-forgetting-stops-a-reader.md).

A follower that waits in an engine moves on with the log, so others' forgettings don't reach it. A first read from position 0 is a plain one.

**Cost.** A new request, so the clients' `follow` of a tag needs servers of this release. A read from below the trim point takes the replica's slower path and up to three more lookups (reasoned).

**Tried in vain**, on paper. Failing whenever the newest forgetting lies past the position needs no help from storage, but would stop every follower of a quiet tag that is between two reads at a `trim --forget`.

**Test.** `test_a_follower_that_has_caught_up_is_told_just_if_its_own_records_are_forgotten` in `tests/sdk/test_long_reads.py`, and `tests/sim/stories/followers_test.cc`.
