# Folders of 0.2.0 waited for shards that had left them

**Found by.** a model testing upgrades.

**How it showed.** A cluster of 0.2.0 that had gained a storage node never served after the upgrade. Each old node said that its folder had a shard which isn't placed there.

**Cause.** A discarded shard stayed in the log's manifest, with nothing in it. A folder without a label may be another node's, so the loop waited until that shard was whole elsewhere. Its replicas were on nodes that waited too.

**Fix.** A shard of which the folder has no entry doesn't count. The wait stays for all others, since it guards folders that were swapped.

**Cost.** None.

**Test.** `FoldersAfterAMove.UnlabelledOnesDoNotWaitForShardsThatHaveLeft`.
