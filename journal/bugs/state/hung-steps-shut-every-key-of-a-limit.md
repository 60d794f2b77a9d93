# Hung steps shut every key of a limit

**Found by:** a model acting as a tester.

**How it showed:** A step hung for 100 customers. Another customer's workflow waited for 15 timeouts, with 63 of 64 places free.

**Cause:** Queued suspects kept their permits, and only 64 gates of a limit may have unused ones.

**Fix:** Suspects and retries queue without a permit, and ask for one at the head of their queue. That place is kept for up to 250 ms, and whoever is admitted later goes ahead of the queue.

**Rejected, by reasoning:** Making every permit only as its call begins. Each dispatcher would keep a function's places for waiters whose limit is full elsewhere: with a limit of 20 and three dispatchers, 40 of 64 places would lie idle. Not counting the suspects' gates was rejected too, since each has a bid in every beat.

**Not covered:** A function that is full of first calls can still hold the 64 turns of a limit that it shares with another function.

**Test:** `Limited.HungStepsOfManyKeysHoldUpNoOtherKey` in tests/dispatcher/limits_test.cc.
