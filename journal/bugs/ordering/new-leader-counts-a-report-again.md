# A new leader counted a quota's report again

**Found by:** The model that built quotas, by reasoning.

**How it showed:** In the simulator, a report's answer was lost and the sequencers restarted. One record then counted twice.

**Cause:** An engine repeats a report until it is answered, and only the leader's memory knew which were filed.

**Fix:** From cluster version 2 on, the entry that files bytes also names their reports. The metalog's state keeps the last number of each of the 4,096 loops that have reported most lately.

**Cost:** A new kind of entry, and up to 96 KiB of a snapshot. The first version has no room for the numbers, so a repeat can still count, until its trim, before the upgrade is finalized.

**Test:** `TenantQuotas.ANewLeaderDoesNotCountAReportAgain`.
