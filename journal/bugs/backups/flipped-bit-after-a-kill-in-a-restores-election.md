# A kill in a restore's first election and one flipped bit stop the cluster

**Found by:** a model testing [the fix for flipped bits after a restore](flipped-bit-stops-a-restored-cluster.md), whose entry foresaw it.

**Promise:** The cluster keeps working with kills and flipped bits on a minority of the sequencers ([Promises](../../../docs/promises.md#under-which-faults)).

**How it shows:** A sequencer is killed after it has synced the first election's entries, and before its next checkpoint. A bit flips in its newer file. If it restarts,
it halts. If all do, none leads. No data is lost, and moving its folder aside ends it.

**Cause:** The election commits while the other file still holds what the restore wrote. The sequencer falls back to that, and takes itself for one that was restored again.

**Fix:** [Each restore draws a new identity](../../restore-identity.md).

**Test:** The case of this name.
