# A flood fails healthy primaries over

**Open.**

**Found by:** A run of all timed cases.

**How it shows:** With all servers on one core and three times their peak offered, 6 to 33 shards failed over in three runs. Commit 909141d6 had 34, and 0.4.0 had 27. The case's other two questions, [on the flood's rate and its end](../../admission.md), pass.

**Cause:** Loops waited for job threads of a lower priority, and a flood's first burst passed for a stall. [Both are mended](../../load-is-no-failure.md#failovers-in-a-flood), but this case has yet to be run again.

**Test:** The case of this name is an expected failure.
