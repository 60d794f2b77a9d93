# Tag pages

This entry has the design of pages, and how they answer. [page-store](page-store.md) has their files, and [warm-failovers](warm-failovers.md) their way to other replicas. The throwaway prototype is 8f24398d.

On [a deep log](deep-job.md), a tag's records lie far apart. In 0.5.0 a step takes 2.5 to 3.4 disk reads, and a resume of 20 records takes 22 to 27. *Tag pages* are a cache on disk that keeps each live tag's records together.

```
 table, in memory          a file of heads                      a file of chunks
 tag ─▶ address, behind ─▶ tag, cut, hold, chunks' addresses ─▶ records 1 to 6
                           records 13 to 15                  └▶ records 7 to 12
```

## The roofline
The disk does 110,000 to 140,000 random reads a second, and a read costs at least 5.5 µs of CPU (measured). A step needs 0.94 reads, since one in 17 begins a new shipment. That allows 117,000 to 149,000 steps a second.
A tenth of cold resumes adds about 0.15 reads. On six cores the CPU comes first: the prototype's storage took 36 to 46 µs a step, so three loops allow 65,000 to 83,000 steps a second. The deep rate of 0.5.0 is 9,000, so there is room, but passes must yield to users too.

`bench/deep/page_model.py` counts what one copy of the pages costs, with its cleaning (simulated). A head that has more than K records gives all but its newest to a chunk.

| | reads a step | bytes written a step | reads for a resume of 20 | room, over the live records' |
| --- | --- | --- | --- | --- |
| K = 2 | 1.30 | 1,134 | 7.4 | 3.4 |
| K = 4 | 1.13 | 1,260 | 4.5 | 3.1 |
| K = 6 | 1.07 | 1,434 | 3.7 | 3.0 |
| **K = 8** | **1.04** | **1,619** | **3.0** | **2.9** |
| K = 12 | 1.01 | 1,989 | 2.0 | 2.9 |
| K = 6, and replays join no chunks | 1.12 | 1,384 | 3.8 | 2.6 |
| K = 6, cleaned twice as soon | 1.10 | 1,615 | 3.3 | 2.1 |
| K = 6, in wakes | 0.50 | 697 | 3.0 | 3.2 |
| K = 6, with heavy tails | 1.06 | 1,461 | 3.6 | 3.1 |

Pages use K = 8, as a bound of 2,300 bytes. It leaves one read of slack below the aim of 4. The prototype wrote 1,400 to 1,650 bytes a step, and took 0.9 to 1.0 reads of pages (measured).

**Two aims conflict with a warm failover.** The log and the index write 1.4 kB a step on three replicas, and two copies of the pages add 3.2 kB. That is 6 times the payload for each replica, where the aim is 5. One copy gives 3.9, and two in wakes about as much.
And if shipments live about as long as the retention, two copies take about as much room as the three logs. The aim of twice the payload then holds only for pages that are cut short (computed). Reads matter most, so the design accepts both misses.

## Pages are a short path
The prototype fed pages' postings into the general lookups, so every rule about holds and markers would have had to be right for two sources. A replay from below the trim point also still looked up its hold and its marker on disk.

Instead, pages work as `answer_usual` does: **a page gives the whole answer, or declines.** The index, the log, the held files and their rules stay as they are, and remain the only truth.

A page has these facts, which are the same on every replica:

- the tag's whole key, and its *cut*, which is the number at which it was last known to be exact;
- all the tag's records in (`from`, cut] that weren't forgotten, in the bytes that an answer has;
- if the tag is known to be held, the hold's floor and `forgotten_before`.

It declines a fetch by ID, a range that begins below `from`, a tag with open links, a tag that isn't held once a trim has reached the range, and a fetch that `follows` from behind a forgetting that its hold doesn't rule out.
It looks the hold up only when an answer depends on it, and only then lowers `kept_from`. A further hold changes none of these facts. A release or a give-up *revokes* the page.

