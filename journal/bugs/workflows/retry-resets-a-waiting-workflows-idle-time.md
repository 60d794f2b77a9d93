# A retry reset a waiting workflow's idle time

**Found by:** a model acting as a tester.

**How it showed:** After `retry_all`, a search for idle workflows missed all the stuck ones.

**Cause:** The extra run suspends again, and every suspension counted as activity.

**Fix:** Of suspensions between which lie only retries and failures, and no timer's end, the oldest counts. The tables keep a lower bound, and the history decides.

**Test:** `Finding.ARetryOfAWaitingWorkflowIsNoActivity` in tests/dispatcher/finding_test.cc.
