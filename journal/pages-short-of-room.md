# Pages that are short of room

At full size, the pages' files were at their limit of 1.7 GB on each node, with 1.2 GB live. Nearly every shipment had a page, but pages answered under a quarter of the resumes, and a resume took nine reads.

## The cause
The deep job shows it at an eighth of its size, with `--only closed scan` and a `storage.capacity`. With room for 1.6 times the live pages, 0.6.0 took 13.8 reads for a resume, and lost 2,054 pages in 9,640 resumes (measured once, on a busy machine, after six failovers).

1. **The cleaner's aim didn't fit.** When short of room it allowed 1.5 times the chunks and 3 times the heads, or about twice the live pages. So the limit came first.
2. **The limit removes the oldest file, which is one of chunks,** and mostly live. Their heads survived, so those pages still counted, and served steps. A replay then read the head, failed on the chunk, and read every record from the log.
3. **A scan wrote as much as it read,** by joining chunks and by making the lost pages again. That removed further files, whose pages it hadn't reached yet.

## The rules
- **The cleaner divides the room that there is.** It aims at 93% of the limit, gives 55% of what is spare to the heads' files, and counts in each walk which stream the heads are in.
- **Near the limit, files are small,** at a 256th of the loop's, since a file's pages need room before it can go. A file that has been cleaned and only waits for a commit is the first to be removed.
- **It rewrites at most two pages for each that changes.** Beyond that, or with under 15% to spare, it drops whole pages. So it never chases an aim that it can't reach.
- **With under 25% to spare, a fetch adds only what it has read from the log twice,** and near the limit it joins no chunks. A scan then writes next to nothing, and a history that is replayed again still gets its page.
- **Pages may take three quarters of the free room,** where they took half. They can be removed at once, and cleaning gets costly below twice the live pages. At full size that would have been 2.1 times (computed).

A lost chunk now costs only its own records, since it becomes [a gap](gaps-in-pages.md).

## What it gave
The stories of `page_room_test.cc` step 1,200 workflows, and then replay each once (simulated). *Before* has gaps and lazy pages already.

| | before, two seeds | after, twelve seeds |
| --- | --- | --- |
| room for 1.4 to 1.5 times the live pages: replays that read nothing from the log | 42%; 46% | 97 to 100% |
| kB of pages written for a step | 1.8 | 2.5 to 2.9 |
| room for 0.8 times: such replays | 26%; 27% | 53 to 59% |
| MB that this scan wrote | 5.4 | 0.1 to 0.9 |

On a real cluster and a busy machine, with room for 1.66 times the live pages, 97% of the resumes came from pages alone, at 3.5 reads (measured once). That build had a fixed limit, for the experiment.

**Keeping them has a price.** At 1.5 times, the cleaner writes about half as much again as the steps do, and all of that is mirrored. A disk with room for three times the pages pays nothing new.

## What failed
These are simulated, once each, with 400 or 1,500 workflows.

- **A fitting aim alone** gave 67 to 77%. A file was a sixteenth of the store, and cleaning it rewrote all chunks of its pages, which overran the limit.
- **Small files with no bound on the work** wrote 15 times as much, and gave 55%. The aim left out the stripes' filters, so the cleaner never reached it.
- **Choosing again once the files have grown** never fired. Cleaned files still counted, so the size stood at the limit. It now looks every 5 ms.
- **Moving a head that outlasts its file among the chunks,** as is done with room to spare, took 48,000 cleanings where keeping it among the heads took 16,000. Most such heads are soon replaced, and freeing their room means moving chunks.
- **Giving the heads 40% of the spare room** took 57,000 cleanings at 1.5 times, against 22,000 with 60%.

## What is still open
- Near the limit, sleeping workflows' heads are written again with the busy ones'. With nine sleepers in ten, that should reach the bound of two for each write (reasoned).
- A pass over held tags takes room for a while. On a disk that is nearly full, the limit then falls, and the pages that go don't come back until they are replayed. In one real run with a small `storage.capacity`, only 43% of the resumes came from pages alone, though the room was 2.2 times the pages that were left. That run also had two failovers, and an earlier form of these rules.
- The cleaner reads each page by itself. Reading a file in order would spare most of those reads.
- A successor with less room than its primary can't clean, and still loses its oldest files.

None of this changes what a page says, so trims, holds, erasures, restores and upgrades meet it as before.
