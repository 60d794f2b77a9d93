# Replacing a full storage node never ended

**Found by:** a model testing the operator's tools.

**How it showed:** One of three nodes was full. `member replace` and `member add` waited for ever, and nothing was copied to the new node.

**Cause:** A full replica is live but lags. It counted as staying, so its shard got no other. It also counted as being copied, so no shard was
balanced and no add was done.

**Fix:** A replica that is too full to catch up is treated as one that is down: no command waits for it, and after `sequencer.rebuild_after` it is
rebuilt on a node with room. A [replacement](replace-is-refused-in-a-small-cluster.md) drains it at once.

**Cost:** A node that stays full for a minute loses its lagging replicas to spare nodes (reasoned).

**Test:** `AFullNode.HoldsUpNoAddAndItsReplicasAreRebuilt` and `Replacing.AFullNodeEnds` in tests/sequencer/moves_test.cc.
