# An acknowledgement that failed as `not_applied` dropped its job

**Found by.** A model acting as a tester.

**How it showed.** An engine stalled for longer than an acknowledgement's timeout. The call failed as `not_applied`, and the job was gone all the same.

**Cause.** A round changes the value for each acknowledgement, and then reads jobs for its takes. The doubt was set only before the append, so a call that timed out in between had none, and the value was still written.

**Fix.** `Waiter::decide` sets the doubt, so it covers every call of a queue, a lock or a position. It is cleared only when the round ends with no append in doubt.

**Test.** `ObjectLosses.AnAcknowledgementThatTimesOutInItsRoundIsInDoubt`.
