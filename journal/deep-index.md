# The index at depth

## A bad page
One flipped bit in any run discarded the whole index. With a trimmed log, the replica then copied 98% of that log from its peers (measured).

Each run now ends with a checksum for each page, and an XOR parity page for each 128. Eight stripes are interleaved, so a burst of 32 KiB can be mended. That takes 0.9% more disk, and at least two pages.
Mending knows nothing of a run's content, and writes a page only if the result has the stored checksum. So it is one function for the header, the directory, summaries and blocks. The manifest has two copies in one file.

These were rejected on paper:

- **One parity page for each section.** Sections aren't aligned to pages, and it leaves out the header and the directory.
- **No checksums of pages.** A block's own checksum can find one bad page by trial, but not a burst.
- **Rebuilding one run from the log and a peer's markers.** A run also has the postings of holds, commands and held copies, which replaying a stretch of the log doesn't give again. So a run that is lost whole still costs the whole index.

## Trimmed tags
Each marker kept 2.2 bytes of filter and signposts in memory for ever. Markers were also merged with live postings, and a large run with over a third of markers was never rewritten again (by reading).

Now runs of markers merge only with each other, until each is four times the next. One with 64 million leaves its summaries on disk, and keeps a checksum for each 2 KiB of its filter. A new tag reads that piece.
Whether a part does so is fixed before anyone uses it, because merges read summaries off the loop. Paging whole summaries through the cache would read 45 KB for each new tag and run.

What still grows is about a byte for each 60 markers (computed), beside 1,500 bytes of disk. The story with 1.2 million markers and tables of 4,096 postings keeps under 900 KiB, and a new tag takes at most two reads (simulated).
No real cluster has been run that deep.

## What the window of request IDs cost
`bench --simple --trim 1` [lost a quarter of its rate](cost-of-the-new-rules.md) to the window. The guess was that hot tags probe many runs for their IDs. A profile put that at a third of the loss.
The rest was *reads*: the latest record of an idle tag is trimmed, so the read needs the tag's marker. A million markers used to fit in the block cache, and now lay among ten times as many bytes of postings.

- **A cache of tags' last numbers** answers those. Each posting updates it, but only on a shard that has had to get such a number from a run, so followers and loads of new tags pay nothing.
- **An ID's probes overlap.** For a tag that is in memory, one pass prefetches every run's filter of IDs. Before, the filters of tags were asked twice, and then those of IDs in turn.
- **Read buffers are used again.** Aligned allocations took 5% of the loop.

These are measured once each on three cores of a very busy machine, with one storage loop and 4,000 functions. The engine did the same work in each, so it shows the noise. The changes weren't timed singly.

| | seconds | steps/s | storage's CPU for a step | the engine's | index reads for 1,000 steps |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 70 | 78,000 | 4.7 µs | 4.6 | 1 |
| the window | 130 | 69,000 | 6.6 | 5.2 | 47 |
| with these changes | 130 | 79,000 | 5.0 | 4.5 | 19 |

That one loop had all the million tags, which is as many as the cache has slots. Keeping trimmed IDs apart, as bare hashes that are never merged, wasn't tried: rebuilds and late appends need them by tag and number.

## A herd at the disk
After a crash every function replays at once, and a read of one record waited as long as they did. Now each tag's fetch begins in a short queue, where it may read the index and two records, and moves on if it lacks more.
Only the index can tell how much a fetch lacks, so choosing its queue on arrival would need the very loads that flooded the index's cache. Scans wait with the later pages of long reads.

Beside 4,000 cold replays, the median of such a read was 7 ms against the herd's 1,409 (measured once, on a busy machine). The ratio had been 0.7 to 1.3.

That holds only once the herd has passed the short queue. A small read that comes right behind its first wave waits for the whole wave's lookups in the index. These figures are measured later, on four cores of a busy machine:

| the small reads begin | their median over the herd's, in ms, in each run |
| --- | --- |
| as soon as 2,000 replays wait | 508 / 2,030; 319 / 1,611; 323 / 1,510; 340 / 1,560 |
| 2 s later | 17 / 2,030; 45 / 2,181 |

The aim was a quarter, which the first run just missed. Serving the short queue newest first would let them pass, but a flood of small reads would then starve its oldest. It wasn't tried.

A resume of 20 records took 19 reads after a crash, since the live records were only in memory. A file of the records themselves would double their writes, and purges would have to cover it.
So `live-places` has only their positions, at 16 bytes for each copy, unsynced, and a boot reads them from the log in bulk. Whatever the file says, the bytes come from the log under its checksums.
10,000 such resumes then took under 0.05 reads each (measured once, with their records close together in the log). The boot's own bulk reads came before that count.

It is a partial cure. Records that lie more than 32 KiB from their neighbours aren't loaded, and a herd that comes before the load has ended still goes to the disk.
A follower that takes over has no list unless it was read before. It could keep the positions without the records, for about one more cache miss for each record, and load them in the same way. That wasn't built.

## The rules in detail, as of 0.6.0

A bad page of the index is mended from parity, and a lost index is rebuilt from the log. A file of the index, or of drafts, that is removed while it is open is written again.
