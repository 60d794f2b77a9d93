# After a forgetting, a first start of a trimmed tag returns false

**Found by:** A model, as what [the fix for other clusters](inner-start-of-a-trimmed-tag-does-nothing.md) left. It is open.

**How it showed:** `context.start` returned false for a trimmed tag that had never run, in a cluster that had once forgotten tags. One that was upgraded from 0.4.0 does the same.

**Why it is open:** A workflow ends, and a later record names its tag. A forgetting between the two then leaves the same state as if the workflow had never run, and so did any trim of 0.4.0. An error for that state [fails the orders of returning customers](second-start-after-the-retention-fails-the-order.md). For what 0.4.0 has trimmed, no fix exists.

**Left to try:** A forgetting could spare an input's marker for as long as its tag lives. Merges drop whole parts of the index by their numbers, and would have to look each tag up instead.

**Test:** The case of this name, which is expected to fail.
