# A failed step freed the place of the limited step beside it

**Found by:** a model acting as a tester.

**How it showed:** A run makes a slow limited step beside one that fails, and its engine is stopped. The next dispatcher gave the place to another call while the slow step went on.

**Cause:** It took the end of any claim for the end of [the stopped engine's call](stopped-engines-calls-leave-their-limit.md).

**Fix:** It now follows all claims of that run. The place is free once the run has ended or failed and none of them is open, or at the timeout. So a dropped step keeps its place too.

**Test:** The `Orphaned` tests in tests/dispatcher/limits_test.cc, and the case of this name.
