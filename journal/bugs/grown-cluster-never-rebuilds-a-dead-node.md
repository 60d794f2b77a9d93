# Open: a grown cluster never rebuilds a dead node

**Found by:** a model acting as a tester.

**How it shows:** Three nodes are 78% full, a fourth is added, and one dies. A third of the shards stay under-replicated, and the removal is refused, until a node is added or the log is trimmed.

**Cause:** [The check for room](../room-for-moves.md) counts the dead bytes of shards that have moved away. Only a full loop sheds those, and that check keeps it from getting full.

**State:** Two fixes were built, and both were taken back, since each let one fault stop appends.

- Dead bytes could lie in the margin (a5c74694). That still left two shards without a copy, and [the rebuild filled two nodes together](rebuild-fills-a-grown-cluster.md).
- A loop refilled as soon as its dead bytes would crowd out a rebuild (98920f5f). The case passed, but [one kill during that refill stopped shards](one-kill-during-an-early-refill-stops-shards.md).

A cure must shed those bytes without giving up a copy, for example by rewriting a loop's segments from its own disk.

**Test:** The case of this name, which is expected to fail.
