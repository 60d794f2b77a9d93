# Tag pages

**This is a design. None of it is built.** It comes from a reading of `src/server/storage`, a throwaway prototype and a model. Each figure says which.

On [a deep log](deep-job.md), a tag's records lie far apart. A step takes 2.5 to 3.4 disk reads, and a resume of 20 records takes 22 to 27. *Tag pages* are a cache on disk that keeps each live tag's records together.

```
 table, in memory          a file of heads                      a file of chunks
 tag ─▶ address, behind ─▶ tag, cut, hold, chunks' addresses ─▶ records 1 to 6
                           records 13 to 15                  └▶ records 7 to 12
```

## The roofline
The disk does 110,000 to 140,000 random reads a second, and a read costs at least 5.5 µs of CPU (measured). A step needs 0.94 reads, since one in 17 begins a new shipment. That allows 117,000 to 149,000 steps a second.
A tenth of cold resumes adds about 0.15 reads. On six cores the CPU comes first: the prototype's storage took 36 to 46 µs a step, so three loops allow 65,000 to 83,000 steps a second. The deep rate is 9,000 today, so there is room, but passes must yield to users too.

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

Begin with K = 8, as a bound of 2,300 bytes. It leaves one read of slack below the aim of 4. The prototype wrote 1,400 to 1,650 bytes a step, and took 0.9 to 1.0 reads of pages (measured).

**Two aims conflict with a warm failover.** The log and the index write 1.4 kB a step on three replicas, and two copies of the pages add 3.2 kB. That is 6 times the payload for each replica, where the aim is 5. One copy gives 3.9, and two in wakes about as much.
And if shipments live about as long as the retention, two copies take about as much room as the three logs. The aim of twice the payload then holds only for pages that are cut short (computed). Reads matter most, so the design accepts both misses.

## Pages are a short path
The prototype fed pages' postings into the general lookups, so every rule about holds and markers would have had to be right for two sources. A replay from below the trim point also still looked up its hold and its marker on disk.

Instead, pages work as `answer_usual` does: **a page gives the whole answer, or declines.** The index, the log, the held files and their rules stay as they are, and remain the only truth.

A page has these facts, which are the same on every replica:

- the tag's whole key, and its *cut*, which is the number at which it was last known to be exact;
- all the tag's records in (`from`, cut] that weren't forgotten, in the bytes that an answer has;
- if the tag is known to be held, the hold's floor and `forgotten_before`.

It needs no marker. If a fetch's range has a record of the page that is trimmed, or begins below `from`, the page declines. It also declines a fetch by ID, a tag with open links, and a fetch that `follows` from behind a forgetting that its hold doesn't rule out.
It looks the hold up only when an answer depends on it, and only then lowers `kept_from`. A further hold changes none of these facts. A release or a give-up *revokes* the page.

There is one way into a page: an answer of the general path. One that waited for the disk begins a page, or extends it downward, at no further read. A *fill* is a fetch that the replica makes itself, for what lies past the cut.
A link's record always leaves the page behind, since it may come out of order. A page begins after its newest record of over 64 KiB, and keeps its newest 512 KiB.

### Invariants
1. A slot of the table that isn't *behind* names a page that has all the tag's settled postings past `from`, and reflects all its settled changes of hold.
2. Settling a posting or a change of hold updates a page that is in memory, and otherwise marks its slot as behind. It never reads the disk. A whole release drops the slot. A tag with open links counts as behind.
3. An address is never written twice, apart from a purge's zeros. A piece's checksum is salted with its file's random salt and its offset, and it names its tag. Any mismatch drops the slot.
4. A boot believes only the table that the index's checkpoint names.
5. Nothing that a known erasure covers enters a file of pages, or leaves for a peer or an engine.
6. No append, cut, trim or checkpoint waits for pages for more than a bounded time. Dropping any or all of them is always right.

A slot has 64 bits of the key, and 64 for the address, the size and the flag. Two tags that share those bits share a slot, which costs time only. That is 20 to 32 bytes of memory for each copy, in many small tables so that none grows in one long turn.

