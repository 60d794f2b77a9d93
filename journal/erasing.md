# Erasing one tag's data

## The problem
One person's data couldn't be removed. After a trim of everything it was still on all three replicas, in recycled files and in the open segment.

## Where an erasure lives
| option | verdict |
| --- | --- |
| a command in the home shard's log, like a release | It must reach every shard that has a link, and given-up links are listed nowhere. Engines' caches would need a numbered record too. |
| a key for each tag, which is destroyed | It costs a key lookup and a cipher on every append and read, and does nothing for stored data of earlier releases. |
| an entry of the metalog, kept for ever | Simplest, but every node would keep 28 bytes for each, in a snapshot that must fit in 8 MiB. |
| an entry of the metalog, and a mark on each erased entry | Chosen. The list is needed only until every loop has purged, and then reads pay one test of a bit. |

## Which entries it covers
"Up to sequence number N" was my first guess. A link has no number until its outcome comes, perhaps segments later, and an append in flight has
links on both sides of the erasure. Going by the home shard's length fails in the same case: the model shows a later record losing its data under its further
tags. Ending the epoch makes the rule exact and local to one entry, for the price of resending that shard's appends in flight.
That was [replaced later](late-calls.md), by a boundary that ends no epoch.

## Finding the bytes
The index finds a tag's records, but not its given-up links, dead batches, or trimmed records that still lie in a segment. A posting for each link under its home tag
would cost every linked append, and earlier releases wrote none. So a purge reads everything, and serves any number of erasures in one pass.

## Changing them
Writing a block in place would be 4 KiB instead of a segment. But all replicas purge at the same moment, so one power cut could tear the same neighbours on all of them.
A new file and a rename can't tear, and need no change to the manifest.

## The cost
Measured once, on three cores of a VM whose load average was near 100: with 135 MiB on each of three storage nodes and no other work, `erase --wait` took 1.5 to 2.2 s.
Beside `metalog bench --threads 1 --functions 200`, 51 erasures and their purges took 3.6 s, and that run made 12,000 steps a second where the one before made 20,000.
The sweep then had half of the disk's time. It now has an eighth beside a busy log, and that gain wasn't measured.

## What the tests found
Each rule was taken out in turn, and one story passed without its rule: it held a batch back, and never delivered it.

The simulator found a replica that sent a batch from one cached block of the old segment and one block of the new: zeros without their mark. A replica now redacts what it sends while it purges.

A loop that had lost its count of purged erasures first discarded its replicas at once, before it knew that any peer was sound. The count now has two copies, and the loop waits for its peers.

One random seed found a loop that served erased data from memory after its purge. A repair had already redacted the block on disk, so the sweep changed nothing, and kept its caches. It now always empties them. Its story showed the same of the writer's newest blocks, which a repair now changes too.

A second reader found that a replica which hadn't heard of an erasure could pull its zeros, and pass them on in a repair. It now pulls nothing from a peer that knows more.

