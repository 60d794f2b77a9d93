# An earlier SDK dropped the signal of a reused ID, and a new one took it

**Found by:** The model that fixed [signal-of-a-reused-id-is-dropped](signal-of-a-reused-id-is-dropped.md), as the limit of its fix.

**How it showed:** Deposits of 10, 25 and 7 were credited as 10, 7 and 7. The SDK of a4a6fed took the 25 for a repeat and credited the 7. The new SDK replayed that step as the 25's, and took the 7 again.

**Cause:** The earlier release drops every ID that the receiver's checkpoint lists. The new one also goes by the sender's life, and no record says which of them ran.

**Fix:** One model argued that no fix exists, since a second life sees just what a first one does. A second refuted that: the receiver's checkpoint is kept, and lists the ID.
So the sender reads it. A listed signal goes twice in one batch, under its own ID with the mark `resent`, and under a random ID. An old receiver drops the first because it is listed, and a new one because it is marked. Both take the second.
The batch has a condition on the receiver, since a later checkpoint may no longer list the ID. The sender's history has just the usual record, so earlier SDKs go on with both workflows. [Some senders are left](old-receiver-drops-a-blind-senders-signal.md).

**Tried in vain,** on paper:

- [Moving](../security/signal-token-halts-another-tenants-workflow.md) the signal, as the second model proposed. That leaves its own ID free. A twin that reads a later checkpoint, which no longer lists it, sends it there too, and even a new receiver takes both.
- Letting new receivers take the first of the two records. The releases then copy different records before a checkpoint, and one's copy spoils the other's count of the backlog.
- A checkpoint that remembers a workflow's signal names format 4. That stops earlier SDKs at all such receivers, and doesn't help where they wrote the checkpoint.
- The new SDK passes over the signal too, and appends it again. Signals would then leave the log's order, long after any upgrade.
- The new SDK takes it only where no run has passed, as with a patch. A checkpoint's backlog can't express a signal that was skipped.

**Cost:** Once the log has been trimmed, each batch of a workflow's signals takes one more read. If the receiver has lost records, the sender also reads its current round and its checkpoint, as each of the receiver's runs does (reasoned).
With 10,000 listed IDs and a round of 500 records, a Python workflow that sends one signal took 118 to 178 ms in place of 89 to 108. With a small checkpoint or none, noise hid the difference. That is measured, three times each by turns, on an overloaded machine.

**Test:** The case of this name, which needs the git history. In all three SDKs, the two tests of a second life's signal in `tests/sdk/test_workflow_signals.py`.