## Files
Each shard has two streams, so that short-lived heads don't mix with chunks. A sleeping tag's head moves to the second when its file is cleaned. Files are written once, from front to back, past the page cache, and are deleted whole.
They grow with the room, so that a loop has at most about 256 and can keep all open.

| file | layout |
| --- | --- |
| `pages-SHARD-N-SWEEP` | A block with the magic, version 1, the cluster and the salt. Then *stripes* of 1 MiB. The last block of each has a checksum, and the sorted 32-bit hashes of the home tags of all its records. A stripe ends early if that block is full. |
| a piece in a stripe | u64 checksum, u32 size, u8 kind, the tag's key, and the fields below. It is aligned to 16 bytes. One of up to 4 KiB should avoid crossing a block if that wastes little. |
| a head | The cut, `from`, flags, the hold's facts, the tag's text, and for each chunk its first and last number and its address. Then records. |
| a chunk | Records. Each has the differences of its number and time as varints, and its ID, further tags and data. Only a foreign record has its home tag. |
| `page-table-N` | A journal of blocks, each with a checksum, its shard and that shard's settled length. They list changed slots, and each also a further slice of the whole table. So the newest two rounds are enough, and older files go. |

The cleaner walks the table, rewrites the pages that name a stream's oldest files, and then deletes those. That takes random reads, but only for the few pages that survive, and nothing has to parse a file.
It drops a page that isn't held and wasn't used since the last round. A replay that has read three chunks joins them.

## Restarts and power cuts
`freeze` puts the journal's end, and the files with their salts and synced lengths, into the checkpoint's state. Pages that are dirty in memory are listed as behind. `persist` waits for the journal's sync as it does for the log's, but only for a second. After that the checkpoint names no table.

A boot loads the journal up to that end, cuts each file back to its synced length, and deletes files that aren't named. New pieces go to new files. The replicas then settle everything past the checkpoint again, as they do today, and invariant 2 marks those tags.
So there is no code for catching up, and a kill is the same as a power cut. Wherever `drop_from_index` or a copy of markers replaces a replica's state, its pages go too. Pages thus inherit the checks against old disks, refilled logs and foreign metalogs.

Ten million slots are at most 320 MB of journal, which should load in about a second (computed). Only the tags that were used since the last checkpoint are behind. That is about 2% on a full node, but perhaps a fifth in the deep job, where each such resume takes one or two more reads.

Rebuilding the table from the files was the alternative. It reads every dead head's entry, and can't tell which pages are behind without a second pass over the log.

## Failovers and moves
These are measured with the prototype, once each, on two busy cores with 100,000 live shipments. So only the counts mean anything. They are the servers' own, and on so small a log caches spare a step half of its reads.

| pages are kept by | reads a step | bytes of pages a step | reads for a resume | and after a kill of the primary |
| --- | --- | --- | --- | --- |
| nobody | 1.6 | 0 | 24 to 34 | 24.1 |
| the primary, with 4 failovers in the ageing | 1.7 | 1,651 | 19.2 | 21.8 |
| every replica for itself, with 35 | 3.1 | 4,869 | 5.2 | 7.0 |

**With pages on the primary alone, nearly the whole gain was gone, and the few failovers that load had caused are the likely reason.** So warm followers are no refinement for rare faults. The other surprise was the price of the obvious cure: a follower must read each head to add to it, so it triples the reads.

Build the first two of these:

| design | reads a step | more traffic a step | resume after a failover |
| --- | --- | --- | --- |
| **A. The primary sends its stripes and journal blocks to one *successor*.** | 1.04 | 1.6 kB | 3 |
| **B. The successor fills its own pages,** when a tag is m records behind. It gathers those through `BulkReader`. | 1.04 + 1/m, and bulk reads | none | 3 for m = 1, and about 5 for m = 3 |
| C. A new primary builds all pages in bulk. | 1.04 | none | 25 for the quarter of an hour that a full node's log takes to read |

Those figures are computed. I expect A to win on one machine. B may win where the network is the limit, as it is on many machines. C is left out: the deep job's small log would flatter it.

