# New failure domains moved no replica

**Found by:** a model testing the operator's tools.

**How it showed:** Six nodes were given three racks by the documented steps. Every shard kept two replicas in one rack, `status --check` passed, and
the loss of a rack stopped shards.

**Cause:** The search for a better placement ran only while the load was uneven.

**Fix:** It also looks at every shard that has two replicas in one domain. Each move lessens that or evens the load, so the moves end.

**Cost:** With fewer domains than replicas, the leader looks at every shard once a second (reasoned).

**Test:** The `Domains` tests in tests/sequencer/moves_test.cc.
