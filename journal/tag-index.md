# Our own index files, not RocksDB

## The problem
A loop may hold a billion postings, takes 400,000 more each second, and is asked about a request ID for every
append and about a tag for most reads. The whole cluster has 10 µs of CPU for a step and 8 bytes of memory for a
record, over three replicas. The starting design suggested RocksDB fed by sorted files.

## What was built
Both, behind `Index`, with the same tables in memory, the same prefetching and the same posting codec. They
differ only in what happens on disk. The RocksDB side is `bench/index/rocks_index.cc` in commit `78e1fed`
(target `index_bench_rocksdb`).

It was given the cheapest layout that works: one key for each tag in a flush, a 16-bit prefix filter, one reused
iterator, no compression, and no keys for request IDs. That last favours its writes and its memory, and makes a
new ID on an old tag read the tag. It ran with universal and with leveled compaction. It was not tuned further,
and only the benchmark's checks were run on it.

Index files beside each sealed segment, with no merging, were not built. At 64 MiB a segment, a billion postings
make about 4,500 of them, and a new tag would probe 4,500 filters and read four (computed). Our runs are those
files with merging added.

## Figures
Measured, one run of each, with the three side by side on a 32-core VM at a load of about 30. Each cell is
ours / universal / leveled.

| | 1M postings | 10M | 100M |
| --- | --- | --- | --- |
| add, ns | 112 / 96 / 97 | 63 / 57 / 58 | 62 / 50 / 51 |
| look up a new ID, ns | 81 / 105 / 107 | 151 / 289 / 473 | 257 / 618 / 740 |
| flush and merge, ns | 414 / 475 / 487 | 186 / 374 / 304 | 216 / 518 / 883 |
| **an append on three replicas**, µs (3 adds, 3 flushes, 1 lookup) | 1.7 / 1.8 / 1.9 | 0.9 / 1.6 / 1.6 | 1.1 / 2.3 / 3.5 |
| a tag's last record, ns | 108 / 123 / 111 | 113 / 178 / 271 | 162 / 339 / 405 |
| a new tag, µs | 0.2 / 1.0 / 1.9 | 0.1 / 1.0 / 5.1 | 0.6 / 5.5 / 6.9 |
| new IDs on old tags that read the disk, % | 0.5 / 6 / 6 | 0.2 / 88 / 94 | 0.1 / 99 / 99 |
| disk, bytes a posting | 24 / 27 / 27 | 21 / 22 / 23 | 20 / 22 / 22 |
| write amplification | 1.0 / 1.0 / 1.0 | 1.6 / 2.1 / 1.5 | 2.8 / 3.1 / 5.9 |
| memory after a restart, MiB | 6 / 5 / 5 | 26 / 7 / 8 | 218 / 32 / 32 |
| cold replay, median ms | 0.12 / 0.31 / 0.32 | 0.10 / 0.20 / 0.38 | 0.23 / 0.40 / 0.44 |
| 40,000 cold replays, s | 0.4 / 0.5 / 0.5 | 1.4 / 2.3 / 4.6 | 1.3 / 3.6 / 4.1 |
| 100,000 postings of a tag, cold, ms | 7 / 16 / 20 | 6 / 42 / 41 | 6 / 33 / 34 |
| restart, ms | 3 / 18 / 15 | 5 / 17 / 18 | 9 / 49 / 74 |

With one record for each tag (20M), an append costs 2.8 / 10.0 / 16.8 µs, and disk is 39 / 69 / 69 bytes. Part of that
gap in disk is the adapter's, which stores a 24-byte origin in every value.

## Why ours
- It takes half the CPU at 100M, and the gap grows with size and with the number of tags.
- A new request ID costs no read. RocksDB's sevenfold lead in memory is the price of that: it has no ID filter.
  Giving it one means a key for every record, and the one-record-a-tag figures show what such keys cost.
- Whether a marker may go depends on the tag's next record. A compaction filter sees one key at a time.
- It runs in the simulator, on the same disk as the log, with power cut at any write. RocksDB would have needed
  a stand-in, and the real index would then have gone untested there.

