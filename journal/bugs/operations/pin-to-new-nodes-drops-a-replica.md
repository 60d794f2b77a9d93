# A pin to nodes that were still to come dropped a replica

**Found by:** a model testing the operator's tools.

**How it showed:** A shard was pinned to three nodes that weren't members yet. The leader deleted one of its three replicas, `status --check` passed,
and one failure then stopped the shard.

**Cause:** The wanted number of replicas went by the members that the pin named, which were none.

**Fix:** Nodes that a pin names and that are still to be added count toward keeping the replicas that the shard has.

**Cost:** None (reasoned).

**Test:** `Pins.ToNodesThatAreStillToComeDropNoReplica` in tests/sequencer/moves_test.cc.
