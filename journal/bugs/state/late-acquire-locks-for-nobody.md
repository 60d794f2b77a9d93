# A late `acquire` took the lock for nobody

**Found by.** A model acting as a tester.

**How it showed.** Its client had got the lock through another engine, and released it. The next caller then waited for a lease of an hour.

**Cause.** The lock knew a call's ID only while that held it or waited.

**Fix.** One ID and date get one lease, under [the rule for late attempts](../../late-api-calls.md). And a lock that is granted after its caller has gone is freed at once.

**Test.** `LateAttempts.AnAcquireGetsTheLockAgainOnlyWithANewDate`, `LateAttempts.ALockIsFreeAgainWhereverItsCallerGivesUp`, and `tests/sdk/test_late_routes.py`.
