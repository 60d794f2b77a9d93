# A full replica that lags frees nothing if its shard has holds (open)

**Found by.** a model that read the journal for faults left open.

**How it showed.** One of three nodes had a disk of 48 MiB, which filled while the others went on. A trim left 25 MiB of the log, but didn't reach that node's last record. 45 s later it was still full, and every shard was
under-replicated. Without holds it caught up. With three such disks, all filling together, the trim freed them all (one run each).

**Cause.** The entries that it lacks may hold a tag whose older records lie in the trimmed part. So it can't free that part before it has caught up, and has no room to catch up in. It starts again from its peers' base only
once that has passed all it has.

**Fix.** A replica that has been full, behind and unable to follow a trim for 5 s asks its peers for their bases (`FreshStart`). If f+1 of them are past its end and have freed what it can't, it drops its copy and
copies a peer's, as one does whose peers have trimmed all it has. That is safe because entries past its end were ordered without it, so f+1 others have synced all that it has. What the peers keep may not fit
either, so the wait doubles with each such start until it has caught up.

**Tried in vain.** On paper: taking a peer's markers and held file and keeping its own log above that base must free the log first, to have room, and a crash between the two leaves a trimmed log with no index.
And starting afresh only if the kept log has fewer entries than its own: shards share segments, so one that declined would pin the room that the others had given up their copies for.

Two lesser delays of the same kind were only read, and each ends with its cause. On a tight disk, a shard that waits for a dead shard's link holds up its loop's other shards until that shard is back. And a rewrite of a held
file holds up that shard's next pass until it is done.

**Cost.** The replica copies the whole kept log again, and meanwhile its older records have one copy less (reasoned). While a peer is down it stays full.

**Still open.** With the fix the case usually passes, but in a full run of the cases on a busy machine the node stayed full again. That is probably [what the fresh start leaves](fresh-start-is-pinned-by-a-shard-that-stays.md), and wasn't traced.

**Test.** The `FullLaggard` stories, seen to fail without the fix, and the case of this name, which is expected to fail now and then.
