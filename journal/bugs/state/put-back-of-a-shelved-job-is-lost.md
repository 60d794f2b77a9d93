# A shelved job that was put back got lost

**Found by:** A model acting as a tester.

**How it showed:** After an engine was killed, 10 of 52 dead letters were called duplicates when they were put back, and then acknowledged.

**Cause:** The shelf's label answered for the ID, though the job had died.

**Fix:** [The shelf was taken back](../security/one-delayed-job-fills-a-tenants-quota.md) before any release had it.

**Cost:** None.

**Test:** The case of this name.
