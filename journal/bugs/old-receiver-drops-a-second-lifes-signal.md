# An earlier SDK drops the signal of a reused ID, and a new one takes it (open)

**Found by:** The model that fixed [signal-of-a-reused-id-is-dropped](signal-of-a-reused-id-is-dropped.md), as the limit of its fix.

**How it shows:** Deposits of 10, 25 and 7 were credited as 10, 7 and 7. The SDK of a4a6fed took the 25 for a repeat and credited the 7. The new SDK replayed that step as the 25's, and took the 7 again.

**Cause:** The two releases count repeats differently, and no record says which one ran.

**Not fixed:** Three designs were worked through, and none was built:

- A checkpoint that remembers a workflow's signal names format 4. That stops earlier SDKs at all such receivers during an upgrade or a rollback, and doesn't help where they wrote the checkpoint.
- The new SDK passes over the signal too, and appends it again under a new ID. Signals would then leave the log's order, long after any upgrade.
- The new SDK takes it only where no run has passed, as with a patch. A checkpoint's backlog can't express a signal that was skipped, so it would still be lost.

**No fix exists** while an earlier SDK may run both workflows by turns. Its receiver drops a signal exactly if the checkpoint lists that ID, so new code can only choose the ID or the list.

- The ID. The sender's tag was forgotten, the shard has dropped the first signal, and a sender may have no right to read the receiver. So a second life sees just what a first one does. A first life must use the earlier SDK's ID, or a twin of that SDK would send the signal again. So the second life uses it too.
- The list. When the checkpoint is written, the next record with that ID may be a second life's signal, or an earlier SDK's late repeat of the first. The old receiver must take one and drop the other, by the same list. An earlier SDK may also have written it.

Nor can a new receiver mend it afterwards, since the old one may end the round or the workflow first. What is left is to stop earlier SDKs at every workflow that signals, which ends rolling upgrades. The bug ends with the upgrade.

**A second model's verdict: refuted,** for a sender of this release. A second life doesn't see just what a first one does: the receiver's checkpoint is kept, and lists the ID that the old receiver will drop.
If it lists a signal that the sender's own history lacks, the sender can [move](signal-token-halts-another-tenants-workflow.md) it, as it does while the first record is kept. That stops earlier SDKs only at that sender.
With such a `moved/` record appended by hand, the case credited 7, 10 and 25 (run). A sender that may read the receiver could do this, at a search for the checkpoint with each signal. For other tokens the shard would have to look. Neither was built, so a fix is left to try.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail. It needs the git history.
