# Waiters took a lock from its live holder

**Found by.** A model acting as a tester.

**How it showed.** With no fault, 500 functions with a token each began to wait for a lock. The holder's renewals timed out, and a waiter got the lock while the holder was in its block.

**Cause.** Each token has objects of its own, so 500 writers raced to join the line. Each that kept losing asked for priority, which broke all the others' conditions again.

**Fix.** Objects of one thread that have lost a race try again one at a time. Renewals, releases and acknowledgements go first, and a lock's waiters by their tickets. Only a lost race leads there, so a token with no right to the tag can hold nobody up. One that a quota holds back loses its pass after 250 ms.

**Test.** `Waiters.WithATokenEachLeaveTheHolderRoomToRenew`.
