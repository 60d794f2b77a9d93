# A full tenant's transactions held up reads

**Found by:** A model acting as a tester.

**How it showed:** With 60 transactions of 32 keys waiting on its quota, a tenant's `get_many` took 8 s. Three such tenants did the same to a fourth.

**Cause:** In [the new admission](../../one-admission-for-calls.md), commits and reads shared a line, and a commit keeps its memory while its appends are refused.

**Fix:** Commits have a line of their own. In every line, a tenant that holds next to nothing may go beyond the limit, up to as much again for all such tenants.

**Test:** `HttpIntake.StuckCommitsHoldUpNeitherReadsNorAnotherTenant`.
