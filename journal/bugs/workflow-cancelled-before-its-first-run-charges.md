# A workflow that is cancelled before its first run still charges

**Found by:** A model acting as tester. It is open.

**How it showed:** Its first step was a plain charge, which nothing stops.

**Why it is open:** A first plain step may as well refund what its starter has charged, or free a dock in `finally`. The history is the same, and the manual promises that step. So ending such a workflow without a run would lose refunds (reasoned). `undo=` or `cancellable=True` stops the charge.

**Test:** The case of this name, which is expected to fail.
