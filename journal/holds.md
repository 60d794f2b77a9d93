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
records (15%). The second series has both cured. Its rates differ by less than the noise, but storage works half as much again, so the aim
of at most 10% is **not shown**. Looking for a hold only where an answer meets the trim point came before both series, and its own gain drowned in the noise.

I had expected the lookups on the hot path to matter most. It is the carrying: each copied record is a disk read of 4 KiB on every replica.

## Checkpoints
A workflow *returns* its checkpoint, so the end of a round is the end of a run, with nothing pending. Copying the untaken signals into it would
wedge a workflow once they passed 1 MiB. So it names them, and they keep the history from the oldest on. It is a conditional append, which a tag
that gets a signal in every round trip can starve.

## What remains
- **The cost.** Read a pass's records in the log's order, prefetch its index lookups, and give a hold one posting instead of eight. Nobody has yet measured
  ten million held tags, a long run's memory, or work without holds against the commit before them.
- A rewrite of the held file holds up the next pass, and so the freeing of that shard's log.
- Only carried bytes count toward the refusal of new holds. If a full log is nearly all held and the reserve is smaller than a landmark's worth, only releases or more disk help.
- A replica that lags on a full disk, in a shard with holds, frees nothing until its peers' base passes it.
- Damage to a held file costs a rewrite of it, which needs room, and can't end while a record is lost on every replica.
- Workflows that an SDK up to 0.2.0 began, and signals from the command line to one that hasn't started, hold nothing.
- The second checker (`tests/outside`) knows nothing of holds.
