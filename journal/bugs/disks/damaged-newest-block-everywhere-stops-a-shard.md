# Damage to every replica's newest block waits for an operator

**Found by:** The model that wrote [outlines](../../outlines-and-remnants.md).

**How it shows:** All nodes are killed, and a bit of the newest record is flipped on all three replicas. Each says that its log ends before what it had synced, and the shard takes no appends. With one sound replica it heals.

**Cause:** No copy is left of entries that the metalog has ordered. That is more than f faults.

**Why it stays open:** A block's checksum doesn't say which of its bytes are wrong, and the newest entries are in no checkpoint of the index. So nothing tells their tags and request IDs.
Take two histories that differ only in the lost record's tag and ID, and whose damage leaves the same bytes. A shard that goes on gives both the same answers. If it answers a read of any tag, it hides an acknowledged record in one history, against promise 3. If it takes any append, it makes a second record in one history, against promise 4.
So it can only refuse, until an operator accepts the loss.
This proof is for any damage. The case flips only one bit, which trying each bit against the checksum would find. That was not built, since after wider damage a chance match would invent data.

**Tried:** The first version of outlines took a bad last block for ordinary damage and went on. `TheDraftsCanBePutBackThoughTheAnchorWentWithThem` then lost a record.

The same holds for the last chunks of every sequencer, since they alone say which numbers the last records got. Going on there [renumbered records](damaged-last-chunk-on-every-sequencer.md).

**Test:** The case of this name, which is expected to fail.