In A, files have the same names and bytes on both replicas, so the successor reads nothing and parses no page. It takes a journal block once it has settled as far as the block's length. It keeps, by a hash of the tag, the offset that last touched each, and a slot is behind if that lies past the block's length.
A lost stripe shows as a bad checksum, and a lost block is mended by the next round of slices. Frames of pages are dropped first when a peer has a backlog, and pulled later as background work.

A new primary writes files of its own, whose heads may name the old chunks. A new successor pulls the files that it lacks, oldest first, and then takes the slices. A move and a returning node use the same way.
The successor is the first replica after the primary that is no newcomer. `Failover::choose` prefers it among the replicas that are fit and keep up. A handover that isn't urgent waits, for a bounded time, until its target reports that it has the pages.

Compare them with the deep job, by turns: the deep rate, the three resumes, the herd, and the bytes. Add a part that kills a node at 70% of the deep rate, and kills its successor a minute later. Choose A unless B is within a tenth of it.

## Followers' fetches
Behind relays a fetch goes to a gateway, which is mostly a follower. One that lacks the answer in memory passes the fetch to the primary, in the frames that already carry its appends, and passes the answer back. That needs two new messages, and no change in engines: an answer says itself how far it holds.
A follower reads its own disk only for a fetch that the engine repeats. Dividing the tags among the replicas would save the hop, but every relay would then write to every loop.

## How it meets the rest
| | rule |
| --- | --- |
| erasures | While a loop is purging, each record is checked with `is_erased` whenever it leaves memory, and a page that has one is dropped. A purge drops such pages from memory, and ends the open stripes. It reads each stripe's last block, which is 0.4% of the files, and zeroes the pieces that have an erased record, also under a further tag. A stripe with a bad list is zeroed whole. It then syncs and renames the files, before the checkpoint that `Purger::mark` asks for. Reads that began before its end are thrown away. |
| erasures and peers | A stripe says how many erasures its sender had purged when it was sent, or knew of when it was written. The receiver refuses it if it knows of more, and pulls it again later. |
| old files put back | A swept file has a new name, so its old copy is deleted at the boot. An old checkpoint brings its own purge mark. |
| trims | They change no page. Each answer applies the trim point, or the hold's floor. A rewrite leaves out what is no longer kept. As with the log, only erasing promises that bytes are gone. |
| forgettings | They spare held tags, and a page declines for any other tag that a trim has reached. |
| outliving the retention | A held tag's page doesn't know whether its records came from the log or a held file, and has its hold. So such a resume costs the same. |
| restores and backups | A backup has no pages, and a restore makes new folders. The cluster starts cold. Frames of pages carry the stamp, as replication does. |
| upgrades | No page is made, and no message sent, before cluster version 3, since 0.5.0 wouldn't purge them. Until then cold reads are slower than 0.5.0's, which had live records. The changelog must say so. `live-places` is deleted, and `storage.live` becomes the memory for pages. |
| request IDs and late attempts | Pages have no IDs, unlike the prototype's, so exactly-once never rests on a cache. The index's filter of IDs needs its own bits first. Admission asks a page in memory only for the tag's last number, and only if that is kept. |
| quotas | Pages count toward no tenant's stored bytes. Their reads are charged to the fetch's tenant. |
| room | They take at most as much as the loop's log and held files, and at most half of what would be free without them. Past that the oldest files go uncleaned. The reserve, the rations, `is_short_of_room` and placement count their room as free, and they are deleted before the log counts as full. `status` shows them apart. |
| waiting | A fetch that needs a page or a fill takes its place in `DiskLine`, with today's bounds and tenants' turns. The prototype's own list of waiters had neither. |

### A log that fits in memory
A tag gets a page in two ways: a fetch of it has gone to the disk, or it is held and its records are about to leave `storage.recent`. The second keeps a workflow that ran quickly and then slept from a cold first resume.
Settling costs one probe of the table, or nothing while that is empty, and a note in a queue for a held tag. A shipment that ends within `storage.recent` is never copied. A page that gains 256 records with no cold read is dropped, so queues pay nothing for long.

An append with no read before it leaves its page behind, and a background fill follows while the record is in memory. That takes one read, so it can't keep up with the deep job's ageing. Measure with the ageing that reads, and report the plain ageing beside it.

