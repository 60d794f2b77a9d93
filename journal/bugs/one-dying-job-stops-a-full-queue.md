# One large dying job kept a small quota full

**Found by.** A model that tested an earlier fix.

**How it showed.** Jobs of 50 kB filled 256 KiB, and the first used up its attempts. It never became a dead letter, and no trim passed it.

**Cause.** [Dead letters had to fit into half of the reserve](dead-letters-fill-the-reserve-for-good.md), and this one was larger.

**Fix.** One that begins within the half may end within seven eighths. That is always enough for a job of under 9% of the quota, and so for any job from about 700 KiB on. Below that, an admin may have to raise the quota.

**Test.** `QuotaReserve.GivesDeadLettersOnlyItsHalf`.
