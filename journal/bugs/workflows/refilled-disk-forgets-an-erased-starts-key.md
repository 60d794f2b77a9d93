# A refilled disk forgot an erased start's key

**Found by:** A model acting as tester, on the real programs.

**How it showed:** An order with a `key` was erased, every storage node was refilled, and the tag was forgotten. The repeated start then began a second life, whose undo refunded the real charge.

**Cause:** The marker of a start hashes its key, which is in the input's data. A replica that indexed the input only after its erasure remembered a start without a key.

**Fix:** Such a replica also writes a marker that every start of that ID looks up. Two other ways were rejected on paper. A digest of the key in the erased entry is a new format, and keeps something of the data. Copying the peers' markers misses a restore, and a replica that indexes its own purged log again. Trims, holds, backups and quotas treat the new marker as any ID's. Older replicas keep it and never look it up, so it needs no cluster version.

**Cost:** A start with a key takes one more lookup in the index. After a refill or a restore, an erased and forgotten ID may refuse a new key too, for `retention.chosen_ids`. The refusal says so.

**Test:** `ChosenIds.KeepAnErasedStartsKeyThroughTheLossOfEveryDisk`, and the case of this name.
