# A poller of plain steps in a handler never ends

**Found by:** A model. It is open.

**How it showed:** A handler left a tracker running and returned. After 1,000 more steps the run failed with that step's name, and the workflow was left retrying.

**Why it is open:** [Nothing stops a plain step](../../docs/cancelling.md), since it may be a refund. With `cancellable`, the workflow ends.

**Test:** The case of this name, which is expected to fail.
