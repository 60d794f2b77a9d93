# An interrupted promotion couldn't be run again

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** After 35 s the second `promote` said that the standby was 36 s behind, and left the old site stopped.

**Cause:** A standby takes no point while a handover is asked for, so its lag grows though it has everything.

**Fix:** `promote` doesn't look at the lag during a handover. Its refusals and `--check` say that the old site is stopped. The case now waits for the first point before it starts the standby, which fails at a place that is still empty.

**Cost:** None.

**Test:** The case `interrupted-promotion-cannot-be-run-again`.
