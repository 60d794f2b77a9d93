# A bad block after a restore loses held records

**Found by.** a model testing backups, by reading on from [the same loss in a rebuild](../erasures/purge-during-a-rebuild-loses-held-records.md). A script then showed it.

**How it showed.** A tag was released, and held again before a trim had passed the release. A backup began while the replicas were acting on that trim, and another tag was erased before it ended.
After the restore, one byte of one replica's log was changed, and the cluster was started. Once that replica was the primary, the held tag read as `trimmed`. `metalog status` called every replica healthy.

**Cause.** By reading. The backup has `HoldPoints::decided` of a pass that its held file doesn't reflect, as a rebuilt replica has. That alone does no harm, because a restored replica loads its whole log before any pass.
But `Replica::load` cuts the log at a bad block, and leaves the rest to be pulled from the peers. The purge that the restore has ordered then rewrites the held file by a log that has the release and lacks the later hold.

**Fix.** That of the rebuild: a pass keeps a hold as it is stored while the log lags the held file.

**Test.** The case of this name.
