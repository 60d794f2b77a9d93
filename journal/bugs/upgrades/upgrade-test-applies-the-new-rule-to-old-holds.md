# The upgrade test applied the new rule to old holds

**Found by.** a model that ran `tests/faults/upgrade_faults.py` from release 0.4.0.

**How it showed.** In two runs, a held tag read as `trimmed` for records that the checker thought were kept. There were 26 and 30 breaches.

**Cause.** Both runs met [0.4.0's own bug](../lifetime/old-give-up-cuts-a-new-hold.md), which stays for holds that are made before the finalizing. The checker didn't know of that limit. Times are in seconds from the new hold:

| run | give-up | whole release | finalizing | first trim that cut the hold |
| --- | --- | --- | --- | --- |
| with backups | -2.4 | -5.6 | between 17.0 and 19.8 | 18.6 |
| with workflows | -14.9 | -12.6 | between 0.4 and 2.2 | 1.1 |

So such a hold can lose the given-up records to any later trim, also after the finalizing. Only a whole release and another hold renew it.

**Fix.** `metalog check --finalized-at` lets a hold that began before that time keep the tag's earlier give-ups. It excuses nothing above their point. The upgrade test gives the time at which
`upgrade finalize` returned, and only if the cluster began at the first version. Both histories pass with a time just after their hold's start, and show all their breaches with a time just before it.

**Test.** `OldHolds.*` plants a loss on each side of the line.
