# An erased far-off job was delivered

**Found by:** A model acting as a tester.

**How it showed:** After `erase --upto --wait` on the items, the data was on three disks, and a take gave the job.

**Cause:** Its copy on the shelf had a higher number than `upto`.

**Fix:** [The shelf was taken back](../security/one-delayed-job-fills-a-tenants-quota.md) before any release had it.

**Cost:** None.

**Test:** The case of this name.
