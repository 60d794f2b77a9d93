# A node that was left out of a restore served the lost history

**Found by.** a model testing the operator's tools.

**How it showed.** A cluster stopped within a second of a backup, and one storage folder wasn't restored. No node halted. Once that node was the primary, about 90 newly acknowledged records were gone, and their numbers had records of the lost history.

**Cause.** The anchor, by which a loop refuses a metalog that is older than its disk, was saved once a second, and a failure to save it was passed over. A checkpoint didn't wait for it. A boot believes a checkpoint's settled
length, so entries past the restored cut were never judged by their epoch, and the new history's batches for those offsets were dropped as repeats.

A purge had the same mistake. Its count waited for the anchor, but the zeros didn't, so the node could hide records that only the lost history had erased.

**Fix.** A checkpoint goes to disk, and a purge begins, only once the anchor covers the entries that it reflects. So a left-out node either halts, or has nothing of the lost history but batches that die with their epoch.

Deleting trimmed log, and switching to a rewritten held file, wait for a checkpoint, and so for the anchor. Discarding a shard doesn't, but leaves no more than an empty disk would.

This left two gaps: [a replica that is catching up](../erasures/left-out-node-shows-an-erasure-that-was-taken-back.md), and [a bad anchor](left-out-node-without-its-anchor-serves-the-lost-history.md).

**Cost.** Reasoned: one more save of the anchor, three syncs off the loop, for each checkpoint, which may take that much longer. A loop that can't save its anchor makes no checkpoints, and in the end stops taking appends.

**Test.** `LeftOut.ItServesNoRecordOfTheLostHistory` and `LeftOut.ItServesNoErasureOfTheLostHistory`.
