# A new failure domain got only some shards

**Found by:** a model testing the operator's tools.

**How it showed:** A cluster in two racks got a node in a third. Only 4 of 8 shards used it.

**Cause:** As for [new domains](../records/racks-not-respread.md): the moves ended once the load was even.

**Fix:** As there.

**Cost:** The new rack's only node holds a replica of every shard, as it would in a cluster that was founded so.

**Test:** `Domains.ANewOneGetsAReplicaOfEveryShard` in tests/sequencer/moves_test.cc.
