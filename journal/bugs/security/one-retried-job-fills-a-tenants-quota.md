# One retried job fills a tenant's quota

**Found by:** A model. It is open.

**How it showed:** One job awaited a retry in an hour. After 35 others had been finished and trimmed, a tenant with 2 MiB was full.

**Why it is open:** A hold has one floor, so nothing past the oldest open job is released, [as with a delayed job](one-delayed-job-fills-a-tenants-quota.md).

**Tried, and dropped:** A round copied a lane's oldest job to the end of the items, if that wasn't due for ten minutes, and then dropped the first. This case and the delayed one passed. But the job's ID and its receipts both name its first item:
- Once a trim had taken that, a producer's repeats failed as `trimmed`. After the window of IDs, one was accepted while the job still waited, so the queue had it twice.
- A late `ack` succeeded, and left the copy to be delivered.

A full quota is the lesser bug. A copy to another tag, which kept the ID, [lost jobs](one-delayed-job-fills-a-tenants-quota.md). So the item must stay where it is, which takes a hold that can keep single records below its floor.

**Test:** The case of this name, which is expected to fail.
