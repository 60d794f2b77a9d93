# Consumers and a lock's waiters stayed on a cut-off engine for 24 s

**Found by.** A model acting as a tester.

**How it showed.** A client's follower moved on after 3 s, and they didn't.

**Cause.** The read that watches for them had the default timeout, and its failure was ignored. The next round then took as long again to fail.

**Fix.** That read takes the shortest timeout of the waiting calls. If it fails as `unavailable`, so do they, and they keep their places in a lock's line.

**Test.** `Waiters.AreSentAwayByAnEngineThatCannotReachTheLog`.
