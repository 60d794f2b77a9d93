# A busy function bunched a rate limit's calls

**Found by:** a model acting as a tester.

**How it showed:** Under one call in 5 s, two came 0.01 s apart after the function had been full.

**Cause:** A start was spent when its permit was made, however late that was used.

**Fix:** A call that begins late moves the reservation in the log to one interval after itself. Each engine may still have one late permit of its own.

**Rejected:** Letting the permit expire. A function that always has a backlog would then never make a limited call.

**Test:** `Limited.AFullFunctionDoesNotBunchARatesCalls` in tests/dispatcher/limits_test.cc.
