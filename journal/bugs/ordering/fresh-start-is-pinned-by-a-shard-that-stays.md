# A full replica starts again from its peers, and is full again

**Found by.** A model that tried to break [the fresh start of a full replica](../lifetime/lagging-full-replica-with-holds-frees-nothing.md). The causes are its reading.

**Promise.** A trim frees a full disk, and a replica that lags catches up. Nothing acknowledged is lost.

**Harm.** The node stays full and all its shards under-replicated, though what the trim leaves fits: without holds the same node catches up. A restart doesn't help, nor does a small further trim.
It has also dropped its copies of most shards, so records that had three copies have two.

**How often.** 3 of 3 runs with five held tags in six shards, and 31 MiB kept on a disk of 48 MiB. With holds in every shard (40 tags), 3 of 4. With about 23 MiB kept, 2 of 14 runs, both with a kill at the fresh start.

**Cause.** Each shard decides by itself (`FreshStart::is_stuck` in commit e72ddb72), and shards share segments. One that has no hold, or catches up in the room that the others have just freed,
keeps its log. That pins every old segment above the trim point, with the dropped shards' bytes in it, while those shards write the same records again. Then they have followed the trim, so none is stuck by that test, and nothing tries again.

One run stayed full though all six shards started again: it stored 32 MiB in 40 MiB of segment files. Probably `DiskSpace::segment_bytes` (src/server/storage/log/space.cc) makes small segments while the freed files
count neither as free nor as stored, and `take` puts them into those large files. That wasn't confirmed.

**Previous release.** a4a6fed stays full too (1 of 1), and keeps its copies.

**Fix.** The fresh start is undone, so a full replica keeps its copies. The node still stayed full: that is [the older bug](../lifetime/lagging-full-replica-with-holds-frees-nothing.md), which was fixed later.
The older bug is the milder one. It shows more often, but leaves three copies of every record that had three, and a further trim or a larger disk ends it.

**Tried in vain**, on paper.

- Starting all of a loop's shards again together. A shard that doesn't lag can't show that f+1 others have all that it has, and may be a primary. And one run stayed full though all six had started again.
- Letting the shard that stays copy its part of the old segments forward. That needs room, which is what the node lacks.

**Cost.** A full replica that lags, with holds, no longer frees itself in the cases where the fresh start worked.

**Test.** `FullLaggard.KeepsItsCopyUntilATrimPassesItsLastRecord`, which fails with the fresh start. The older bug's case sets this scene with `--held 5 --kept 330`.
