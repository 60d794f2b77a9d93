# An overloaded shard refused every tenant's links

**Found by:** The model that wrote [the admission by tenant](../../admission.md).

**How it showed:** While one tenant flooded a shard, 255 of another's 441 appends with a further tag there got `overloaded` (one run).

**Cause:** A primary's limit knew no tenants. An engine repeats a plain append that meets it, but not one with links.

**Fix:** An overloaded primary still takes records and links of the tenants that don't cause its loop's congestion, up to 256 KiB until the first of them is settled. In the same scene none of 452 appends was refused (one run).

**Cost:** A primary may hold that much more than its limit. If a flood reaches a shard only as links, and the loop itself keeps up, the flood isn't known by its tenant and may use that room up.

**Test:** The case of this name, which floods, and `LinksToAnOverloadedShard.OfAQuietTenantAreTakenUpToABound`.
