# Destroying nothing before another copy is known

## The problem
A different segment was set aside on each of three nodes, so every record still had two copies. Seconds after the start, 60% of the log was gone, and putting the files back didn't help (measured, on 0.3.0).
A boot ended each shard before a missing segment, and the next manifest freed all later ones. That is beyond f faults, but an operator's slip or a bad restore of a file system looks just like it.

An earlier fix had made a loop wait when a read fails. Each such fix covered one path, so this time every path was listed.

## Where a node deletes, cuts or empties data
The rule is `is_spare` in `ordering/copies.h`: a failed copy needs one full copy elsewhere, and one that may be sound needs f+1. A storage loop gets the count from the leader, through `SpareCheck`.

| where | what goes | before | now |
| --- | --- | --- | --- |
| a boot misses a listed segment | all later segments | unchecked | the rule |
| a boot misses a segment that the manifest doesn't list yet | all later segments | unchecked | the rule. A segment with data now brings the next manifest. |
| a boot misses `drafts` | the last block, which the table overwrites | unchecked | the rule |
| a boot has no manifest, and the log was trimmed | every segment | unchecked | the rule |
| a boot finds an older `manifest-a` | the newer `manifest-b` | unchecked | It takes the newer. |
| a boot meets a bad block in the open segment | the rest of that segment | unchecked | the rule |
| a boot misses both counts of purges | the manifest's count, and so in the end the replicas | The count went unchecked. | The count stays until the loop serves. |
| the index of a trimmed log meets a bad block | its manifest, and so the markers and the postings of held records | unchecked | the rule |
| a file can't be read, or a segment or the anchor is beyond repair | that file, or the folder | a check of its own | the rule |
| a boot finds a trimmed log without its index, one that has missed erasures, or a shard in a folder that may be another's | that shard | a second check | the rule |
| a replica meets a bad batch while it loads | its later batches | a third | the rule, counting peers that can give that very batch |
| the leader removes a replica | that replica | a fourth | the rule |
| [a full loop refills](refilling-a-full-loop.md) | its folder | | the rule |

These need no count:

- Trims, releases and erasures are commands in the metalog. Entries of an ended epoch were never acknowledged.
- An untrimmed log gives its index again. Merged runs, rewritten held files and purged segments go after their successors are durable.
- A replica whose peers have trimmed past its end drops its log when a peer with a sound held file offers its base. That offer is the other copy.
- A sequencer replaces entries, or a file that it can't read, only with a leader's log.

One place is left as it was. A sequencer takes a damaged chunk for the end of its log, and then counts as an old disk. If that happens to all of them at once, they elect the longest prefix, and their second checkpoint
overwrites the rest. Storage loops whose anchors are past that prefix halt and keep their data. The case is `damaged-chunk-on-every-sequencer`, and [salvaging](salvaging-the-metalog.md) has since fixed it.
At most four writes are in flight, so four sound chunks behind a bad one prove damage. But treating that file as unreadable would take its sequencer's vote, and one flipped bit would then keep a stopped cluster from starting.
Such a sequencer should vote as now, and keep the file under another name until the storage loops have accepted its metalog.

Several rows ask whether the log is trimmed, and a second reader found a log that didn't know. A replica that was rebuilt from a wholly trimmed log had written no batch, so no manifest had its span's beginning.
With `index.manifest` set aside on three such nodes, they deleted their runs, and putting it back didn't help (measured). A new beginning now brings the next manifest.

## Telling a loss from a torn write
Every power loss can leave a bad block with sound ones behind it, on all nodes at once. So such a log must open without asking. Three ways to tell were weighed, and at first only the last was built.

| way | why not, or why |
| --- | --- |
| Sound blocks more than 8 MiB past the bad one prove a loss, since no more is ever in flight. | A quiet log's last 8 MiB may be a month. |
| Open the log read-only, report its lengths, and write only once each shard is whole here or elsewhere. | It is exact. But every restart under load would wait for the leader's answer, and one dead shard would freeze its loops' other shards. |
| The anchor records the synced position. | The anchor is rewritten every second anyway, so it costs no sync. It leaves the last second in doubt. |

That second, and a lost anchor, still cost records. So [the read-only log](read-only-boot.md) was built after all.

## Who does the destroying
The first sketch had the waiting loop edit the manifest and the anchor. But a loop that has just stopped may still have a job that writes them. So the loop only creates an empty file, the *permit*, and its next boot
does the work, when nothing is in flight. That also makes emptying a folder safe against a crash.

A running loop didn't notice a missing file before its scrub got there, which takes days on a large disk. Its peers counted it as a full copy meanwhile. So a loop now lists its folder every one to five seconds, and one that
misses a file waits ten seconds before it believes the leader.

The check used to ask about every shard of the cluster. It now asks only about the loop's own, if the folder has its owner and anchor, so a dead shard elsewhere holds up no repair.

## What is left
- A loop cut its whole log at a hole, on the word of one peer, and replicas that had each lost another file stayed down. [Repair in place](repair-in-place.md) ended both.

## Tests
A fifth of the random runs end by setting files aside and flipping bits on most or all replicas, and undoing that up to 13 s later. The audit then demands every record. The runs also lose single files for good, within f.
At first each replica lost a file of any kind, so one nearly always stayed whole, and 200 seeds missed the old bug when it was put back. Now all lose the same kind.
The stories are `LostFiles`. The case `missing-segment-destroys-later-ones` fails on 0.3.0.

## The rules in detail, as of 0.6.0

Other losses make a loop cut its log or empty its folder, and refill. But a file may come back, and every replica may have the same trouble. So a loop destroys nothing before it knows that other replicas have all of its shards' ordered entries.
A copy that has failed needs one such replica, and a copy that may be sound needs f+1. Until then the loop stands still, or only the shard if that alone lacks its index. It first has the metalog void its own reports, so that two loops never count on each other.
A replica may also have bad blocks that nobody has found yet. So nothing goes before one peer has read its own copy back from its disk.
The segments behind a hole also stay until the refill has passed them, and stand in for peers that are lost meanwhile.
