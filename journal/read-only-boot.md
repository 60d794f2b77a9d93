# A log that is read-only until the metalog has judged its end

## The problem
A power loss can leave a bad block with sound ones behind it, so a boot took the first bad block for the end of its log. It wrote the segment's table there, shortened the file, erased the drafts and reused all later files.
Damage to synced data looks the same. The [anchor](destroying-nothing.md#telling-a-loss-from-a-torn-write) told the two apart, but it is a second old, and is a file itself. That left four ways to lose acknowledged records for good, each beyond f:

| fault | how it was found |
| --- | --- |
| a bad block among the last second's writes | the case `fresh-damage-passes-for-a-torn-write` |
| a missing segment that no manifest lists yet | seed 72004400 at 5a143e87 |
| `drafts` missing together with `anchor` | the case `lost-anchor-and-drafts-pass-for-a-quiet-log` |
| any lost end under an anchor of 0.3.0, which has no position | by reading |

## The rule
No file of the loop can say what was acknowledged, but the metalog can. So a log opens read-only. Once the metalog names the new boot, no cut counts the old boot's reports any more, and each shard's ordered length bounds what may depend on this disk.
The loop writes when each of its shards has that length, here or on a peer. Neither the anchor nor the kind of damage matters.

## Options
Only the last was built whole.

| option | why not, or why |
| --- | --- |
| Sync a second mark with every write. | It doubles the syncs, and the mark can be lost too. |
| Go on at once, keep the doubtful bytes aside, and salvage them later. | Nothing would wait. But a `drafts` or a segment that is put back would overwrite a new file of that name, and purges would have to reach the remains. |
| Stand still, as for a missing file, until the leader knows of a full copy. | After a power loss under load, every loop may lack the end of some shard. Loops that stand still are no copies, so all would wait for each other. |
| Run with a read-only log: load, report, serve reads and peers, and ask the peers directly. | No loop's answer depends on its own wait, so there is no cycle. It costs one round trip, and none if the log is whole. |

## What failed
- The first version asked with an ordinary `Pull`. A peer answers that only after it has loaded its log, and sends a whole batch. Three stories that hold a rebuild's pulls back then kept the loop from purging. `AskStored` is answered from the layout and one batch table.
- A sketch had the waiting loop report no lengths, so that it would get no primaries. But a peer that waits to discard an unfit shard needs a healthy replica, and may have the entries that this loop waits for. So the loop reports its lengths, and after a second says that it can't write.
- A peer that knew of any damage gave no answer. But a read-only log can't mend a lost segment, so two loops with different holes would have waited for each other. Only damage in what the asker lacks counts now.
- A log's length isn't enough. Dead batches of an old epoch come back when the batches that replaced them are lost, and may be longer. The last batch's epoch settles that.
- Without its anchor, a trimmed log that had lost both manifests opened as an empty one. That was allowed since a first boot might crash before any manifest. A new log now writes one first.

## What it costs
If every copy of a shard's newest entries is away, which takes more than f failures, a loop that restarts without them writes for none of its shards. It can't prove that it never had them.
Its other shards go on with their other replicas, and it still serves their reads and rebuilds. An operator can end the wait with the permit `may-cut-log`.

The anchor's position stays, though safety no longer needs it. It raises the alert for damage, and a loop that knows which file it misses notices by itself when that is back. A read-only loop watches its folder for the same reason.

## A peer's word must cover its blocks
At first a peer told only its length. With two replicas, one bad bit in the first one's open segment and an unscrubbed one in a later record of the second then cost that record, in 20 of 20 runs (measured).
Now a peer reads what the asker lacks before it answers. And a loop that has stood still no longer cuts its log: it opens what is left read-only, and only renames a damaged segment. So one check guards all cuts.
Making the standstill itself wait for a peer's read was rejected, since it doesn't know what it lacks, and one bad bit would cost a read of the whole log.

This turns the loss into a wait. Nothing says where the batches behind a bad block begin until a segment has its table, so healing would need each block to name its first batch.
[Reading back](reading-back.md) has since brought every other deletion under this rule.

## Tests
The stories are `LostTail` and `CrossedLaggards`. The random step that sets files aside no longer spares the last second. It now mostly appends just before, often right after a restart, and sometimes takes the anchors too.
