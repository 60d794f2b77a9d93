# A patched step's effect lands after old code's refund

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model testing the SDKs, once, in a rolling deploy. The case shows it every time.

**How it shows:** New code was in a slow step under a patch when its call timed out. The workflow was cancelled, and the next call reached old code. The bank booked the charge, the refund, and then the patched step's fee.

**Cause:** A run waits for a twin's step by calling it again with its key. Old code has no such step.

**Not fixed:** Recording the patch before the step wouldn't stop old code, which can't be told from later code that has dropped the patch. Waiting out each overlap before a cancel would delay all cancels after a fault, and still not cover a step that outlasts that wait. Old code has no compensation for the step either way.

**Built, and undone:** In 47f9f82d a run under a patch appended `begun/KEY` before it called a step, and code that met a cancel and didn't reach such a step halted until the new code was back. That cost an append a step,
and passed the case once that routed back to the new code. It didn't help where old code had gone on before the cancel, or with an earlier SDK. A tester then showed that it [kept a patch for old code's result](../workflows/patch-outlives-old-codes-step.md),
and [halted a rollback](../upgrades/cancel-in-a-rollback-halts.md). A step that hangs looks like one that has failed, so a record that binds old code also stops the rollback of a faulty step.

**Cost:** None, since nothing was changed.

**Test:** The case of this name.
