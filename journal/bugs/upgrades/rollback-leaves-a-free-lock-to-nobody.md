# A rollback left a free lock to nobody

**Found by.** A model acting as a tester.

**How it showed.** An engine went back to 0.4.0 while a lock had 30 waiters. The lock then stayed free for 41 s, and they got it in a random order.

**Cause.** [Tickets](../dispatcher/woken-engine-takes-a-waiters-place.md) were written with no gate, since the value kept its layout. Release 0.4.0 took each place for a dead waiter's.

**Fix.** Places have tickets only from cluster version 2 on. The engine's loops tell its HTTP threads the version, so no call asks the leader.

**Cost.** Until the upgrade is finalized, waiters can lose their places as in 0.4.0.

**Test.** `Waiters.HavePlainPlacesAtVersionOneAndKeepThemAfterIt`.