Records are kept as an answer has them, with their tag and 16 bytes for the number and time. Varints would save about a tenth of the bytes, but an answer is now a copy, and a page has no format of its own for records.

There is one way into a page: an answer of the general path. One that waited for the disk begins a page, or extends it downward, at no further read. A *fill* is a fetch that the replica makes itself, for what lies past the cut.
A link's record always leaves the page behind, since it may come out of order. A page begins after its newest record of over 64 KiB, and keeps its newest 512 KiB.

[The manual](../docs/protocol/pages.md) has the invariants.

## What it gave
The deep rate rose 4.7 times. [deep-job](deep-job.md) has those runs, which were made by turns with 0.5.0 on a quiet machine.

These are the servers' own counts in the deep job at full size, aged with reads, on a busy machine. They are measured, in two or three runs each.

| | 0.5.0 | pages | of those, from files of pages |
| --- | --- | --- | --- |
| reads for a step with one read and one append | | 1.15 | 0.92 to 1.0 |
| reads for a step, if a tenth begin with a cold resume | 3.3 to 3.4 | 1.6 to 1.8 | 1.35 to 1.5 |
| reads for a step in wakes | 6.2 to 8.8 | 1.35 | 0.9 |
| reads for a resume of 20 | 24 to 26 | 5.7, beside a pass | 3.1 to 3.3 |
| bytes of pages written for a step, for each of two copies | | 1,400 to 2,100 | |

The rest are the passes' reads, and the filter of request IDs, which errs for about one append in twenty. The model expected 0.5 in wakes. But 800 replays overflow the job's 4 MiB of memory for pages before their appends have settled.
So while memory is tight, a page that gains a record now keeps only its head there. In wakes on a fifth of the size, that took the reads of pages from 0.88 to 0.68 a step, and their bytes written from 3.2 to 2.0 kB (measured twice each; load caused failovers in the runs without it).

Through the Python SDK, a signal that wakes a cold workflow for one step took 2.6, 2.8, 3.2 and 3.8 reads in its first four wakes. Without pages it took 2.2, 4.4, 7.1 and 9.6 (measured once, with 4,000 workflows and tiny caches).
About 0.6 of each were reads of the input, which a signal's admission looked up to see whether the workflow had begun. A workflow's own hold now says that, and those reads are gone.

## What the design missed

### Appends that no read precedes
The plan was to mark such a page as behind, and fill it in the background. After the deep job's plain ageing, nine pages in ten were then far behind, and the first fetch of each read all that it lacked.

| after 8 million steps that only append | the ageing | then reads for a step | reads for a resume of 20 |
| --- | --- | --- | --- |
| Fills in the background, 32 at a time, and any fetch fills up to 64 records. | 45 s | 14 to 16 | 21 |
| **The record waits in memory while its head loads, and a page that lacks too much is dropped.** | 112 s | 2.1 to 2.6 | 9.7 |

Each is measured once, on the same busy machine. The first was several times slower than no pages at all. Its fills had to find their records in the index, and once those had left memory, each fill took several reads, so that ever more fell behind.
A fetch now fills a page only if it would read those records anyway, or they are few beside what the page has. So a stale page costs about one wasted lookup.

The price is a disk read for each such append to a cold held tag, which no append waits for. A quarter of the pages were still lost, since the ageing outran the disk. Two cures were rejected on paper:

- Slowing the appends would make them wait for a cache.
- A piece that only points to the previous head needs no read, but a replay then takes one for each record.

### Checkpoints
An SDK finds its checkpoint by reads that fail as trimmed. The page declined those, and the general path reads a backward page's records before it looks for a marker. So such a resume cost as much as before.
A page now knows whether `from` is one of its tag's records. Once that is trimmed it is a held tag's marker, and the page gives the error itself.

### A log that fits in memory
A held tag gets its page shortly before its records leave `storage.recent`, so a workflow that ran quickly and then slept has a warm first resume. At first that was when they had come halfway. A third of the short log's held shipments live that long.

