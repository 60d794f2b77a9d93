# Kills during a rebuild stop the cluster for good

**Found by.** a model acting as a tester.

**How it showed.** Three storage nodes of four had just begun to copy the fourth's trimmed shards, and were killed. With all four back on untouched disks, no shard ever served again.

**Cause.** A replica that starts from a peer's base moves its log's beginning before a checkpoint has the markers. A boot takes that for a damaged index, and kept the whole loop silent until another replica was healthy.
Each loop so withheld the sound shards that the others were waiting for.

**Fix.** An unfit shard now waits alone. The loop takes over its disk, and reports and serves the rest. The guard is the same as before: the shard's log, its held file and its part of every checkpoint stay, and no purge runs,
until another replica is healthy and has read its copy back. If the index couldn't be opened at all, the loop makes no checkpoint meanwhile, since that would remove the index's files.
A folder that may be another node's, or that has missed erasures, has no sound shard, and still waits as a whole.

**Rejected.** Marking the copy as unfinished in the log's manifest: a batch can move the log's beginning before the manifest is saved. Making the checkpoint first: the peer keeps its log for only two seconds, and a busy loop's checkpoint may take longer.

**Test.** `Steps/RebuildThatIsKilled.*` ends three loops after each of 20 counts of changes to their disks.
