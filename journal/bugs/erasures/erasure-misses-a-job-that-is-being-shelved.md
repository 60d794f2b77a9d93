# An erasure missed a job that was being shelved

**Found by:** A model acting as a tester.

**How it showed:** A scan gave jobs whose items had been erased just after their `put`.

**Cause:** The copy was read before the erasure, and appended after it.

**Fix:** [The shelf was taken back](../security/one-delayed-job-fills-a-tenants-quota.md) before any release had it.

**Cost:** None.

**Test:** The case of this name.
