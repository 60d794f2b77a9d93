# A backoff hid a stuck workflow from `--idle-for`

**Found by:** A model that wrote none of the product, with the case `backoff-hides-a-stuck-workflow-from-idle-for`.

**How it showed:** A charge with a `backoff` had only failed for six hours, and `list --idle-for 2h` was empty.

**Cause:** Each pause is a suspension, and the table and the row both took that for a new wait.

**Fix:** A suspension that has a step's failure is no activity. Nor is the wait for that step's limit which follows it.

**Cost:** A row of such a workflow reads its history back to its last activity.

**Test:** `Finding.AStepThatOnlyFailsAndPausesLeavesItsWorkflowIdle`.
