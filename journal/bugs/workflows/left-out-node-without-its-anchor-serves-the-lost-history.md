# A node that had lost its anchor served the lost history

**Found by:** a model reading its own fixes for restores, and then shown on real processes.

**How it showed:** A storage node was left out of a restore, and its anchor had a flipped bit, or couldn't be read for ten seconds. It joined the restored
cluster. Once it was the primary, 22 of 40 newly acknowledged records were gone.

**Cause:** Only the anchor says which history a folder is of. A damaged one counted as none, and an unreadable one was deleted once a leader reported
enough other replicas. The loop then believed its checkpoint under any metalog.

**Fix:** The other files go with the anchor. The loop waits as for any bad file, until every shard has healthy replicas elsewhere. It then deletes
all its files, the anchor last, and refills. A missing anchor still vouches for nothing, so deleting it is how an operator vouches for a folder.

**Cost:** One flipped bit in that file costs the loop a refill. A shard's only replica stays down until the operator deletes the file. A left-out loop
that refills keeps no `replaced-N` (all reasoned).

**Tried in vain:** On paper, a second copy of the anchor: it doubles the syncs, and leaves the bug for a fault that takes both. And discarding the shards
while the loop runs: the checkpoint that records that waits for a new anchor, so a crash between the two would vouch for the old data.

**Test:** `LeftOutWithABadAnchor` in tests/backup/left_out_test.cc, and the case of this name, also with `--unreadable`.
