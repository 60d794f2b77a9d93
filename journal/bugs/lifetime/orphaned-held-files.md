# A held file went before its replacement had come

**Problem.** A loop that had lost the index of a trimmed log took its held files for unused, and removed them after its next checkpoint. So did a replica whose peers had trimmed what it lacked.
If the peer's file then proved to have a bad block, the last sound copy of a held record was gone. That takes more than f faults. The case `lost-index-trusts-an-unscrubbed-held-file` shows it.

**Rule.** A held file that its replica has lost is an *orphan*, and so is every file that no replica claims at a boot. Orphans stay until each replica of the loop has its held records in a checkpoint.
The rule keeps no state on the disk, so a restart in the middle of a copy changes nothing.

| question | answer |
| --- | --- |
| Why wait for all the loop's shards? | Only the lost index said whose file it is. |
| What if the disk has no room for both files? | The orphans go, and the next attempt fits. No copy begins before [a peer has read its own file](../../read-only-boot.md). |
| How does a purge reach an orphan? | It waits until the orphan has gone. The peer's own purge waits for the same bad block. Zeroing in place was rejected, since a power loss could tear the neighbouring chunks, which are the ones that it is kept for. |

**Not built.** An orphan doesn't lend its records to the damaged peer, so the loss has become a wait. Its chunks name their tags and numbers, so a scan could answer the peer's requests.

The stories are `OrphanedHeldFile`.
