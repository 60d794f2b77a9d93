# Tags that outlive the log

## The problem
Parcelwise keeps 16 hours of log, and its shipments wait for days. A trim took everything below one point, so a waiting workflow failed
with `trimmed`, and once it was forgotten it charged again.

## Where the copies go
| option | verdict |
| --- | --- |
| entries of the shard's own log | Replication, repair and backup would come free, but ten million idle tags would be copied at every lap. |
| a second log and index for each loop | It doubles the memory and the files of a loop that holds nothing, and a log frees only from its front. |
| a file for each replica, indexed under further shard IDs | Chosen. The index needed no change, and a checkpoint covers both at once. |

Each replica copies from its own log, so no copy can die with an epoch, and no reclaim waits for one. The price is that files differ between
replicas, so damage is cured by rewriting the file, with the lost records asked for by tag and number. The first cure was to copy the whole
shard again. It discarded the replica before a peer was known to be sound, so one flipped bit on each replica lost the shard.

## How a trim finds what is held
| option | verdict |
| --- | --- |
| read the log that is about to go | It doubles the disk's traffic. |
| look each record's tag up when it settles | A probe for every record on every replica, and a disk read for old tags. |
| a table in memory | Sixteen hours of shipments don't fit. |
| walk over the held tags | Chosen. Only holds and releases are indexed, and an idle tag costs a few probes for each pass. |

## The trim point at the cut
The primary's own trim point would have been simplest, and the model refutes it at once: a reader sees `trimmed`, and then the hold brings the
records back. A field in each streak would have grown the engines' hottest table. So the metalog notes the old trim point when a trim
comes, and numbering entries carry those notes. They cost 28 bytes for each shard and 100 ms.

## What the first design missed
- A call that is told `duplicate` of a held record has a date above that record. After the release its other attempt looked new.
- `release TAG` has no condition, so a late attempt ended a later hold. It now names the tail at its start.
- The metalog keeps only the newest forgetting below the trim point. A tag that an older one had made new, and that was then held, read as `trimmed`.
- A lagging replica can't know what is held, so it could no longer free a full disk in order to catch up. A peer without holds now vouches for it.

## What the tests found
| found by | fault |
| --- | --- |
| the simulator | A new primary took a tag for forgotten while its only kept records were open links, and the hold then hid its marker. |
| the simulator | A replica that had missed a trim confirmed the duplicate of a trimmed record. |
| the simulator | A batch was damaged before it was carried, and the peers had freed theirs. The replica waited for a repair for ever. |
| random backups | A batch that overlapped a tag's first record was told `trimmed`, though the tag had lost nothing. |
| work on backups | A source that restarts cuts its file back and refills it under the same number, so a copy could mix the two. |

## A forgetting that crosses a hold
Random backups showed a held tag that read as `trimmed` though it was new, at 5 seeds of 960. The hold was ruled while another record of its tag
was on its way, and a forgetting was ordered before both. Whether that made the tag new depends on the other record's number, which the primary can't know.

| option | verdict |
| --- | --- |
| The hold waits until its tag has nothing on its way. | Right, but a busy tag could never be held. If later links queue behind the hold, two shards can wait for each other. |
| Reads work it out from the metalog's forgettings. | Seed 132 still failed: the metalog had dropped the one that mattered. |
| Log the pending records' ordinals with the hold. | It leaves out links, whose records are numbered on other shards. |
| The hold remembers the forgettings between its ruling and its cut. | Chosen. Nothing waits, and only a hold that crossed one costs a further lookup. |

A lagging replica needs those forgettings too, so each is now an entry of 17 bytes in every shard that gets records, and the metalog keeps it until then.

## The cost
Measured on four cores of a VM whose other cores were busy (load 25 to 70), in three alternating pairs:

```sh
bench/machine/measure.py --up "--cores 3" --bench "--warmup 12 --seconds 10 --trim 8 --threads 1 --functions 1000" "/" "/ --hold"
```

| | steps/s, thousands | CPU µs for a step | of that, storage |
| --- | --- | --- | --- |
| no holds, first series | 116, 103, 140 | 17, 24, 18 | 9, 13, 9 |
| held, first series | 42, 46, 73 | 74, 69, 43 | 57, 52, 33 |
| no holds, second series | 96, 74, 80 | 23, 25, 23 | 12, 13, 12 |
| held, second series | 93, 70, 93 | 25, 33, 29 | 17, 21, 19 |

