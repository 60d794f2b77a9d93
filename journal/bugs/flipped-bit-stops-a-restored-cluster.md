# One flipped bit stops a restored cluster (open)

**Found by:** a model testing [the fix for second restores](second-restore-is-undone-by-a-left-out-host.md), which brought it.

**Promise:** The cluster keeps working with flipped bits on a minority of the sequencers ([Promises](../../docs/promises.md#under-which-faults)).

**How it shows:** A bit flips in one sequencer's first write after a restore. If that sequencer restarts, it halts. If all do, none leads, and `status` says that only some
sequencers were restored. No data is lost, unless the operator believes that and restores the others.

**Cause:** The sequencer falls back to its other file, which still has what the restore wrote. So it takes itself for one that was restored again.

**Fix:** None. One to try: write two checkpoints once the first election has committed, so that neither file ends with the restore.

**Test:** The case of this name, also with `--alone`.
