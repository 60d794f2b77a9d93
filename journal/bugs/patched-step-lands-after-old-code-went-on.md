# A patched step's effect lands after old code has gone on and refunded (open)

**Found by:** The model that fixed [the general case](patched-step-lands-after-old-codes-refund.md), as the limit of its fix.

**How it shows:** New code was in a slow step under a patch when its call timed out. Old code took the next call, and went on to its wait. Then came the cancel, the refund, and last the patched step's fee.

**Cause:** Once a run has gone on from an announced step, the announcement binds nobody. An earlier release's SDK ignores it altogether.

**Not fixed:** If old code has recorded a step of its own, no code fits both paths, so binding would halt the workflow for good. Binding from the announcement on would end the bug.
But a step that hangs looks like one that has failed, so a rollback would then halt every workflow that a faulty new step had been tried for. The manual promises that those lose the patch and go on.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
