# An engine that woke sent a waiter to the end of the line

**Found by.** A model acting as a tester.

**How it showed.** The waiter had gone on through another engine. Its old attempt then ended, and the order became 2, 3, 1.

**Cause.** An ended attempt took its call's ID out of the line, and the other attempt joined anew.

**Fix.** Each place has a ticket, which the waiter's engine remembers, so it returns to the same place. The ticket is part of the place's text, which release 0.4.0 takes for another waiter's ID, so the value keeps its format.

**Cost.** If the lock is released in the moment between the two rounds, the next waiter still goes first. Tickets [need cluster version 2](../upgrades/rollback-leaves-a-free-lock-to-nobody.md).

**Test.** `Waiters.KeepTheirPlacesWhenAnEarlierAttemptEnds`.
