# A second restore is undone if its sequencers had been removed

**Found by:** a model testing [the fix for second restores](second-restore-is-undone-by-a-left-out-host.md). It shows without that fix too.

**Promise:** If only some hosts were restored, "no sequencer leads, and `status` says why" ([Backups](../../../docs/backups.md#after-a-restore)).

**How it shows:** A restored cluster goes from three sequencers to one, and suffers a mistaken trim. The backup is restored again with the first file, on the two hosts whose
sequencers were removed. `status --check` passes, no node halts, and the trim is in force.

**Cause:** The left-out sequencer needs no vote from those that it has removed. The restored storage nodes join it, as when
[no sequencer is restored](second-restore-without-a-sequencer-is-undone.md).

**Fix:** [Each restore draws a new identity](../../restore-identity.md).

**Test:** The case of this name.
