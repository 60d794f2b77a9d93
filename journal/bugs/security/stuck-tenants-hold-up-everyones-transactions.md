# Many stuck tenants held up everyone's transactions

**Found by:** The model that wrote [the admission of calls](../../one-admission-for-calls.md).

**How it showed:** Twenty full tenants each tried 20 transactions of 32 keys. Another tenant's transaction of two keys then took 2.9 s, or got `overloaded` if its timeout was 1 s.

**Cause:** A call keeps its memory until its handler ends, since reads can't be taken back. Tenants that hold little may pass the limit, but together they could only by as much again.

**Tried:** A tenant that holds nothing was always allowed one call. The case then passed in 0.1 s, but the engine's memory had no bound. `HttpIntake.ManyTenantsTakeTurnsWithinABound` had 103 restarts of 16 MiB under way in place of 8, so the change was taken back.

**Fix:** Behind that room lies a last reserve of the same size, in which a tenant may hold a thirty-second of what is left. No number of large calls can enter it, so small ones get through, and memory keeps a bound.

**Cost:** Each kind of call may gather 192 MiB by default, in place of 128.

**What remains:** Beside so many stuck tenants, a transaction of more than 16 keys still waits. Stuck calls of about a hundred tenants can also fill the reserve, if they are small. Any bound on memory has such a number, since a stuck call looks like any other when it begins.

**Test:** The case of this name, `HttpIntake.NoNumberOfTenantsWithStuckLargeCommitsHoldsUpASmallOne` and `HttpIntake.SmallCallsOfManyTenantsHaveABoundToo`.
