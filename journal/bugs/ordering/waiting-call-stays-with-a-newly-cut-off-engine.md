# A waiting call stayed with an engine that had just been cut off

**Found by.** A model acting as a tester.

**How it showed.** A `take` with `wait` was served after 20 s, though its job was there and a second engine worked.

**Cause.** Only the reads between rounds were bounded by the caller's timeout. A round's own had 10 s each, and the call's deadline includes its wait.

**Fix.** A call that waits fails as `unavailable` if no round has ended within its timeout, or within a second if that is longer. Its client then goes on through another engine.

**Test.** `Waiters.AreSentAwayIfTheirFirstRoundHangs`.
