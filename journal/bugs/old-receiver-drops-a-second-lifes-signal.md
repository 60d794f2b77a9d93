# An earlier SDK drops the signal of a reused ID, and a new one takes it (open)

**Found by:** The model that fixed [signal-of-a-reused-id-is-dropped](signal-of-a-reused-id-is-dropped.md), as the limit of its fix.

**How it shows:** Deposits of 10, 25 and 7 were credited as 10, 7 and 7. The SDK of a4a6fed took the 25 for a repeat and credited the 7. The new SDK replayed that step as the 25's, and took the 7 again.

**Cause:** The two releases count repeats differently, and no record says which one ran.

**Not fixed:** Three designs were worked through, and none was built:

- A checkpoint that remembers a workflow's signal names format 4. That stops earlier SDKs at all such receivers during an upgrade or a rollback, and doesn't help where they wrote the checkpoint.
- The new SDK passes over the signal too, and appends it again under a new ID. Signals would then leave the log's order, long after any upgrade.
- The new SDK takes it only where no run has passed, as with a patch. A checkpoint's backlog can't express a signal that was skipped, so it would still be lost.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail. It needs the git history.