The cost is about 3,800 lines of our own, and a format to keep.

## Wrong guesses
- **The prefetch did nothing.** The first run showed 254 ns an add and 346 ns a lookup. The disassembly had no
  prefetch instruction: g++ 12 takes a function that only prefetches for one without effect. With that fixed, and
  hints saved up so that each level of misses overlaps, they took 82 and 154 ns.
- **Huge pages are not free.** Their first touch took about 6 ms each on this VM. Now a job touches a table's memory
  before the loop gets it, and what it doesn't touch stays in small pages. The first switch of tables still
  paused for 10 ms, because that job began too late. It now begins when the table in use is half full.
- **Fast in a benchmark is not fast in a replica.** In a running cluster the index took 15% of a storage node's
  CPU, nearly all in cache misses. A turn's adds used up the hints that were meant for its reads, and the primary
  gave none. Reads now have hints of their own. That alone moved the profile less than its noise.
- **RocksDB looked twice as large on disk** in one run. An open iterator kept replaced files alive. Sizes are now
  taken after closing.

## How the tests were checked
The model test passed 2,000 seeds without faults and 2,000 with them, and found no bug. So twelve were planted,
one at a time: a missing sync (three places), a missing checksum (two), removing inputs before the manifest,
forgetting a marker without looking at other runs, expiring a run too soon, merging across tables, evicting
blocks that a lookup waits on, a wrong "born here" flag, and a repeated ID across blocks. The tests caught eleven.
The twelfth, no folder sync at a start, got a story of its own, which catches it.

## Figures from `index_bench`
The command is `build/bin/index_bench /tmp/index-bench --millions 100`. These figures are from before the index got its ring.

Measured on a 32-core AMD EPYC VM that other work kept at a load of 30 to 60, where a cache miss took 190 ns.
Each column is one run. Where runs were repeated, CPU figures differed by about 20%, and disk times by up to 4 times.

| | 1M | 10M | 100M | singles, 20M | one tag, 20M |
| --- | --- | --- | --- | --- | --- |
| add, ns | 112 | 63 | 62 | 72 | 210 |
| look up a new ID, ns | 81 | 151 | 257 | 672 | 1,236 |
| find a tag's last record, ns | 108 | 113 | 162 | 690 | 52 |
| of those two, waited for the disk | 0 | 0.005% | 0.015% | 0.23% | 0.28% |
| flushes and merges, ns a posting | 414 | 186 | 216 | 654 | 307 |
| disk, bytes a posting | 24 | 21 | 20 | 39 | 23 |
| written, bytes a posting | 24 | 34 | 56 | 110 | 37 |
| memory after a restart, MiB | 6 | 26 | 218 | 48 | not measured |
| restart, ms | 3 | 5 | 9 | 7 | 10 |
| then all summaries loaded, s | 0.01 | 0.1 | 2.2 | 0.4 | 2.8 |
| cold replay of a tag, median ms | 0.12 | 0.10 | 0.23 | 0.18 | 0.19 |
| 40,000 cold replays, s | 0.4 | 1.4 | 1.3 | 0.8 | 1.6 |
| list 100,000 postings, cold and warm, ms | 7, 0.9 | 6, 0.5 | 6, 0.6 | 6, 1.0 | 12, 1.0 |

The first three rows are for calls in batches of 250, after their prefetches. Without those they took 250 to
450 ns at 10M. The flush figure at 1M includes the first touch of the tables' memory.

With `--millions 120 --keep 4000000 --rate 2000000`, which trims and forgets every 400,000 postings, the files
ended at 90 MiB (99 MiB in a run of 20M), and flushes and merges took 287 ns a posting. The process held 281, 280
and 299 MiB after each of the first three quarters, and 401 MiB at its peak.

Extrapolated to a billion postings a loop: 20 GB of disk, 2.2 GB of memory, a restart well under a second, and
about 20 s until all summaries are loaded.
