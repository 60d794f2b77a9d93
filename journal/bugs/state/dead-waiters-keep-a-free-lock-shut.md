# Dead waiters kept a free lock shut for a second each

**Found by.** A model acting as a tester.

**How it showed.** An engine died with 100 waiters. `acquire(wait=30)` then gave None, though nobody held the lock.

**Cause.** Only a waiter's own engine took it out of the line, and each got a promise of a second.

**Fix.** After three promises have lapsed in a row, the line is emptied for a second, and live waiters return by their [tickets](../dispatcher/woken-engine-takes-a-waiters-place.md). Doing so after the first would cost their places to all who are just failing over.

**Test.** `Waiters.OfADeadEngineDelayTheOthersByAFewSecondsInAll`.
