# A flood fails healthy primaries over

**Open.**

**Found by:** A run of all timed cases.

**How it shows:** With all servers on one core and three times their peak offered, 6 to 33 shards failed over in three runs. Commit 909141d6 had 34, and 0.4.0 had 27. The case's other two questions, [on the flood's rate and its end](../admission.md), pass.

**Cause (not traced):** Probably the primaries' turns on that core last so long that they seem stalled. The simulator shows [failovers in a flood's first burst](flood-of-links-is-held-back-slowly.md) too. No fix was tried for this case.

**Test:** The case of this name is an expected failure.
