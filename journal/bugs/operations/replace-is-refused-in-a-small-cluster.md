# `member replace` was refused in a small cluster

**Found by:** a model testing the operator's tools.

**How it showed:** With two storage nodes and f = 1, replacing a dead one added the new node and then failed with "too few nodes".

**Cause:** The add raised the wanted number of replicas to three, and the removal would have lowered it again.

**Fix:** A replacement now begins with one change of members, which adds the new storage node, passes the old one's pins to it, and drains the old
one. It does so only if the new one is no member yet, so it can't shrink a cluster.

**Cost:** A new admin command, so the new `member replace` needs the new servers. The old node drains even if the new one never starts, until `member
add` ends that (reasoned).

**Test:** The `Replacing` tests in tests/sequencer/moves_test.cc.
