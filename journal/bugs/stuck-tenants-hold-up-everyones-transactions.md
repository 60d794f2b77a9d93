# Many stuck tenants hold up everyone's transactions

**Found by:** The model that wrote [the admission of calls](../one-admission-for-calls.md).

**How it shows:** Twenty full tenants each try 20 transactions of 32 keys. Another tenant's transaction then takes 2.9 s, or gets `overloaded` if its timeout is 1 s. With three full tenants it isn't delayed.

**Cause:** A call keeps its memory until its handler ends, since reads can't be taken back. Tenants that hold little may pass the limit, but together only by as much again.

**Tried:** A tenant that holds nothing was always allowed one call. The case then passed in 0.1 s, but the engine's memory had no bound. `HttpIntake.ManyTenantsTakeTurnsWithinABound` had 103 restarts of 16 MiB under way in place of 8, so the change was taken back.

**Left to try:** A call could give back the part of its estimate that it hasn't used, once its reads have ended. That would raise the number of tenants for quotas, but not for a dead shard.

**Test:** The case of this name, which is expected to fail, and depends on speed.
