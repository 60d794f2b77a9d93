# One retried job fills a tenant's quota

**Found by:** A model. It is open.

**How it showed:** One job awaited a retry in an hour. After 35 others had been finished and trimmed, a tenant with 2 MiB was full.

**Why it is open:** A hold has one floor, so nothing past the oldest open job is released, [as with a delayed job](one-delayed-job-fills-a-tenants-quota.md).

**Test:** The case of this name, which is expected to fail.
