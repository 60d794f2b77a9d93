# A workflow that is cancelled before its first run still charges

**Found by:** A model acting as tester. It is open.

**How it showed:** Its first step was a plain charge, which nothing stops.

**Why it is open:** A first plain step may as well refund what its starter has charged, and the manual promises that step. The two programs differ only in what the step's function does.

A second model tried the narrowest fix, in Python: only the first turn's plain steps are stopped, and only if the cancel precedes every claim, so that `finally` still runs. The case passed, but a workflow whose first step is a refund then ended as cancelled without it. `undo=` or `cancellable=True` stops the charge.

The same goes for plain steps that queue at a limiter when a cancel comes, since refunds queue there too.

**Test:** The case of this name, which is expected to fail.
