# Jobs that had filled half of a disk never reached the dead letters

**Found by:** A model acting as a tester, after [the fix for the first take](first-take-fails-on-a-half-full-disk.md).

**Cause:** The dead letters' tag is a new hold too. Quotas let it pass, and disks didn't.

**Fix:** Both now go by `has_dead_letters`.

**Test:** The case of this name, and `CrowdedByHolds.TakesTheFirstValueOfAQueue`.
