# A second restore that leaves out every sequencer is undone

**Found by:** a model fixing [the same with a restored sequencer](second-restore-is-undone-by-a-left-out-host.md).

**Promise:** If only some hosts were restored, "no sequencer leads, and `status` says why" ([Backups](../../../docs/backups.md#after-a-restore)).

**How it shows:** A cluster of three hosts and one sequencer is restored, and suffers a mistaken trim. The same backup is restored again, but not on the sequencer's host.
`status --check` passes, and the trim is in force. A backup into the same folder would then drop the trimmed records.

**Cause:** The restored storage nodes have the very files of one that was left out of the first restore and restored late. The manual has that one join, so these do too.

**Fix:** [Each restore draws a new identity](../../restore-identity.md).

**Tried in vain:** Both on paper.
- Such a replica refuses its consent to a metalog that has gone on. A power cut between the first election and the replicas' next anchors would then stop a sound
  cluster for good. And three sequencers on hosts of their own ask for no consent.
- A storage node halts if its anchor is the restore's, though it has been a replica since. A registration doesn't show that, since a left-out node registers before it halts,
  and a restored one may crash before it saves its anchor. The metalog would have to record which nodes have anchored the restored history, which changes its format.

**Test:** The case of this name.
