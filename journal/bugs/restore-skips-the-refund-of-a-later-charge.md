# Open: restore skips the refund of a later charge

**Found by:** a model acting as a tester. This is its report.

docs/cancelling.md: "the undo of each step that may have had its effect runs". A shipment charged after the backup, and was cancelled after the restore. It ended as cancelled, with no refund. The manual has operators check only those that were cancelled or failed in the lost part. A step with `attempts=1` was also called again after a restore, with its key.
Cause: `Claims.stop` takes a missing claim as proof that there was no call.
Suggested fix: have a workflow that a restore has cut say so, and not end as cancelled until an operator has confirmed it. At least warn of all workflows that were unfinished at the backup.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
