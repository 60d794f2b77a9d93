# Two removals left every shard with two replicas

**Found by:** a model testing the operator's tools.

**How it showed:** Of four storage nodes one was dead and rebuilt elsewhere. `member remove` of a live one waited, and then that of the dead one
succeeded, and so did the first. Every shard had two replicas, and `status --check` passed.

**Cause:** Only a drain was checked for leaving too few nodes, and a node without replicas needs no drain. The wanted number of replicas then shrank
with the number of nodes.

**Fix:** One check serves drains, removals and replacements: no change may leave a shard fewer nodes than it has, and wants, replicas. So the add of a
node that never got a replica can now be undone too.

**Cost:** None (reasoned).

**Test:** The `Removal` tests in tests/sequencer/moves_test.cc.
