# After an outage, a cancelled order's sleep ran into its charge

**Found by:** A model that tried to break [the fix for pacing sleeps](cancel-cuts-a-sleep-short-beside-an-unclaimed-step.md), whose first form brought it. No release had this.

**How it showed:** While the function was down, an address came, then the cancel, and then a cooling-off sleep ran out. The label's step was unclaimed all that time, so the sleep ended, and its branch charged.

**Cause:** Every unclaimed step counted as under way.

**Fix:** For a sleep that was running at the cancel, a step counts only if it has no limit, and steps have followed one another since the sleep began. In a single run, one of those would have been under way throughout.

**Rejected:** Counting no unclaimed step for such a sleep. A cancel that came between a late run and the next would still have lost its refund.

**Test:** The case of this name, and `test_a_sleep_that_was_running_is_interrupted_though_a_step_is_yet_to_come`.
