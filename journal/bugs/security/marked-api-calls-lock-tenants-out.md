# Calls with a mark used up an engine's files

**Found by:** A model acting as a tester.

**How it showed:** One connection had 15,000 blocking `api` reads with a mark. All 4,096 files were open, and other tenants were refused.

**Cause:** Only an HTTP connection reserved the files of a marked call's session.

**Fix:** [The one admission](../../one-admission-for-calls.md) reserves them, however the call came.

**Test:** `HttpIntake.MarksTakeTheirTenantsFiles`.