## What remains
- The checker excuses any `trimmed` append to an erased tag once the history has a hole, so it seldom checks that new appends work.
- A purge's time grows with the whole log, and a restart loses its progress.
- Every purge rewrites every held file, whether or not it has the data. Without room for that, it [shifts the file](pairs-of-features.md#a-purge-on-a-full-disk).
- Tags and request IDs stay. Replicas index their logs again by them.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### What it covers
An erasure covers exactly the records up to the call's `upto` that have the home tag. Reads filter by that number. But a log's entries don't store their sequence numbers, and
given-up links and dead batches have none. So the leader first asks the tag's primary for a *boundary*: its epoch, its log's length and its count of attempts.

1. The primary gives up the tag's attempts that are still linking. Their engines send them again, past the boundary.
2. It waits until the tag's entries before the boundary have their numbers.
3. It lists the records among them that lie past `upto`, by a digest of the ID and of the attempt or batch. These are *spared*. Usually there are none.

In a log, the erasure covers every record and link with the home tag that lies before the boundary and isn't spared. None of this ends an epoch, or holds up another tag.

The leader has one erase entry in flight, and gathers what comes meanwhile into the next. An engine has 64 new erasures on their way at a time, and queues the rest.

To *redact* an entry is to zero its data and set a mark in its kind. It keeps its size, so positions, the index and repairs stay valid.
The mark travels with the entry, into held files, peers and backups.

### Purging
Once a loop knows of an erasure, nothing that it covers enters the loop's files. What is there already goes like this:

| place | how |
| --- | --- |
| segments | The open one is closed, and a *sweep* reads them all. One that changes is written to a new file, which takes its name. Superseded batches are zeroed. |
| recycled files | Spare files that once held a segment are deleted, and segments' files are cut off at their end. |
| drafts | Zeroed, once the closed segment is durable. A boot that has no room to zero them deletes their file. |
| held files | Each is rewritten, and the old one goes after a checkpoint. |
| caches | The newest segments in memory are changed too. The block cache and the live records are emptied. |

The loop then saves how many erasures it has purged, and reports that. A restart begins an unfinished purge again.

### Rules
| race | rule |
| --- | --- |
| An append is in flight, and its links are written. | Its attempt is given up, or else its record is spared. |
| A link comes late, as from a relay that was paused. | Its shard drops it if an erasure covers it, or if its sender didn't know of one that is no longer listed. |
| An attempt of the call comes late. | It does just what it would have done in time. It is refused if it would spare more than 16,384 records, or a trimmed one, which the primary can't read. |
| A replica hasn't purged yet. | It hides the records that the metalog lists, and redacts what it sends to its peers. |
| A replica hasn't heard of it. | If an answer reaches no further than the newest erasure, the engine looks for erased records in it, and asks again. |
| A batch, a repair or a held file comes after the purge. | It is redacted as it arrives. It is dropped, also by a backup, if its sender didn't know of an erasure that is no longer listed. |
| A repair brings zeros without their mark, which lies in another block. | A replica pulls, for a repair or not, only from peers that know no more erasures than it does. |
| A block is bad. | The sweep waits for its repair. |
| A retry finds the record. | The primary sees the mark, or the engine sees the erasure when it confirms the duplicate. |
| The sequencers are restored to before an erasure, and give its number out again. | A loop saves its count only once its anchor has the erasure, so it halts. If it has lost the anchor, it drops a count that is too high. |
| A disk is an old copy. | Its count is old too, so it is purged again. |
| The metalog has compacted erasures that such a disk lacks. | It keeps the newest 16,384, and all that some loop has yet to purge. A loop that is further behind stays silent until f+1 other replicas of its shards are healthy, or all where there are fewer. Then it copies theirs. A shard's only replica is kept. |
| A node keeps data from before a restore. | Its reports say so, and the leader refuses to call any erasure purged. |
| A backup has older pieces. | Each piece notes the erasures that it reflects. Older ones are redacted before the manifest is written. |
| An erasure comes after a backup's cut. | The manifest lists it, and a restore orders it up to the cut. |

## An answer that outlives its erasure's listing
An engine checks each answer against the listed erasures. Seed 7401776 of the mode `beyond-f` kept a primary's "duplicate" waiting for its confirmation until the erasure had been compacted, and the engine then acknowledged an erased record.
A story showed the same for reads and scans, which returned the data. With the defaults that takes 16,384 further erasures during one call.

No test of the answer alone can tell: in an idle log, a replica that has applied the erasure reports the same tail as one that hasn't. So a request notes how many erasures were compacted when it began. If more are by the time
that it has an answer which could be affected, it asks again under a new token.

The same kind was then sought in every message that carries data. A replica that is cut off from its peers still purges, so the metalog can compact an erasure whose record has yet to reach it. A late batch, pulled batch or page of a
held file then put the data on its disk for good, and it served it (simulated). Now each of those says how many erasures its sender knew of, as a link already did. That costs a batch 8 bytes.
And a read that joined another's repeated fetch could be given the late answer to the first fetch. Now it shares only an answer to the fetch that it joined, or to a later one.

## The rules in detail, as of 0.6.0

Reads filter by sequence number. But a log's entries don't store their numbers, and some, such as the links of an append that was given up, never get one. So the leader first asks the tag's primary for a
*boundary* in its log, and for the few records before that boundary that lie past `upto`. The erasure covers all of the tag's other entries before the boundary.
The boundary is usually the log's end. If too many records lie past `upto`, the primary reads the tag's records, and puts it soon after the last one that is erased.

Each segment has a Bloom filter of its entries' home tags, and a sorted list of their hashes that confirms a match. A storage loop reads the segments that match, and rewrites those that have erased data. It also rewrites the held files that have a copy of an erased tag's records, deletes spare files, and clears its caches.

The metalog lists every erasure that some loop has yet to purge, and the newest of the others. A disk that is too old for that list is refilled from a healthy replica.
Each replica also indexes how far its shard's tags were erased, so that it knows a repeat of a call that is no longer listed. A rebuilt replica copies that from its peers, and until then refuses no call as too old. A backup keeps it in its manifest.
[The journal](erasing.md#the-rules-in-detail) lists the races with links, repairs, restores and backups, and the rule for each.
