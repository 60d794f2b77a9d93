# One index in memory

## The problem
At one machine's peak, storage cost 8 µs a step against 1.5 in [the floor](../bench/floor/README.md). A posting was put in a ring of pending ones, then in a table
once it was ordered, and a lookup asked the ring and up to three tables. The index took 20% of storage's CPU on the loop, and 11% in its jobs. Comparing the two
programs' profiles had suggested that one index would save 1.4 µs.

**It saved about 0.3.** All figures are measured, on a 32-core VM that ran nothing else, unless they say otherwise.

## What was built
[The last section](#the-ring) describes it. It differs from the floor's in four ways, each because of something that the floor leaves out.

| the floor | here | why |
| --- | --- | --- |
| a table of heads, which halts when it is full | A tag's newest posting is its head. Buckets are lists that end where they leave the ring. | A table for the worst case, a tag for each record, would be 170 MB and nearly empty. Lists need no eviction. A posting also needs its tag anyway, since request IDs such as `step-3` repeat across tags. |
| postings come in order | The chain keeps the order of arrival. A lookup sorts a short one, and lists a long one. | Links come late. Relinking a late posting behind an older one would lose it when that one leaves the ring. |
| nothing rolls back | A dead posting is only marked. | Links' postings may lie on top of it, so undoing in reverse isn't possible. |
| a hand sweeps the heads in each turn | A job sorts a range of the ring. | There is no table in key order to sweep. Frozen postings never change, so the job needs no lock, and the loop does nothing. |

A shard that can't order its records would pin the ring, and so the whole loop's memory. So a checkpoint first copies the pending postings past its own end.
That also makes it a plain range.

A new tag used to ask every cold run's filter at each lookup until it had a record, and once more after that: about five times. Now the first answer is remembered,
and passed along the chain. One filter for all runs would spare that first time too, but would have to be rebuilt from the runs' blocks at each start. It wasn't built.

## Figures
`up --engines 8 --storage-loops 3 --shards 9`, `bench --functions 24000 --threads 6 --trim 3`, old and new by turns, under a profiler. Engines are unchanged, so their column shows
what the host and larger batches did. One pair in which the host took four cores is left out.

| | steps/s | storage, µs | engines, µs |
| --- | --- | --- | --- |
| before, three runs | 0.99M to 1.10M | 8.5 to 9.9 | 6.0 to 7.0 |
| the ring, with prefetches in tight loops | 1.12M to 1.26M | 7.6 to 8.4 | 5.3 to 5.9 |
| before, two more runs on another VM | 1.13M, 1.17M | 8.3, 7.9 | 5.8, 5.5 |
| all of it, with [spare files](freed-blocks-and-cuts.md) | 1.23M, 1.22M | 7.6, 7.5 | 5.4, 5.4 |

Shares of storage's CPU are steadier than its total:

| | before | after | the floor has |
| --- | --- | --- | --- |
| the kernel, on the loop | 26 to 28% | 28% | fewer frames: six loops, five engines and no links |
| the index and settling | 20.6% | 18.9% | no index on followers, which are two thirds of the adds |
| flushes, merges and their writes | 10 to 11% | 11% | one run for three replicas, and no merges |
| copies, parsing and dispatch | 12% | 13% | one form of a record |
| fetches, with copies of live records | 9% | 9% | all of the log in memory |
| links, and the allocator | 7.6% | 7.7% | none |
| the log: checksums, and prefetches of records | 7.8% | 6.3% | |
| admission | 5.4% | 5.5% | no dates, holds or trims |

`index_bench --millions 500`, both at once, one run each:

| | before | after |
| --- | --- | --- |
| add; look up a new ID; find a tag's last record, ns | 68; 276; 202 | 70; 238; 160 |
| flushes and merges, ns a posting | 239 | 262 |
| lookups that waited for the disk | 0.021% | 0.022% |
| memory at its peak; after a restart, MiB | 1,818; 1,064 | 1,918; 1,093 |
| restart, ms | 5 | 83, for the first touch of the buckets |
| a new tag's first lookup, with no prefetch, µs | 0.6 | 1.7, while the other was still loading |

A whole cluster was [run beside 500M records](cpu-of-storage.md#a-deep-log) later.

## Figures from index_bench
Measured on 8 cores of a 32-core AMD EPYC VM whose other cores and disk were busy, where a cache miss took 190 to 400 ns.
Each column is one run. CPU figures differ by about 20% between runs, and disk times by up to 4 times.

| | 1M | 10M | 100M | singles, 20M | one tag, 20M |
| --- | --- | --- | --- | --- | --- |
| add, ns | 69 | 70 | 69 | 121 | 50 |
| look up a new ID, ns | 82 | 142 | 199 | 516 | 1,082 |
| find a tag's last record, ns | 77 | 101 | 134 | 446 | 48 |
| of those two, waited for the disk | 0 | 0.005% | 0.015% | 0.15% | 0.28% |
| flushes and merges, ns a posting | 145 | 162 | 226 | 412 | 340 |
| disk, with spare files, bytes a posting | 24 | 31 | 21 | 40 | 24 |
| written, bytes a posting | 24 | 34 | 56 | 61 | 37 |
| memory after a restart, MiB | 26 | 44 | 238 | 56 | 57 |
| restart, ms | 3 | 19 | 68 | 16 | 25 |
| then all summaries loaded, s | 0.01 | 0.05 | 1.5 | 2.1 | 1.7 |
| cold replay of a tag, median ms | 0.07 | 0.06 | 0.12 | 0.09 | 0.15 |
| 40,000 cold replays, s | 0.3 | 1.5 | 1.2 | 1.3 | 1.7 |
| list 100,000 postings, cold and warm, ms | 6, 0.5 | 6, 0.8 | 7, 0.7 | 8, 1.6 | 9, 1.3 |

The first three rows are for calls in batches of 250, and the lookups were announced. At 500M, on a VM of its own, they took 70, 238 and 160 ns.

With `--millions 40 --keep 4000000`, which trims and forgets every 400,000 postings, the files ended at 206 MiB with the spare ones, and flushes and merges took
326 ns a posting. The process held 262, 282 and 290 MiB after each of the first three quarters, and 357 MiB at its peak.

Extrapolated to a billion postings a loop: 20 GB of disk, 2.2 GB of memory, a restart well under a second, and
about 20 s until all summaries are loaded.

## Wrong guesses
- **Fewer structures would be much cheaper.** The first version cost exactly what the old index did: 21% of storage in both. A posting still misses the cache for its bucket, for
  its tag's posting before, and in the flush, on three replicas. The old ring of pending postings had been small, and mostly in the cache.
- **A prefetch is free.** The function that only issued two of them took 3% of storage, and the old one 2%. On this VM a miss that depends on the one before takes 190 to 400 ns,
  in 16 to 256 MiB of huge pages, and one of 64 prefetches in a row takes 7 to 16. Prefetches that stand hundreds of instructions apart cost nearly as much as misses, presumably since
  the processor waits for the page walk. Moving them into tight loops brought most of the gain.
- **A prefetch always arrives.** Copying records into answers still took 3% of storage after a turn's records had been prefetched, some 600 lines in a row. With plain loads in their place, all work on
  records fell from 12.7 and 13.9% to 11.2 and 12.8%, on a busy machine. So the processor seems to drop prefetches. For buckets and postings, loads were worse: 22% against 18 to 19.
- **The flush was slow for its branches.** Without them, and without a copy of each group, it went from 7.7% to 6.9%. That is still more than the old one's 6.3: it reads 64 bytes for each
  posting, not 40, and the gather is bound by memory.

## Live records
On real machines a sixth of a busy loop's time went on first touches of the memory for [live records](cold-reads.md), while that filled. A job now touches it 8 MiB ahead, as huge pages, and only
once old records are in demand. That wasn't measured again there. The copies stay: without them a step wants 0.7 disk reads.

## Not tried
| | could save, estimated from the profile | why not |
| --- | --- | --- |
| Followers link their postings only when they are asked. | 3% | A new primary would first link 2M postings, for about 0.1 s. |
| Runs that are seconds old aren't rewritten for a trim. | 3% | It helps only where records are kept for seconds, as in the benchmark. |
| XXH3 with wider vectors for the log's checksums | 1% | It needs a choice of code at run time. |

## How the tests were checked
The model test has pending postings, rollbacks and stalls now, and passed 500 seeds without faults and 500 with them. It missed one bug, and so did every story: a record that names a
further tag twice has two pending postings with one number, and a walk gave both. Random runs of the whole cluster failed on it in 5% of their seeds. The model now has such records.

Then nine bugs were planted, one at a time, and the tests caught them all: that one, a mixed chain taken for sorted, three ways to take an old tag for new, postings that leave before they are written,
a moved posting's old copy left alive, a listing that isn't merged, and no sync of the folder before the manifest.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### The ring
```
tag's hash ─▶ bucket ─▶ newest of tag A ─▶ newest of tag B ─▶ …      each arrow points back in the ring
                              └─▶ A's posting before ─▶ …            A's chain
ID's hash ──▶ bucket ─▶ posting ─▶ posting ─▶ …
```
A posting enters the ring when its record enters the log. It is *pending* until a cut orders the record, and then gets its number in place. If the
record dies with its epoch, the posting is marked as rolled back, and lookups pass over it. Each posting is one cache line, with its tag's key.
Lists end where they leave the ring, so nothing is ever deleted from them, and no table fills up or grows.

A lookup walks the tag's chain. If that is long, or links have put it out of order, the lookup makes a sorted *listing* of it, which later ones bring up to date.

A checkpoint is a range of the ring, which a job sorts into a run. Pending postings first move past that range, so a stalled shard pins no memory.

Postings leave memory a *generation* at a time, which is about `storage.index_postings` of them. Until then their runs merge only with each other, and
lookups pass over those. That is why a workflow that is still running costs no disk read, however often checkpoints come.

### Runs
Six runs of about one size merge into one. Merges run off the loop in short steps, the smallest first, and wait
if the disk lacks room. A run of 134M postings or more merges no further. A billion postings make at most about
25 runs.

A busy index keeps up to 12 files of runs that are gone, and writes new runs over them, since freeing blocks makes some disks pause. They are removed
5 s after its last large checkpoint. None is kept while the disk has less than 4 GiB free.

### Lookups
| lookup | disk reads |
| --- | --- |
| anything about a tag that began within the ring's time | none |
| the last or the newest records of an older tag, if they are in the ring | none |
| a new tag | none, but for a filter's mistake: 0.1% for each run. Only its first lookup asks the filters. |
| a new request ID on an old tag | none, but for a filter's mistake: 0.1% for each run that has the tag |
| an old tag's records | one for each run that has some, all at once |
| a page or a known request ID in a tag with millions of records | one or two for each run that has the tag |

A lookup that needs the disk starts the reads and says "wait", and the replica asks again when they are done.
Blocks that a waiting lookup has touched are not evicted, so it ends even if it needs more than the cache holds.

### Trimming
After a trim, a merge keeps only a tag's newest trimmed posting, as its *marker*. It drops the marker too if the tag
is forgotten and no other run may hold a record that says otherwise. A run is rewritten when two thirds of it can
go, and removed unread when all of it is forgotten. Merges use only the trims of the checkpoint that they work
on, so a crash never leaves an index that has dropped more than its checkpoint allows.

### Faults
| event | what happens |
| --- | --- |
| crash or power loss | The last durable checkpoint is exact. The replicas add the rest again from the log. |
| restart | It reads the manifest and each run's directory. Summaries load in the background, or when a lookup needs one. |
| full disk, failed write or sync | The postings stay in memory, and it tries again five times a second. `/healthz` says so. Past three unwritten generations the replicas hold back. |
| a bad checksum, or a read that fails four times | Lookups fail and never say "not there". The index is discarded, the loop reboots, and it is rebuilt from the log, or from a peer if the log is trimmed. |

A scrub reads the runs at about 1 MiB a second, so damage is found without a lookup.

### Limits
- While runs merge, their postings take twice the memory and disk.
- The two filters share 17 bits for each posting. Where nearly every tag has a single record, the tag filter
  takes them all, and a second record on such a tag costs one read once the first has left the ring.
- Damage to any run discards the whole loop's index.
- The first lookup of a long tag on a replica walks all of its chain, as after a failover: some milliseconds for 100,000 postings.
