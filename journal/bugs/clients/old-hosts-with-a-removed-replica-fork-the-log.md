# Old hosts and a removed replica fork the log

**Found by:** a model fixing [the same with a current file](removed-replica-consents-to-a-fork.md).

**How it showed:** As there, but the first sequencer's file was as old as its disk, as in a snapshot of its whole host.

**Cause:** That sequencer, the replica with an old disk and the removed node are, byte for byte, the cluster as it once was, with one replica down.

**Tried in vain:** On paper, asking all of a shard's replicas. A cluster with one sequencer could then not restart while a storage node is dead, nor replace it.
And with two nodes that were removed while down, the third's old disk would still complete the set.

**Fix:** [Every storage node must consent](../../consent-of-all.md), unless an operator excuses it.

**Test:** The case of this name.
