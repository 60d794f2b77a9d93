# Cancelled reads kept a follower waiting

**Found by.** A model acting as a tester.

**How it showed.** After 8,000 cancelled reads with a long wait, the engine refused each of that client's blocking reads as `overloaded`.

**Cause.** The SDKs withdrew only calls of the API, so the engine kept the reads until their waits ended.

**Fix.** They withdraw any request that waits. An index by number would cost every read, so the engine searches the clients' lists once for 64 withdrawals. An engine of 0.4.0 ignores such a withdrawal.

**Cost.** Up to 63 cancelled reads stay on each loop.

**Test.** `test_the_engine_ends_the_reads_that_were_cancelled` in tests/sdk/test_pending_calls.py.