In the first, a pass looked all its waiting tags up again whenever any block arrived (52% of storage's samples, then 6%), and synced each few
records (15%). The second series has both cured, but its rates drown in the noise. I had expected the lookups on the hot path to matter most. It is the carrying.

### On a quiet host
Measured on 32 cores, with one storage loop for each node, which is then the bottleneck. In the third row the passes copied about a tenth of the log.

```sh
bench/machine/measure.py --up "--engines 4 --shards 9" --bench "--warmup 22 --seconds 14 --trim 12 --threads 4 --functions 2000" "/" "/ --hold"
```

| change | steps/s without and with holds, thousands | append p99 with holds, ms | storage's µs for a step |
| --- | --- | --- | --- |
| none | 281, 263, 267 and 186, 181, a run in which 16 calls failed for a cause that wasn't recorded | 16, 13 | 17.3, 17.9 |
| records are read in the log's order, and lookups are prefetched | 273, 251, 272 and 181, 170, 198 | 37, 50, 28 | 15.6, 16.7, 14.2 |
| a loop's shards share one budget for a turn, and one for rests (one pair) | 261 and 215 | 13 | 13.7 |
| the cache reuses its buffers, a record is looked up once, and the log is sampled, with other work's changes | 274, 271, 277 and 228, 225, 223 | 11, 12, 12 | 12.5, 12.7, 13.4 |
| the same with `--storage-loops 2 --shards 6` | 301, 308, 300 and 262, 247, 261 | 12, 14, 12 | 17.1, 18.1, 17.1 |

The first two rows measured for 16 s. Without holds, storage takes 9 to 10 µs, or 13 with two loops.

Reading in order cut a smaller run's reads of the disk from 203,000 to 8,700. I expected that to settle it, and alone it gained nothing. Nine shards' passes now ran at full
speed at once, and made turns of many milliseconds. Each also rested only for its own unchanged tags, so together they looked at all of them every second.

The aim of at most 10% is **missed**: it was 31 to 34%, and is 17 to 20%, or 13 to 20% with two loops. In the third row's profile the pass is 11% of the storage node's samples, checking and caching its blocks 3%, and looking for holds on the hot path 2%.
At one record in ten, two blocks of three have something to copy, so a pass reads nearly the whole log. What is left to try is to check the blocks and build the frames off the loop.
One posting for a hold in place of eight wasn't built: indexing all frames is 0.6% of the samples.

### Ten million tags
`bench/size/held.py --laps 1`, once, on two busy cores: one replica of four shards, and one record of 16 bytes for each tag.

| | memory, MiB | index on disk, MiB | copied so far, MiB | seconds | CPU seconds |
| --- | --- | --- | --- | --- | --- |
| without holds, filled and trimmed | 624 | 344 | 0 | 41 | 33 |
| held, filled | 652 | 580 | 0 | 68 | 52 |
| after the trim that passes them all | 777 | 1,620 | 2,210 | 275 | 221 |
| after the next lap | 778 | 1,279 | 2,210 | 37, of which 15 are the IDs' grace | 20 |

So a held tag takes 16 bytes of memory, with the pass's buffers counted in, and a later pass copies nothing and takes 2 µs for it. The first pass is slow: it sorts about 13,000 tags at a time,
and in so large a backlog those lie too far apart to share reads.

## What counts toward refusing holds
Only copies counted at first, so holds could fill a log that then had no room to be copied.

| option | verdict |
| --- | --- |
| look each record's tag up | It is the probe on the hot path that the design avoids. |
| walk over all held tags | Exact, but it lags far behind a large log, or else is a steady load whenever the disk is half full. |
| sample tags, or sequence numbers | One huge tag, or a burst of large records, is missed. |
| sample the log by bytes, and look those tags up | Chosen. About a hundred samples lie in the index, so a restart has them. Links aren't sampled. |

## Under faults, and for long
All measured, on busy cores.

| run | result |
| --- | --- |
| `bench/size/soak.py --hold --rate 8000 --age 15` | [Flat for 30 minutes](capacity-figures.md#holds). A first run was stopped after 7: the script that ends waiting shipments fell behind, and held up the sampling. |
| `examples/parcelwise/run.py --retention 2` | Three runs of three billed each shipment once. Each killed 9 or 10 nodes and about 40 functions. |
| `tests/faults/random_faults.py --seed 7101 --seconds 150 --rate 2500 --keep 6000 --longest 3 --restores 8` | 76 faults of 17 kinds, and 117 backups. Eight were restored, with up to 2,137 held tags. No breach in 637,622 calls. Two earlier runs ended when a backup began while all nodes were down: it says so and exits, and the script now starts another. |
| the same, with a backup dated 0.1 s late and a record taken from another | Both were reported. |
| `tests/outside/run.py --seed 7201 --seconds 70 --keep 6 --rate 500 --processes 1`, twice | No breach. The first judged 441 reads of held records past a trim, 80 duplicates of them, and 1,292 scans with a prefix or a share. Its rules for holds and scans are by a model that had read the source. |

Both of those last runs failed all the same, on 9 and 1 answers to the benchmark beside them, which held nothing. The one that was printed is an append that was told `trimmed`, with an unknown outcome, well within
the 15 s of grace. A rebuilt replica has no trimmed IDs, which would explain it, but that wasn't verified.

## Checkpoints
A workflow *returns* its checkpoint, so the end of a round is the end of a run, with nothing pending. Copying the untaken signals into it would
wedge a workflow once they passed 1 MiB. So it names them, and they keep the history from the oldest on. It is a conditional append, which a tag
that gets a signal in every round trip can starve.

## What remains
- **The cost**, as above. Nobody has measured work without holds against the commit before them.
- Every pass looks at every held tag, so with many of them passes are rare, and trimmed segments stay longer.
- A rewrite of the held file holds up the next pass, and so the freeing of that shard's log.
- A replica that lags on a full disk, in a shard with holds, frees nothing until its peers' base passes it.
- Damage to a held file costs a rewrite of it, which needs room, and can't end while a record is lost on every replica.
- An SDK up to 0.2.0 neither holds nor releases. A workflow that a newer one has held, and that it finishes, stays held until `metalog release`.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### The floor
A change of a hold is an entry of the home shard's log, in its record's batch. So every replica derives the same floor.

| change | effect |
| --- | --- |
| hold | The floor is the trim point at the cut that orders the record. If the tag is still kept, its floor stays. |
| release | The floor holds until a trim passes the record. |
| `release TAG`, a *command*, which has no record | A release by the tag's last record. The primary drops it if a hold is younger than the call. |
| `release TAG --before N`, the other command | The floor rises to N. |

| state | means | ends with |
| --- | --- | --- |
| unheld | Trims apply as usual. | a hold |
| held | No trim takes the records from the floor on. | a release |
| released | The same. | the trim that passes the release, or a hold |
| ended | The records are trimmed. The held file may still have their IDs, for late attempts. | a pass that drops those, or a hold |

The metalog keeps the trim point of each cut until the shard's numbering entries have it. No forgetting applies to a tag while it is kept.

### Copying forward
The index has the changes of each tag's hold, so a held record costs nothing extra until a trim reaches it. Before a replica frees its log up to a trim point, it makes one
*pass* over the tags that it has copies of, or that have a change below that point. It *copies forward* what is still held into its
held file. Each replica does that alone, from what its own log has.

A pass waits as long as the index keeps trimmed IDs, and leaves out what later trims have taken
meanwhile. So a tag that is soon released is never copied. A loop reads all its passes' records together, in the log's order.
Passes are about 100 µs apart for each tag of the loop that they find unchanged, and closer on a disk that is short of room. When
more than half of the file is released, a further pass *rewrites* the rest to a new one. A disk with little room does that sooner.

A rewrite needs room for all that is live. Without that, passes *shift* the file: each copies what is live in its front to its end, and the
front is given back after the next checkpoint. Peers and backups then copy it as a new file, without the front.

### Rules
| race | rule |
| --- | --- |
| A hold crosses a trim that a reader has seen. | The floor is the trim point at its cut. |
| A lagging replica hears of a trim before it hears of a hold. | It answers, copies and frees only once it has settled all that was ordered before the trim, or a peer has told it that the shard has no holds. |
| A link's posting comes after the pass. | The pass waits until those links are closed. |
| Power fails while copies are written. | They are indexed once durable, and the log is freed after the next checkpoint. |
| A new replica gets only the markers and the log's rest. | It copies the held file too. |
| That file is ahead of its log. | A pass keeps a hold as it is stored until the log has reached it. See [the bug](bugs/erasures/purge-during-a-rebuild-loses-held-records.md). |
| A retry's record lies below the trim point. | IDs are searched from the floor. The engine confirms such a duplicate with a strong read. |
| That call's other attempt comes after the release. | An append that is dated before a trimmed release of its tag is refused. A command keeps the IDs' hashes until the next trim, even on a full disk. |
| A pass has dropped that release. | It notes how far IDs are lost before it begins. Below that date the tag's marker decides, and its commands, which stay for 30 s. A replica that skips a peer's passes takes that date too. |
| A command is late, or a replica hasn't got it. | It names the tail at its start. An answer with held records must reach the shard's length at the fence. |
| The metalog drops the forgetting that had made a held tag new. | The hold remembers it. |
| A forgetting is ordered while a hold and earlier records or links are on their way. | The hold remembers each such forgetting, and the records' numbers decide. The metalog keeps forgettings until the shards' logs have them. |
| A full disk can't copy, so can't free. | Passes go one truncation point at a time, and may use the disk space that the loop has set aside. New holds are refused once held records take half of the room. Samples of the log tell how many are yet to be copied. |
| One shard's copies take the room that another needs to pass a segment that they share. | On a disk with little room, no shard goes beyond the next step of the shard that is furthest behind. Only one file is rewritten or shifted at a time. |
| A full disk takes no record, so no trim follows a command. | The file is rewritten or shifted without one. |

A scrub reads the held file at 1 MiB/s. A damaged file is rewritten, and stays in use until the new one is whole. What a pass can't read, there
or in the log, it asks its peers for, by tag and number.

## The rules in detail, as of 0.6.0

A replica finds a tag's hold by applying the changes that its index has to what its held file says. It reads them a page in each turn, and keeps the result for a busy tag.

A restart cuts a held file back to the checkpoint, and writes other chunks there, so a checksum doesn't prove that a chunk is the right one. A read therefore compares the chunk's tag and number with the index.
The scrub, and copies for peers and backups, compare each stretch with a hash that the index keeps of it.
A copy under a further tag has no hash of its ID in the file. The index has one under a derived key, and a replica adds those that an earlier release left out.
