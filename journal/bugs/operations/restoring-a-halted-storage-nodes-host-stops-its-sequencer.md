# Restoring a halted storage node's host stops its sequencer

**Found by:** a model testing [the fix for second restores](../backups/second-restore-is-undone-by-a-left-out-host.md), which brought it.

**Promise:** A storage node that wasn't restored is repaired by restoring its folder ([Backups](../../../docs/backups.md#after-a-restore)).

**How it shows:** A host is left out of a restore, and its sequencer joins because its folder is older than the backup. The operator restores the host for the sake of its
halted storage node. Then the sequencer halts, and after a restart of all nodes none leads. Putting back the sequencer's `replaced-N` repairs it, with no loss.
The same happens to a host that joined with empty folders and is restored afterwards.

**Cause:** `metalog restore --config` restores all of a host's nodes, and a sequencer that is restored after the start counts as a second restore.

**Fix:** This changes the procedure, and not the product. The manual now says to restore only the storage node, with `--name`, and that node joins.
Restoring the whole host still halts its sequencer, whose files are then the same as after a second restore.

**Test:** The case of this name, which follows the manual. Its old steps, which restore the whole host, still fail in `restoring-a-whole-host-late-stops-its-sequencer`. Its control had
used `--name`, and now moves the node's folder aside.

Those pass too since [each restore got its own identity](../../restore-identity.md).
