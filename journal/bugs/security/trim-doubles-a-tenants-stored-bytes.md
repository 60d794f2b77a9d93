# A trim doubled a tenant's stored bytes

**Found by:** A model acting as a tester.

**How it showed:** A trim inside a held batch of 1.5 MiB raised the count to 2.9 MiB, and the tenant's appends got `disk_full`.

**Cause:** The census counted held records below the trim point, and the bucket in which that point lay stayed whole.

**Fix:** The leader leaves out the held bytes that must be in that bucket: those of tags that began after the last dropped bucket, and any beyond what the earlier census and the dropped buckets had. It never leaves out more than the bucket has. So a trim can't raise the count of a tenant's own bytes.

Counting each tenant only up to its last dropped bucket would be exact. But that takes a walk of all held tags for each tenant, and a new field in the metalog's state. What remains is an error of at most one bucket, until the next trim.

**Test:** `TenantQuotas.ATrimInsideAHeldBatchCountsItOnce`.
