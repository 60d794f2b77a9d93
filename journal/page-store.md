# The store of tag pages

[Tag pages](tag-pages.md) need files, and a table from each tag to its page, which survive a restart, lose erased data, and give way on a full disk. This says where the store departs from that design, and why. The choices were made by reasoning, unless a figure says otherwise.

## An address proves its piece
The design salted each file, and had the checkpoint name the files with their salts and lengths. Every way in which a file can be stale then needed its rule: a number that is used again after a crash, an old copy that is put back, and a replica whose files have diverged from its primary's.

An address now has 32 bits of its piece's checksum. So whatever lies there, a read gives that content or nothing. No list of files is kept, and a boot takes whichever files it finds. It costs four bytes for each slot and chunk.

## The table doesn't depend on a checkpoint
The design believed only the table that the index's checkpoint names. After a restart, every tag that was used in the last 512 MB of log would be behind, which is a fifth of the deep job's. Pages that the cleaner had moved since would be lost.

But a slot states a fact about the shard's ordered log, and no replica's disk can change that. So the table's journal is committed each second, with how far each replica had settled. A boot loads all of it, and hides the table until the replica has settled that far again.

| a boot finds | it does |
| --- | --- |
| The checkpoint is further than the journal. | It discards that shard's pages. To make this rare, a checkpoint waits up to a second for a commit. |
| A bad or missing block. | It forgets what came before. Each record gives a slot's whole state, so any unbroken end of the journal gives only true slots. |
| The metalog lacks the entry at which the journal was committed. | It discards all pages. |

A commit waits for the pieces that it names. So after a power cut a tag has its page of a second ago, and not a slot that leads nowhere. The checkpoint's format didn't change.

## Stripes end in a Bloom filter
A sorted list of hashes would end a stripe early once its block was full. With heads of one small record, that wastes nine tenths of the stripe (computed). A filter is never full, and a false match only costs a read of the stripe.

The design also ended the open stripes at each purge. Under steady erasures that would fill the disk with empty stripes. A stripe with no sound filter is now simply read and searched, which also covers a torn one.

A purge zeroes every piece that has a record of an erased tag, even a later record. That spares it any knowledge of records.

## A resume after a restart missed its aim
It took [9 or 10 reads](deep-job.md) right after all nodes were killed, where the aim is 4. The store isn't what loses them: in one small deep run, 99% of the slots were back (measured).
There, 200 resumes took 2.5 reads of pages each, 2.9 of the log and 1.4 of the index. An eighth of the slots were behind, most of them from before the kill, and primaries were still moving. [The causes](following-the-deep-rate.md#what-was-changed) were the cleaner and cold primaries.

## Ten million held tags
This is measured, once, by `bench/deep/many_held.py` on four busy cores. One loop had 9.7 million pages and a log of 1.4 GB.

| | measured |
| --- | --- |
| a restart after a kill, until an append is answered | 5.2 s, against 1.1 s without pages |
| memory for each tag after that, with the index's | 68 bytes, of which the table takes 52 (computed) |
| the same just after it was filled, with the caches | 133 bytes |
| files of pages for each tag | 260 bytes |
| read from the log in the 30 s after a trim of everything | nothing, since [the pass waits](passes-that-wait.md) |

So one replica meets the aims of 10 s and 100 bytes. A cluster has two tables and three indexes, or about 170 bytes for a tag (extrapolated).

- A slot of 24 bytes in place of 32 would need a shorter check, or a rough number for the oldest chunk's file. Neither seemed worth a quarter.
- The boot loads the journal before it serves, so past twenty million pages for a loop it takes over 10 s. A job could load it while the replicas serve, if the marks were kept meanwhile. But the leader, the successor and the cleaner would all take that table for empty, so it wasn't built.

## Tests
`RandomPageStores` compares the store with a model under kills, power cuts, flipped bits and old files. It fails if the chain's check, the sweep's sync, the zeroing of unsound bytes or the comparison with the checkpoint is taken out.
On real processes, 14 rounds of the deep job's ageing with 12 kills, three passes and four erasures gave no wrong answer, and left no erased bytes in any file (once).

## How it meets the rest
| | rule |
| --- | --- |
| erasures | A file's name says how many erasures it has been swept for. A boot deletes one that is older than the loop's count. A file that can't be swept is deleted. |
| trims, holds, forgettings, late attempts | The store knows nothing of them. It is told which tags a settled entry has touched. |
| restores | A restored folder has no pages, and a journal of another history is discarded. |
| upgrades | Nothing is written before cluster version 3. |
| quotas and room | Pages count toward no tenant. They take at most twice the loop's log and held files, and half of the room that would be free without them. So they are gone before the log counts as full. The oldest file goes first. |