| on the short log, by perf on a busy machine | pages' share of storage's CPU |
| --- | --- |
| without holds | under 1% |
| with holds, at first, after 8 s | 11% |
| A birth waits until the last 16 MiB, and a loop asks the table first only while its fetches wait for pages. | 3% after 8 s, and 10% after 30 s |
| A batch's slots are looked up in a tight loop first, so that their cache misses overlap. | 6% after 60 s |

Each is measured once. The share grows at first since a tenth of those shipments are never released, and fill the table.

On a deep log it pays to ask the table first, since the index asks all its filters before it gives up.

## The cleaner
It walks the table, rewrites the pages that name a stream's oldest files, and then deletes those. The design read the files in bulk. But a chunk's fate is in its head, so that needed random reads too, and a parser.
It rewrites 0.05 to 0.08 pages a step (measured). A head that outlasts its file moves to the stream of chunks. A page that isn't held, and gave no answer since its last cleaning, is dropped. A replay that has read three chunks joins them.

## How it meets the rest
| | rule |
| --- | --- |
| erasures | A page in memory knows how many erasures it has been checked against, and is checked again before it answers or is written. A purge has all of them checked. |
| trims | They change no page. Each answer applies the trim point, or the hold's floor. As with the log, only erasing promises that bytes are gone. |
| forgettings | They spare held tags, and a page declines for any other tag that a trim has reached. |
| outliving the retention | A held tag's page doesn't know whether its records came from the log or a held file. So such a resume costs the same. |
| restores and backups | A backup has no pages, so the cluster starts cold. |
| upgrades | No page is made before cluster version 3, since 0.5.0 wouldn't purge them. Until then cold reads are slower than 0.5.0's, which had *live records* in memory. Pages replaced those. |
| request IDs and late attempts | Pages have no IDs, unlike the prototype's, so exactly-once never rests on a cache. Admission asks a page in memory only for the tag's last number, and only if no trim has reached that. |
| quotas | Pages count toward no tenant's stored bytes. A fetch that needs one waits in the disk's line, with its tenant's others. |

## Tests
In the simulator, an answer from a page is compared with the general path's. `PagesUnderAnyCalls` does that under dense random calls, where the random runs reach a page about ten times a seed.
Its three seeds caught each of seven planted bugs: a link or a record that marks nothing, a record that passes an open link, a release that revokes nothing, and no check for trims, forgettings or erasures. 900 further seeds found no difference.

## What is still open
[A later entry](following-the-deep-rate.md) has the restart, the ageing that only appends, and the CPU.

- Lookups by ID, as guarded appends and signals make them, still use the index. The deep rate hasn't been measured through the SDKs.
- A restart forgets the births that were waiting. Such a workflow's first resume is cold.
- A page begins after a record of over 64 KiB, so a workflow with one replays from the log.
- Two copies of pages make seven times the payload for each replica, where the aim is five.
- The kernel takes about a fifth of a loop's time to submit reads. Most heads cross a block, and the buffers aren't registered.

## The rules in detail, as of 0.6.0

The primary makes a page from the answer to a fetch that had to read the disk. A held tag also gets one before its records leave `storage.recent`, so a workflow that ends sooner costs nothing.
An append whose page is on the disk starts to load it, and never waits for that. If the disk is too busy, the page stays behind, and is *filled* from the log by its next fetch, or once the disk is idle. A fetch drops one that lacks over twice what it has.

A changed page is written after half a second, or when `storage.live` is full. It keeps its newest 512 KiB, and begins after any record of over 64 KiB. It is dropped if it gains 256 records without giving an answer, as a queue's does.

[Files](../docs/formats/files.md#tag-pages) are written once. When they have nearly three times the live pages' size, the *cleaner* rewrites the pages that are still in the oldest ones, and deletes those. While fetches use the disk, it rewrites at most one page for each four that are written anyway. It drops the idle pages of tags that aren't held.
Pages shrink as the disk fills, and are gone before the log counts as full.
