# A full tenant's first take was refused for ever

**Found by.** A model that tested an earlier fix.

**How it showed.** A producer filled the quota before any consumer had started. Every take then timed out.

**Cause.** The quota's reserve knew a take by its batch's first record, and [the record of a lease](../../late-api-calls.md#leases) had come to precede that.

**Fix.** It knows that record too.

**Test.** `QuotaReserve.IsOpenToAQueuesFirstTake`.
