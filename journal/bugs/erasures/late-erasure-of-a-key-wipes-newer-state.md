# A late attempt to erase a key wiped its newer state

**Found by.** A model acting as a tester.

**How it showed.** An erasure timed out and was repeated. Then 100 were paid in, the first attempt arrived, and the key read as 0.

**Cause.** `state/clear` had no date, and each call draws its own ID.

**Fix.** It replaces, under [the rule for late attempts](../../late-api-calls.md): it does nothing if the key has changed since its date.

**Test.** `tests/sdk/test_late_routes.py`, and `LateAttempts.AClearingSparesALaterStateAndThenGetsItsTurn`.
