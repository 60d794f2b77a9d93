# Dead letters filled a quota's whole reserve

**Found by.** A model that tested an earlier fix.

**How it showed.** After a large batch had used up its attempts, neither the queue nor its dead letters could be taken.

**Cause.** Their copies left no room for the value that drops the buried jobs.

**Fix.** They leave the reserve's last eighth. The rest are buried as trims make room. That alone failed the case, because a burial dropped its jobs only when all its appends had ended. Now each is dropped as it lands.

**Test.** `QuotaReserve.KeepsItsEndFromDeadLetters`, and the case of this name in tests/cases.
