# A poller of plain steps in a handler never ends

**Found by:** A model. It is open.

**How it showed:** A handler left a tracker running and returned. After 1,000 more steps the run failed with that step's name, and the workflow was left retrying.

**Why it is open:** [Nothing stops a plain step](../../../docs/cancelling.md), since it may be a refund. With `cancellable`, the workflow ends.

**Tried:** In TypeScript, the step at which the run fails got `Abandoned` instead. The case passed. A handler that left 1,200 refunds running then completed with 1,004, and nothing showed the rest. Today that workflow fails its runs and names the step, until a deploy marks it.

**No fix exists:** Say that the tracker is ended after N steps. A branch of N + 1 refunds has the same history up to there, but for names, so it loses its last. The manual of 0.4.0 promises that nothing stops it.

**Test:** The case of this name, which is expected to fail.
