# A restore skips the refund of a later charge

**Found by:** A model acting as tester.

**How it showed:** A shipment charged after the backup, and was cancelled after the restore. It ended as cancelled, with no refund.

**Cause:** A run took a missing claim as proof that there had been no call. Nothing told it that a restore had cut its history.

**Fix:** An engine tells each SDK the tail of the last backup that was restored, when it connects. A workflow that began up to there is cut, and passes that on to its checkpoints and children. Each of its steps that is stopped or fails is in doubt, and so is undone. At first that also made a stopped `context.apply` apply its operation only to undo it, which a tester noticed. Its state is restored with its claim, so it is left out.

That alone doesn't help the finder's shipment. Its restored history waits for a signal that was lost, so the cancel comes before the code has named the charge or its undo, and no run can get there without that signal's value. Such a cancel therefore ends as failed, with a message that says what to check, as it does when an undo fails for good. A parent still gets `ChildCancelled`, since its handler may have a refund of its own.

Two other ways were weighed, and not built. A field in the dispatcher's call would miss the workflows that programs run themselves. Halting until an operator confirms, as the finder suggested, would hold up the refunds of every parent.

**Cost:** A restore can't know whether anything was lost. So every workflow that it has cut ends as failed if it is ever cancelled, and may get an undo for a step that was never called. `attempts` still doesn't count the lost calls, which only their key protects. Folders that are copied back without `metalog restore` aren't noticed.

**Test:** `tests/sdk/test_workflow_restores.py`, in all three SDKs.
