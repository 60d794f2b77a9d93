# A new storage node doesn't relieve full disks

**Found by.** a model testing the operator's tools.

**How it showed.** Three storage nodes were full. A fourth was added, as the manual advised, and appends still failed with `disk_full`.

**Cause.** A loop's shards share its segments, so that one sync serves them all, and a segment is freed only when no shard needs it. The replicas that move away lie in every segment between those that stay, so the old
nodes free nothing. One node with room is also fewer than the f+1 that an append needs.

**Fix.** Each old loop in turn [empties its folder and refills](../../refilling-a-full-loop.md).

**Not tried.** The room could also come back by compacting segments. The index and the checkpoints name records by their position in the log, so a compaction has to rewrite those too, with a crash
possible at each step, and on a disk that has no room. Punching holes instead would free only whole blocks of one shard, which small records never make, and the scrub and the purge would have to know of them.
Either is a new feature, with a new format.

**Cost.** A copy of each old loop's kept log.

**Test.** The case of this name, and the story `AllFull`.
