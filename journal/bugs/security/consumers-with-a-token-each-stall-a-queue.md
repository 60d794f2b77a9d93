# Consumers with a token each stalled a queue

**Found by.** A model acting as a tester.

**How it showed.** 300 consumers got 88 to 251 of 1,000 jobs in 40 s, and acknowledgements timed out.

**Cause.** [The same as for a lock](../state/waiters-take-a-lock-from-its-live-holder.md).

**Fix.** The same. All 1,000 now take 12 s, and no call fails. With one token they take half a second, since only one token's calls share a round.

**Test.** `Waiters.WithATokenEachLeaveTheHolderRoomToRenew`.
