# A read with `limit=0` always said `more`

**Found by.** a model following the manual as a new user.

**How it showed.** A tag that never had a record gave `more: true`. With `wait`, the read returned at once.

**Cause.** Such a read lost its tag, and became a read of the tail.

**Fix.** It fetches one of the tag's records, and tells whether there was one.

**Cost.** It needs the tag's shard, and can fail with `trimmed`. A read of the tail has no tag, and is as before.

**Test.** `test_a_page_with_no_room_says_truly_whether_there_is_more` in `tests/sdk/test_long_reads.py`.
