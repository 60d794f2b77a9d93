# A delayed `apply` or `put` counted twice

**Found by.** A model acting as a tester.

**How it showed.** First attempts arrived after a trim and the window of IDs. Six calls made 11 charges, and an acknowledged job came again.

**Cause.** No SDK dated these calls, and the engine gave the stray operation to another caller's turn.

**Fix.** They are dated under [the rule for late attempts](../../late-api-calls.md). A turn names the oldest date of its operations, so its commit carries that through any engine.

**Test.** `tests/sdk/test_late_routes.py`, and `LateAttempts.NoOtherCallerCommitsAnOperationWhoseIdIsGone`.