## The simulator
- Random runs draw tiny sizes for `storage.recent`, stripes, files, K and the pages' memory and room, so that most fetches meet pages and cleaning.
- With `checks_short_paths`, a page's answer waits until the general path is ready in the same turn, and the two must have the same bytes. That changes the timing, so half of the seeds go without it, and rely on the checker of histories.
- Faults flip bits, tear and lose unsynced writes, delete files, put older copies or a peer's back, and lose and repeat frames of pages.
- After each purge, the search of all disks for erased data includes pages.
- Stories count reads: a step, and a resume after a power cut, a failover, a move, a trim and through a gateway. Others fill the disk, and erase during a fill, a cleaning and a copy.
- Plant one bug for each invariant, such as a link that marks nothing. A run in which pages answered nothing doesn't count.

## The parts
All new files are in `src/server/storage/pages`. The first commit has the headers and every hook in existing files, with a `Pages` that always declines. The four parts can then be built at the same time.

```cpp
class PageFiles {  // Part 1. It knows nothing of records.
  PageAddress append(ShardId, Stream, Bytes piece, std::span<const uint64_t> home_keys);
  Lookup read(ShardId, PageAddress, Bytes& piece);
  void start_sweep(std::vector<uint64_t> home_keys, PieceJudge is_erased);
  // And stripes, for the cleaner and for peers.
};
class PageTable {  // Part 1.
  std::optional<Slot> find(ShardId, const TagKey&) const;
  void set(ShardId, const TagKey&, Slot);
  void mark_behind(ShardId, const TagKey&, Offset by);
  void drop(ShardId, const TagKey&);
  SavedPages freeze();
};
class Pages {  // Part 2. There is one for each replica.
  std::optional<Lookup> answer(const wire::Fetch&, Loads, wire::FetchReply&);  // Nothing if it declines.
  std::optional<SeqNum> last(const TagKey&) const;
  void on_settled(std::span<const TaggedPosting>);
  void on_hold_change(const TagKey&, bool ends);
  size_t work_in_background(size_t budget);
};
```

| part | new files | existing files |
| --- | --- | --- |
| 1. Files, table, boot, purge and room | `page_files`, `page_table`, `table_journal`, `page_sweep`, `page_room` | `checkpointer`, `replica/saved_replica.h`, `erase/purger`, `trim/*`, `rations`, the status |
| 2. Answers, fills and cleaning | `page`, `page_memory`, `page_answers`, `fill`, `cleaner` | `reads/answerer`, `replica/replica_log`, `replica/admission`, `holds/hold_changes`. It deletes `live_records`, `live_places` and `record_ring`. |
| 3. Successors and gateways | `page_sender`, `page_receiver`, `follower_fills` | `gateway`, `replica/messages.h`, `replica/replica`, the sequencers' `failover` |
| 4. Checks and measurements | | `sim`, `tests`, `bench/deep`, and the index's filters |

The scheduler of a storage loop is built beside them. It owns `storage.cc`, `intake`, `fetch_batch`, `reads/fetcher`, `reads/disk_line.h`, `replica/primary` and `holds/pass`, so the first commit must put the pages' hooks there before it starts.
They meet in three places. `Answerer::answer` keeps its contract. `loads_finished` includes the pages' loads. And background fills, cleaning, sweeps and pulls run only from `work_in_background`, with a floor for sweeps.

## What is still open
- The prototype's fetches waited at their page, which is cheaper than looking again after each load. If `DiskLine` costs too much, the scheduler should wake a place only for its own read. Waiting appends need the same.
- The SDKs' guarded appends and signals also look records up by ID, and those still use the index. Count their reads before deciding whether pages should answer them.
- Deleting large files may delay the log's syncs. Reusing them would avoid that, but a torn stripe could then hide old data from a purge.

## Where the unfinished code is
None of these is in the tree, but each is in the history. The prototype of pages is 8f24398d.
Three small fixes are written and unmeasured: 5bd0c405 gives the filter of request IDs its own bits, and fails `IndexCost.MemoryAndDiskForEachPostingAreBounded`; e801f9de lets the reads' depth follow the writes' latency; and 529d2c2e lets a pass wait.
