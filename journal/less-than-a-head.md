# Less than a head for each step

Let *w* be the records that a tag gains while one stays in the log's memory. Lazy pages write a head once for 1 + *w* steps. With hundreds of millions of open shipments *w* is far below 1, and then every step rewrites a head of about four records, in two copies.
This entry looks for a design that writes less there. **It saves an eighth of the bytes written and a fifth of those read, and found no design that doubles the rate.** The aims were 2 kB written and mirrored for a step, 3 kB read, and 3.5 reads for a resume, also after a failover.

## The limits
- **Reads.** 0.94 steps in one belong to a tag that has records, and nearly all of those must see its last. At a small *w* that is on the disk. So no design needs under about 0.9 reads of 4 kB, and 0.6.0 takes 1.1. This disk is [bound by the number of its reads](following-the-deep-rate.md#reads-by-sectors-gained-nothing).
- **Writes.** Records come one at a time, and twenty must lie in three or four pieces. The best schedule of merges then writes each about twice (computed). That is 730 bytes with a head's own, or 2.2 kB for two copies and the network, before any cleaning. Each merge also has to read what it merges.

So fewer bytes cost more reads, unless those are made in bulk, and the aims can't all be met where *w* is small. They can where memory gives a *w* of about 5.

## The designs, in a model
`bench/deep/write_model.py` counts one copy, with its cleaning and with the index in memory. Each cell has the disk reads for a step, the bytes written for a step, and the reads for a resume of 20 (simulated). For lazy pages at the smallest *w* it is near what 0.6.0 measures on a deep log.

| | *w* = 5 | 1.2 | 0.02 |
| --- | --- | --- | --- |
| lazy pages | 0.14; 625; 2.7 | 0.62; 1,240; 3.0 | 1.10; 1,739; 3.2 |
| heads of 4 records, not 7 | 0.18; 599; 3.5 | 0.67; 1,066; 4.2 | 1.17; 1,442; 4.5 |
| **a full head is written as its chunk** | 0.15; 595; 2.4 | 0.62; 1,083; 3.0 | 1.09; 1,491; 3.2 |
| that, with heads of 4, and two chunks *merged* | 0.19; 613; 2.3 | 0.71; 970; 2.9 | 1.19; 1,231; 3.3 |
| a page may *lag* by one record | 0.14; 566; 2.7 | 0.74; 829; 3.2 | 1.89; 1,010; 3.4 |
| or by three | 0.18; 488; 2.7 | 0.98; 574; 3.7 | 2.02; 637; 4.6 |
| sorted runs, merged after 3 and 12 records for each tag | 0.06; 804; 1.4 | 0.42; 1,244; 2.0 | 1.13; 1,287; 3.2 |
| the same, after 7 and 42 | 0.06; 775; 1.4 | 0.47; 858; 2.8 | 1.22; 929; 4.7 |

**Sorted runs** write what leaves memory in the order of its tags, and merge those runs in bulk, for which they also read 500 to 950 bytes a step. They are the only design that saves reads, since no catch-up loads a head. But that gain is 0.15 to 0.2 reads near *w* = 1, and nothing where *w* is small, since the step's own fetch has loaded the head anyway.
I had expected far more. They would replace the files, the table, the cleaner and the purge, and move every slot at each merge, so they weren't built. They are the design to try next if the mirror's traffic is what binds, since a successor could make its own runs with no random read.

## Three of them, built
The commit "Try three ways to write less than a head for each step" has full heads, merged chunks and lagging pages, behind switches. They ran by turns on six cores of a quiet machine, with 42,000 held shipments, 2,250 functions and 12 MiB for pages (measured).
With a `storage.recent` of 24 MiB that is like the *grown* load at a quarter of its size. All but lazy pages had the mirror from memory. No answer was wrong. Counts are for a step, and varied by under 5%.

| `storage.recent` | design | thousand steps/s | reads | kB of pages written, in both copies | kB read from pages |
| --- | --- | --- | --- | --- | --- |
| 24 MiB | lazy pages | 105; 108; 111 | 0.58 | 2.06 | 4.2 |
| | **full heads** | 118; 106; 118 | 0.59 | 1.83 | 3.4 |
| | those, and merged chunks | 109; 106; 93 | 0.70 | 1.74 | 4.2 |
| | a lag of one | 122; 94; 122 | 0.55 | 1.64 | 2.6 |
| 4 MiB | lazy pages | 78; 84; 76 | 0.83 | 3.04 | 5.8 |
| | **full heads** | 85; 77; 96 | 0.83 | 2.60 | 4.6 |
| | those, and merged chunks | 94; 79; 86 | 0.96 | 2.32 | 5.4 |
| | a lag of one | 100; 97; 90 | 0.85 | 2.44 | 4.0 |

**Full heads and the mirror from memory are kept for their bytes,** which cost no read. Their rates' medians are a tenth higher, but the ranges overlap, and the loops bound these runs and not the disk. The first change saves the bytes written, and the second those read. They weren't timed apart.
Merged chunks trade 0.12 reads for 0.1 to 0.3 kB, and gained no rate.

**The lag looked best there, against the model.** But a catch-up is due when half of so small a window has passed, and the log's cache and newest segments add to it. So most of the skipped records were probably still in memory when they were needed. A third scene took that away, with 2 MiB of log, segments of 1 MiB, 3 MiB for pages and 16,384 postings. These are counts, measured once on a busy machine.

| | reads of pages + the log + the index | kB of pages written |
| --- | --- | --- |
| lazy pages | 1.27 + 0.03 + 0.09 | 2.94 |
| **full heads** | 1.26 + 0.03 + 0.09 | 2.57 |
| a lag of one | 1.18 + 0.53 + 0.65 | 1.80 |

So where *w* is really small, a lag costs 70% more reads, since each skipped record takes one of the log and one of the index. It is gone again. A lag that is allowed only while the index keeps the record's posting in memory might still gain where *w* is near 1. That wasn't tried.

## What stands in the way
Where *w* is near 1, storage still takes 26 µs a step, and 37 with a sixth of that memory, against about 13 for a step that makes one read (computed). A *w* of 5 gives only 1.4 to 1.6 times 0.6.0's rate on the grown load, so no policy for writes can give 2. The rest is the work of a cold fetch and a catch-up themselves, which wasn't profiled here.
Pages write and mirror 2.7 kB for a step in the first scene and 3.9 in the second, and read 3.4 and 4.6. **So the aims of 2 and 3 kB are missed while memory is short.**

## A full head is written as its chunk
A head grew from one record to seven. The eighth then had those seven written once more as a chunk, and began the next head. Now a head that is full goes to a lasting file at once, as that chunk and a head with no records, side by side. The next write only lists the chunk. That is four records for a step in place of five.

A read of a head in a lasting file begins 3.5 kB early, so it brings the chunk along, and in memory the page is as it was before. If a stripe ends between the two, that chunk takes its own read.

A cold resume of 18 to 22 records took 3.0 to 3.1 reads, 2.9 to 3.1 three seconds after a restart of all nodes, and 2.9 to 3.2 three seconds after a failover. Lazy pages took 3.1 to 3.8, 3.0 to 3.2, and 2.9 to 3.0. Those are the servers' counts, in three runs and two on a busy machine, with 400 resumes each and no other load.

It would be simpler to list the old head itself as a chunk. But 0.6.0 can't read that, so nearly every page would be lost to the hosts that an upgrade hasn't reached, or it would need a cluster version. Chunks and heads without records are 0.6.0's own format.
A cluster went from this build to 0.6.0 and back under the main job, with 30% of cold resumes. Pages answered about 40,000 fetches in each, three in all were lost, and no answer was wrong (measured once).

## The mirror
The primary read each byte from the disk again to send it. It now keeps what it has written until the successor has pulled it, in up to a quarter of `storage.live` more, and begins a round early once a quarter of that is in use. What doesn't fit, or is older than two seconds, is read from the disk as before. The messages are unchanged.

| what the successor gets, where *w* is small | sent and written there, for a step | verdict |
| --- | --- | --- |
| **all files** | 1.5 kB each (simulated) | A failover keeps 3.2 reads for a resume. |
| nothing, and it keeps lazy pages of its own | 0, and 1.5 kB | It reads a head for each one that it writes. That [was measured](warm-failovers.md#two-designs-measured) as 2.5 times slower. At *w* = 5 it would still take 0.17 reads and a catch-up's work, to save sending 0.6 kB (computed). |
| only full heads | 0.5 kB each (computed) | Its pages lack three records on average, so the first resume after a failover takes about six reads and the index's. That is when the cluster has least to spare. |
| only the records that a head has gained | 0.3 kB, and 1.5 | It must read its old head, as in the second row. |
| all files, pushed as they are written | as now | It needs no memory, but also loses the pulls' pacing on a slow network, and after one gap all further pushes are wasted. |

Only the first was built here.

## Also rejected, on paper
- **Heads that never cross a block** save 1.3 kB of each read, and waste a twentieth of each write. Smaller reads have gained nothing on this disk.
- **Keeping a tag's unwritten records in `storage.live`,** in place of whole heads, would act like *w* = 5 where it is 1.2 (computed). But a restart and a failover lose them, and a resume then takes about five reads. Where *w* is small it gains nothing.
- **Pieces that only point to the one before** need no read to write. But a resume of 20 then takes nine reads at *w* = 1.2, and merging them reads each once, so that read has only moved.

## How it meets the rest
| | rule |
| --- | --- |
| erasures | An early chunk has its records' keys, as any piece does. Blocks in memory know how many erasures had been purged when they were written, and are swept for later ones before they are sent. |
| the cleaner | A slot counts its early chunk. A cleaning writes the chunk anew, since its file may be the one that goes. |
| trims, holds, quotas, late attempts, restores | They don't meet it. |
| upgrades | No format or message has changed. 0.6.0 takes a second read for a full head. |
| slow disks and networks | The blocks in memory have a bound for each loop, and pulls are paced as before. |
