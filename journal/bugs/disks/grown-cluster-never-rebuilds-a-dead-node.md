# A grown cluster never rebuilt a dead node

**Found by:** a model acting as a tester.

**How it showed:** Three nodes were 78% full, a fourth was added, and one died. A third of the shards stayed under-replicated, the removal was refused, and `status` gave no reason.

**Cause:** [The check for room](../../room-for-moves.md) counted the dead bytes of shards that had moved away. Only a full loop shed those, and that check kept it from getting full.

**Fix:** A loop now [packs its segments](../../packing.md) once shards have left, and `status` names a shard that fits nowhere. Two earlier fixes were taken back, since each let one fault stop appends.

- Dead bytes could lie in the margin (a5c74694). That still left two shards without a copy, and [the rebuild filled two nodes together](rebuild-fills-a-grown-cluster.md).
- A loop refilled as soon as its dead bytes would crowd out a rebuild (98920f5f). The case passed, but [one kill during that refill stopped shards](one-kill-during-an-early-refill-stops-shards.md).

**Test:** `ThreeNodesAtFirst.NeitherEmptyNorFillANodeForTheBytesOfShardsThatHaveMoved`, `FourNodes.RebuildNothingThatWouldFillThemUntilAFifthComes`, and the case of this name.
