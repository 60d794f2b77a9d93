# A full replica that lags frees nothing if its shard has holds

**Found by.** a model that read the journal for faults left open.

**How it showed.** One of three nodes had a disk of 48 MiB, which filled while the others went on. A trim left 25 MiB of the log, but didn't reach that node's last record. 45 s later it was still full, and every shard was
under-replicated. Without holds it caught up. With three such disks, all filling together, the trim freed them all (one run each).

**Cause.** The entries that it lacks may hold a tag whose older records lie in the trimmed part. So it can't free that part before it has caught up, and has no room to catch up in. It starts again from its peers' base only
once that has passed all it has.

**Fix.** The whole loop [empties its folder and refills](../../refilling-a-full-loop.md), if its shards would then fit.

**Tried in vain.** Commit e72ddb72 let a replica that had been stuck for 5 s drop its copy and take a peer's, once f+1 peers were past its end. That usually passed the case, but
[could leave the node full and without its copies](../ordering/fresh-start-is-pinned-by-a-shard-that-stays.md), so it was undone.

On paper: taking a peer's markers and held file and keeping its own log above that base must free the log first, to have room, and a crash between the two leaves a trimmed log with no index.
And starting afresh only if the kept log has fewer entries than its own: shards share segments, so one that declined would pin the room that the others had given up their copies for.

Two lesser delays of the same kind were only read, and each ends with its cause. On a tight disk, a shard that waits for a dead shard's link holds up its loop's other shards until that shard is back. And a rewrite of a held
file holds up that shard's next pass until it is done.

**Cost.** A copy of the loop's kept log.

**Test.** The case of this name, and the stories `FullLaggard`.
