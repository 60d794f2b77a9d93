# A pass that reads the log once

## The problem
A pass goes through the held tags by key, and the log has their records by time. It gathered as many tags as fitted in memory, read their records, and began again. Each gathering was spread over the whole stretch, so the reads grew with the square of the tags.
With 2.5 million small held tags a pass read its 351 MB of log 33 times, and with ten million it hadn't ended after 400 s (measured).

## The choice
Going from one order to another in bounded memory is an external sort, so the only question is where to pay for it. The options were weighed by reasoning.

| option | verdict |
| --- | --- |
| Leaner gatherings | They gain about three times, and the square stays. |
| Steps that each fit in memory | Every pass looks at every tag, so the square moves to the CPU. |
| Write the held file in the log's order | No sort is needed now. But each later rewrite, list and replay would then take a read for each record. |
| Scan the log, and ask a filter of the held tags | It parses all the garbage too, and must understand links and batches a second time. |
| Walk the tags twice, and let the first walk fill a cache | It can't be wrong, but it doubles the lookups, which are most of the CPU. |
| **Sort the pass's own work on the disk** | Chosen. There is one walk, and the held file comes out in key order. |

A tag whose page needs the log is *parked* as about 200 bytes and its postings. Their places go into a bin for each stretch of the log. One sweep reads the stretches in order, and deals the records into a bin for each batch of parked tags. Each batch fits in memory.
The bins stay in memory until they outgrow it, so a small pass takes the same path and touches no file. All pages of a long tag are parked in the one walk, where each used to take a gathering of its own.

The shards of a loop share its blocks. So each pass tells the loop's reader where it will ask next, and the reader doesn't go past that. A pass that has made no progress for half a second no longer counts.

## How it meets the rest
| | rule |
| --- | --- |
| erasures | The scratch file has records as the log had them. It counts as a held file, so a purge waits until it is gone. One that is filled while the log is being purged counts as stale too. |
| restarts, restores and backups | No checkpoint names the file, so it is removed as any orphan is, and never copied. A restart during the sweep loses the pass's work so far. |
| upgrades | The held files' format is unchanged, and 0.5.0 removes a scratch file in the same way. |
| damage | Each piece has a checksum. If one fails, or a write does, the pass is given up and the next one stays in memory. |
| full disks | The scratch files may take a quarter of the free room beyond two reserves. Without room, a pass sweeps once for each batch. |
| trims, holds, quotas and late attempts | A tag is judged as before, and its hold still follows its copies. A parked tag could always wait for any time. |

A third of the random runs give a pass 1 KiB of memory, so nearly all their passes spill.

## Figures
These are measured by the servers' counters, once each, on four cores of a machine whose load average was 40 to 90. The times include a wait of 15 s, and are rough.

```sh
bench/deep/many_held.py --only pass --steps 3000000   # or 6,000,000 and 12,000,000
```

| held tags | their log | read from it | sorted | written | seconds |
| --- | --- | --- | --- | --- | --- |
| 2.5 million, before | 0.35 GB | 11.66 GB | | 0.78 GB | 75 |
| **2.5 million** | 0.35 GB | **0.35 GB** | | 0.78 GB | 27 |
| 5 million | 0.70 GB | 0.71 GB | 1.69 GB | 1.56 GB | 56 |
| 10 million | 1.41 GB | 1.45 GB | 3.40 GB | 3.12 GB | 87 |

On the deep job's log (`bench/deep/passes.py --live 90000`), the loop read 1.5 bytes for each that it freed, with the scratch files and the scrub. The passes alone read about 1.15, as before, since each of those already fitted in a gathering or two. The index's reads aren't counted.

The last row frees 3.2 GB with its garbage, and reads 4.9 GB with the scratch file, which is 1.5 too. **But where the tags are this small, a pass gains almost nothing,** since it writes 3.1 GB of copies. A stored hold takes 180 bytes, and the plan counts only the records.

## Where the time goes
The pass of ten million tags took 72 s after its wait, and 68 s of CPU. It moves about 13 GB with the index's files, which a disk of 1 GB/s does in 13 s. So it is five times its limit, and the CPU is the reason.
This is one profile of two million, over all of storage's threads:

| | share |
| --- | --- |
| listing and judging the tags, and finding their records in the index | 28% |
| building the copies, and indexing them | 14% |
| the index's flushes and merges, for about five postings a tag | 17% |
| the kernel, mostly writes and syncs | about 30% |
| the gathering itself | under 3% |

No part is large. What would halve it is a stored hold of one posting and fewer bytes, which needs another format of the held files.

## The rules in detail, as of 0.6.0

Such a *pass* goes through the tags by key, and notes where their records lie. It then reads the log once, together with the loop's other passes, and sorts the records back into the tags' order.
If they don't fit in memory it sorts them in a scratch file, which takes at most a quarter of the disk's free room. With less room, it reads the log once for each part of the tags.

When more than half of the held file has been released, the replica rewrites the rest into a new file. If the disk has no room for that, it moves the live records from the file's front to its end,
and punches a hole in the front.
