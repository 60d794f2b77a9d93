# A move removed the last sound copy

**Found by:** the simulator, with seed 1395 at e70bb45a.

**How it showed:** A shard had four replicas at the end of a move. The same entries were damaged on three, and the leader removed the fourth before anyone had noticed.

**Cause:** A removal went by reports alone, and a replica reports damage only once it has read the bad block.

**Fix:** The leader first has a replica that stays read its whole copy from the disk, with the verifier that [already guards other deletions](../../reading-back.md). Damage that this meets is mended from the replica that is to go.
The leader asks, and not that replica, because that one may be down. The newcomer reads if it can, since its copy shares the fewest blocks with other shards. A new leader carries on with the same reading.

Keeping the old copy for a while after its removal was rejected: `member remove` would have ended by then, and the operator may have deleted the node.

**Cost:** Each move ends one reading of its shard later. The guard needs cluster version 2. Damage that strikes behind the reading is as good as damage after the move, and nothing can guard against that.

**Test:** `LastSoundCopyInAMove.*`. The random runs no longer spare a further copy during a move. They only let a reading that is under way end before they ruin segments.
