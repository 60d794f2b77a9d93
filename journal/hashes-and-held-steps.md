# Hashes and held steps

## The problem
A step cost three times the floor's CPU, and [a held one](cost-of-correctness.md) nearly twice that again. SHA-256 of tags was the suspect for part of the first. Nobody had profiled the second.

All figures are measured on six cores of an Intel Xeon whose other cores compiled, with the data on a RAM disk. They are the servers' CPU in µs a step, and one run differs from the next by about 5%.
The load is the peak's at a ninth of its size, so that a shipment gets as many steps a second:

```sh
bench/machine/measure.py --up "--cores 3" --bench "--warmup 12 --seconds 12 --trim 3 --threads 1 --functions 4000" "/" "/ --hold"
```

## Each change's own gain
These are three runs by turns. Each row builds on the one above it.

| | not held | held |
| --- | --- | --- |
| 8bacca72 | 16.9, 18.3, 17.5 | |
| `vzeroupper` (83e4364b), with the commits between | 14.7, 15.0, 14.2 | |
| SHA-256 of one block (6c8fccab) | 14.4, 14.2, 14.2 | 45.7, 42.0, 47.9 |
| later passes (9ce7bdcf) | | 19.6, 20.8, 19.7 |
| admission's short path (61b236a1) | | 20.1, 18.3, 18.9, which is within the noise |

An earlier held run of 6c8fccab took only 23.9, and the figures under "Holds" are from that one. Early passes probably feed on themselves: they slow the steps, so shipments live longer and more of them are copied.

## A missing instruction
`secure_hash128` had 9.7% of the samples by itself, where SHA-256's rounds had 3.7%, and `memmove` had 12%. Nine tenths of the first lay on one `pxor` that followed a `memcpy`.
g++ 12 emits no `vzeroupper` in XXH3's AVX2 path, so a block's checksum left the vectors' upper halves in use. An Intel processor then stalls at each switch between SSE code, which is ours, and AVX code, which is glibc's.
With the instruction, the two functions have 0.6% and 8.1%. AMD's processors have no such stall, so they should gain nothing (reasoned).

## The hash of tags
A step hashes about eight tags. The times are for a tag of 25 bytes, in a loop where each hash waits for the last.

| option | ns | verdict |
| --- | --- | --- |
| SHA-256 through OpenSSL's `Init`, `Update` and `Final` | 109 to 138 | It had 7.0% of the samples. |
| the same hash, with one block padded by us | 82 to 84 | Chosen. It has 5.8%, changes no format, and so helps existing clusters too. |
| OpenSSL's SipHash-128, keyed at each call | 130 to 139 | Its only interface is `EVP_MAC`, which costs more than the hash saves. |
| another library's SipHash-128 | not tried | It could save about 4% more (extrapolated). It needs a new dependency, a third version of keys, and a secret in snapshots and backups. The command line's lists of workflows also compute keys, and so would need the secret or a hash of their own. |

## Holds
Holds added 10 µs or more, nearly all of it in the passes that copy records forward, and in their index jobs. The separate store was not the cause. The passes came too early.
A released tag keeps its records until a trim passes its release. A pass waited for only a quarter of the kept log, while a shipment lives for up to 0.7 of it. So passes copied shipments that had
ended already, and then rewrote the held file to drop them, and walked over their IDs in every later pass.

A busy log with holds now waits until it has turned over once, or for 15 s as before, unless it takes half of its room. The held file then got 80 MB for 77 MB of live records, where it had got 140 for 70.
The price is disk: a log that keeps less than a minute takes up to three times its size. That stays within the 30 s that the manual allows for. **A log that keeps a minute or more gains nothing,** since it waited for 15 s already.
There, every workflow that lasts longer than that wait is still copied once. To spare those, the wait would have to grow with the retention, which changes what the manual says of disk space.

Admission also left its short path as soon as a shard had a held file. It now asks that file's filter and stays on it.

The aim of a tenth is **missed**. This is what holds still add, from one profile.

| part | µs a step | what would remove it |
| --- | --- | --- |
| reading and copying the tenth of the shipments that are never released, on three replicas | 1.3 | Nothing but fewer such shipments. It is a tenth of a step by itself. |
| listing the tags with events, and looking each one's events up again | 0.8 | A scan of the index that gives each tag's events with its key. Nine tenths of them show only that the tag is gone. |
| the rest of a pass, and the allocator | 0.9 | One posting for a stored hold, in place of twelve. |
| looking for holds in admission and reads | 0.55 | |
| indexing and flushing the events | 0.35 | |

## At full size, on a quiet machine
These are three runs by turns on 32 AMD cores, with `--cores 24`, 8 threads and 36,000 functions (measured). Each pair of rows had a machine of its own, so compare only within a pair.

| | thousand steps/s | servers' µs a step | reads' p99, ms |
| --- | --- | --- | --- |
| not held, 0.3.0 | 1,004, 1,042, 1,103 | 11.5, 11.1, 10.4 | 19, 17, 17 |
| not held, f5aee25f | 1,005, 926, 1,059 | 11.4, 12.3, 10.6 | 21, 21, 16 |
| held, 0.3.0 | 434, 535, 608 | 22.3, 19.7, 16.8 | 38, 50, 40 |
| held, f5aee25f | 389, 367, 410 | 21.2, 22.3, 22.5 | 229, 407, 243 |
| held, 6e0f18f2 without the later passes | 519, 552, 525 | 20.2, 18.5, 19.5 | 166, 143, 166 |
| held, 6e0f18f2 | 665, 655, 634 | 16.0, 16.2, 16.7 | 76, 83, 79 |

So on this processor a step that isn't held is no cheaper than in 0.3.0. The later passes gain a quarter, and yet held runs are a quarter slower than 0.3.0's, with far slower reads at the tail.
[A later profile](a-cheaper-pass.md) looked for the cause.

## Not built
- **Links in rings.** All the code of links and pending appends has 3% of the samples, so rings could save half of that at most.
- **Admission by the batch.** Rulings take 0.56 µs, of which half is the cache miss of the ID's lookup. That is prefetched by the group already.

## Many shards
With 240 replicas on each loop, storage takes 13 µs, against 7.4 with 9. Most batches then have one record, and each pays for a whole batch on three replicas: a message, a row of the segment's table, a posting for scans,
a truncation point, and about three wakes of a replica whose 5 KiB are cold. Prefetching those 5 KiB takes 0.77 µs. Prefetching only the replica's log, or nothing, moved the misses elsewhere: storage took 12.7, 13.0 and 13.6 µs with all,
12.7, 12.6 and 13.0 with the log, and 12.0, 13.1 and 12.6 with nothing. That is within the noise, so it stays.
