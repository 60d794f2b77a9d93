# Witnesses of a cut

## The problem
If every sequencer lost its newest entries, and all nodes stopped within a second, the cluster went on and gave acknowledged records' numbers out again. Drives that lie about syncs do that, and so does a
flipped bit in each sequencer's last chunk. [Salvaging](salvaging-the-metalog.md) needs a sound chunk behind the damage, and the storage loops' anchors were up to a second old.

After such a loss, every disk may be exactly as if the power had failed just before the cut was synced. A cluster must start after that. So any cure needs one more durable write, outside the sequencers, between their sync and the acknowledgement.

## Options
Only the last was built.

| option | why not, or why |
| --- | --- |
| Save the anchor more often, or judge by the numbers that primaries log. | Nobody waits for those writes, so the last cut stays in doubt. |
| Acknowledge only when a later cut says that the record's number is in its shard's log. | It needs no new format, but it doubles an append's way, and a reader would still see the number sooner. |
| Have the primary hold its answer until f+1 replicas have synced that they saw the cut. | Every loop would sync once more for each cut, and again reads aren't covered. |
| Write to storage at the same time as to the followers. | After an ordinary power loss, storage could know of a cut that no sequencer has. It would have to give the entries back, which makes it a Raft member. |
| **The leader commits a cut only when some storage nodes have synced its place.** | One check covers acknowledgements, reads and fences, and its cost doesn't grow with the cluster. |

## Who must answer
Up to nine nodes are asked, and the leader waits for all but f. In a cluster of that size, f+1 replicas of every shard then halt.
But other loops would go on. So after an election by all, the leader [serves nothing](bugs/ordering/shards-without-a-witness-follow-a-shortened-metalog.md) until half of the witnesses follow the metalog, or [as many as the promises leave up](bugs/records/restart-without-the-largest-zone-serves-nothing.md).

A commit is a prefix, so a cut that waited for dead witnesses would block the very entries that replace them. So a witness gets 150 ms, and only 3 ms once half have answered, which keeps a paused group from holding up the order.

## What failed
- The first version wrote to the witnesses directly. Twelve stories showed that in a large cluster only hubs may talk to the leader. A request now goes the way that the witness's last report came.
- Its request also named a tail, one past the committed one. But a cut may order no record, so that would have halted sound clusters. The entry's place is enough.
- A flooded loop answers a turn or two late, and every tenant's appends waited for that. The quiet tenant of `SoDoesOneThatSharesItsEngineWithAFloodOfLinks` passed its limit in 8 of 19 seeds, against 2 of 18 without witnesses (simulated).
  A patience of 50 ms made it 13. Now a witness says when it is congested, and isn't awaited then, which gives 4.

## What it costs
An append syncs three times in a row, not two, and takes one more round trip. Each witness writes one block for each cut, or for several under load.
A cluster serves nothing after a start of all its sequencers while most witnesses are down, which takes more than f failures.

These were measured on a quiet machine of 32 cores, in four runs each by turns, with the commands of [Performance](../docs/performance.md) for an idle log and for the peak on 24 cores.

| | before | with witnesses |
| --- | --- | --- |
| idle append, median | 1.01 to 1.13 ms | 1.44 to 1.56 ms |
| idle append, p99 | 1.7 to 2.0 ms | 2.5 to 2.6 ms |
| the peak, in steps/s | 0.95M to 1.01M | 0.95M to 0.99M |
| append at the peak, median | 14.0 to 14.6 ms | 17.3 to 17.6 ms |
| append at the peak, p99 | 26 to 36 ms | 27 to 33 ms |

Idle reads were unchanged. The cost on many machines wasn't measured.

## What replaced it
The guard lapsed for a witness that was late or congested. From cluster version 3 on, [a panel](panel-of-witnesses.md) takes its place.
