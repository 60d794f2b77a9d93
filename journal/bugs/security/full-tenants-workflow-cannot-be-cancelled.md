# A full tenant couldn't cancel its workflow

**Found by:** A model acting as a tester.

**How it showed:** Signals took a tenant a quarter over its quota. Each cancel then got `disk_full`, so a charge wasn't refunded.

**Cause:** Signals could use the whole reserve.

**Fix:** They get half, by [the same rule as for jobs](../state/producers-fill-a-queue-past-all-takes.md).

**Test:** `TenantQuotas.JobsAndSignalsLeaveTheReserveToWhatEndsWork`.
