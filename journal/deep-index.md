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
