# A queue that had filled half of a disk could never be drained

**Found by:** A model acting as a tester, from a recorded run.

**How it showed:** Every take failed with `disk_full` if the jobs had come before the first consumer. Only consuming would have freed the room.

**Cause:** A take writes the queue's value, whose tag was new, and a loop that is half full of held records holds no further tag. Quotas had made an exception for that value, and disks hadn't.

**Fix:** Both now go by `serves_a_take`.

**Test:** The case of this name, and `CrowdedByHolds.TakesTheFirstValueOfAQueue`.
