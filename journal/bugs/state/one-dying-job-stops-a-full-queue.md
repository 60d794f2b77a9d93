# One large dying job kept a small quota full

**Found by.** A model that tested an earlier fix.

**How it showed.** Jobs of 50 kB filled 256 KiB, and the first used up its attempts. It never became a dead letter, and no trim passed it.

**Cause.** [A first fix](dead-letters-fill-the-reserve-for-good.md) gave dead letters only half of the reserve, and this one was larger.

**Fix.** They get seven eighths, which also leaves them room behind signals. That is enough for a job of under 9% of the quota. With a larger one, an admin may have to raise the quota.

**Test.** `QuotaReserve.KeepsItsEndFromDeadLetters`.
