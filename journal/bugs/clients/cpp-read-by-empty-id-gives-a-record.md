# A C++ read by an empty ID gave another record

**Found by.** a model following the manual as a new user.

**How it showed.** `Read::by_id("account/7", "")` gave the record `deposit-1`, which a caller would take for its own.

**Cause.** An empty `Read::id` means no filter.

**Fix.** `by_id` marks its read, and an empty ID is then `invalid`, as in the other clients.

**Cost.** None.

**Test.** The reads by ID in `tests/client/cluster_test.cc`.
