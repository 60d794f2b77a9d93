# One flipped bit stopped a restored cluster

**Found by:** a model testing [the fix for second restores](second-restore-is-undone-by-a-left-out-host.md), which brought it.

**Promise:** The cluster keeps working with flipped bits on a minority of the sequencers ([Promises](../../../docs/promises.md#under-which-faults)).

**How it showed:** A bit flipped in one sequencer's first write after a restore. If that sequencer restarted, it halted. If all did, none led, and `status` said that only some
sequencers were restored. No data was lost, unless the operator believed that and restored the others.

**Cause:** The sequencer fell back to its other file, which still had what the restore wrote. So it took itself for one that was restored again.

**Fix:** A sequencer that started from a restore's checkpoint writes two checkpoints as soon as it has committed a later incarnation. Both files then begin past the
restore, so damage leaves a later log or an empty one. They are ordinary checkpoints, and no format changes. It costs two syncs after each restore.

**What remains:** A sequencer that stops during the first election, before those checkpoints are synced, and whose disk is damaged too, can still halt so (reasoned).
[Monitoring](../../../docs/monitoring.md#no-sequencer-leads) now tells the operator to restore nothing, and to move that sequencer's folder aside. That remedy kept every record on real
processes, after a flipped bit without the fix and after a sequencer was restored again, each with one sequencer restarted and with all.

**Test:** The case of this name, also with `--alone`, and `FirstStartAfterARestore.LeavesNoFileThatDamageTurnsBackIntoTheRestore` in tests/backup/second_restore_test.cc.
