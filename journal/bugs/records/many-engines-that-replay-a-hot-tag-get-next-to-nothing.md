# Many readers of one tag got next to nothing

**Found by.** a model that tested large shapes.

**How it showed.** 480 readers on 120 engines got 17 MB/s in large pages, and 479 reads timed out. Eight readers got 148 (measured on a busy machine).

**Cause.** An engine repeated a late fetch of 4 MiB in full. After 300 ms it took the shard for silent, and gave the read a new token, which threw away the pages on their way. A scan dropped its stream.

**Fix.**
- All of a read's fetches of one large page have one token, so a late page counts, even after its permit was given back.
- A late page is followed by probes of 1 KiB. It is asked for again only from a replica whose answer has overtaken it.
- A scan that gives its permit back keeps its stream, while such streams fit the memory for reading ahead.

The same readers then got 294 MB/s, and as scans 321, with no failure. With only the reads' fix, scans had got 135.

Where the replicas' links are the limit, a page is still sent two or three times, since an idle follower's probe does overtake it (simulated). That gave more than the primary alone could send, so it stays. A patience that is learned from earlier pages wasn't built, since a sudden start has none to learn from.

A cold resume's pages are the same reads. A fetch that waits for the disk already kept its place and its token.

**Cost.** A large page whose replica has died takes one more round trip.

**Test.** `AsScans/QueuedPages.AreTakenThoughTheyAreLate`. Without the fix, reads get 2 MB and scans 29, where it asks for 60.
`ScanMemory.ReadsByNumberThatWouldOutgrowItAreRefused` required the last of 60 reads to be refused. Refusals make room, so every 28th fits, and a fetch's eight further bytes made that the last. It now requires 50 refusals.
