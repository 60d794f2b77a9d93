# An engine's crash lost a quota's count

**Found by:** A model.

**How it showed:** An engine was killed just after each of three appends of 1 MiB. The tenant's quota counted none of them.

**Cause:** An engine kept up to 200 ms of its counts only in memory, however large they were. The leader then did the same.

**Fix:** The leader answers a report of bytes only once they are committed. An engine's loop acknowledges at most 64 KiB of a tenant, or 1/32 of a smaller quota, ahead of that answer. Further acknowledgements wait for it.
A report leaves at half of that slack, so a flow of small appends never waits. An engine that is stopped reports all first.

**Rejected:** No slack at all. Every small append would take two commits, and every busy loop would send the leader a report for each. The count still wouldn't be exact, since only the dead engine knew of the appends that it had yet to answer.

**Cost:** Under a limit on stored bytes, appends past the slack take one more commit of the metalog, and up to 6 ms for batching. A wait ends after 2 s or half of the call's remaining time, since a count isn't worth a failed append.

**Test:** `TenantQuotas.ACrashOfAllNodesHidesAtMostTheSlack`, `TenantQuotas.AnEngineThatIsStoppedHandsItsWholeCountOver`, and the case of this name.
