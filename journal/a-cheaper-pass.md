# A cheaper pass over the held tags

## The problem
[Held runs](hashes-and-held-steps.md#at-full-size-on-a-quiet-machine) did two fifths of the steps of other runs, and fewer than in 0.3.0. A cluster with 300,000 idle held tags also lost nine tenths of its rate at some trims.

Unless a figure says otherwise, it is from one profile on four cores of a very busy Intel machine, with the data on a RAM disk (measured). It is storage's CPU in µs a step, over three replicas, scaled by
functions that holds don't touch. A step that isn't held took 6.3 there, and 10 on all servers. The changes were built in two groups, so each one's gain is read from the call graphs and wasn't timed alone.

```sh
bench/machine/measure.py --up "--cores 3" --bench "--warmup 12 --seconds 12 --trim 3 --threads 1 --functions 4000" "/" "/ --hold"
```

## What the window of request IDs had to do with it
Two faults of the listing grow with the data, and so barely show in a short, small run. Both were found by reading.

- The window keeps the index's runs for two minutes, and with them the events that earlier passes had dealt with. Every pass listed those again. A scan now leaves out the parts that end below its range.
- A pass joins two scans, of the events and of the stored holds. It went on from the nearer end of their two pages, and threw the rest of the other away. With many stored holds, it read a whole page of events for every 550 of them. Each page is now kept until it is used up.

## The changes
| part | before | after | change |
| --- | --- | --- | --- |
| listing the tags, and finding their holds | 0.80 | 0.28 | The scan gives each tag's postings with its key. A tag that has gone takes no lookup and no allocation. |
| finding and copying the held records | 0.99 | 0.51 | The index reads ahead for lookups in key order, and asks only the runs in their range. Their misses overlap, and the records are gathered in the order of their use. |
| reading the log, apart from that | 0.8 | 0.5 | A job reads dense stretches past the block cache. So the loop does none of it, and the cache keeps what fetches need. About 0.3 is the RAM disk's own copying. |
| admission and fetches | 0.55 | 0.15 | Each pass leaves a filter of the stored tags. A release first looks for a newer record, and only then for a newer hold. |
| all that holds add | 4.1 | 1.85 | A stored hold also takes four postings in place of twelve. |

## At full size: still missed
These are three runs by turns on 32 quiet AMD cores and one real disk, with `--cores 24`, 8 threads and 36,000 functions (measured). The last two rows are `--simple --trim 1` with 40,000.

| | thousand steps/s | servers' µs a step | reads' p99, ms | a sync's mean, ms |
| --- | --- | --- | --- | --- |
| not held, 0.3.0 (one figure was lost) | 976, 1,094 | 12.0, 10.5 | 25, 17 | 2.7, 2.6 |
| not held, 74293abd | 1,064, 1,094, 1,145 | 10.8, 10.4, 10.0 | 18, 16, 15 | 2.9, 2.9, 3.5 |
| held, 0.3.0 | 513, 524, 558 | 21.0, 20.6, 19.3 | 56, 49, 41 | 4.2, 4.3, 5.1 |
| held, 74293abd | 381, 334, 619 | 17.4, 20.4, 15.9 | 208, 231, 42 | 7.2, 7.5, 7.2 |
| simple, 0.3.0 (one run had a wrong answer) | 896, 1,058 | 12.7, 10.9 | 95, 101 | 2.9, 3.1 |
| simple, 74293abd | 921, 729, 853 | 11.9, 14.4, 12.4 | 112, 149, 107 | 3.1, 5.5, 4.4 |

So **CPU was not what limits a held run there.** It keeps only 7 to 10 cores busy, its syncs take over twice as long, and some appends wait for a second. A RAM disk hides all that.
Two causes were suspected, but [counting found another](why-held-runs-stall.md):

- Every loop's pass begins at the same trim, and reads its log again as fast as the one disk allows. Spreading those reads over the time until the next pass wasn't tried.
- The window's many runs give about 2% of new tags a false positive (calculated), so their calls need a read of the index. A pass's reads could take all the cache's room for loads. They are now limited to eight at a time, which came after these runs.

On four cores and a shared real disk, held runs did 146 and 146 thousand steps/s without that limit, and 148 and 173 with it, which is within the noise.
One earlier run there, beside other load, had reads of over a second although it read nothing from the log. So the log's reads are not the only cause. Reads of a held file wait for the same four threads as its syncs, which is a third suspect.

## Wrong guesses
- **The scan of the ring for unwritten events** was blamed for the tail. It had no samples: a pass comes long after its events were written. It did follow the pass's own new holds, which lie behind its cursor, and now skips those.
- **The cache of last numbers** was switched on for good by one cold lookup, and then cost a held run 0.26. A shard now uses it only while one posting in 32 is matched by a lookup that it helps.
- **Skipping a posting's second cache line when it has no ID** broke the index's promise to keep what it is given, and was taken back.

## Flushes and merges
A flush now deals its tags out by their top bits, and prefetches the postings that it gathers. Small runs wait to be merged until they leave their tier, or there are sixteen.
Together the jobs took 0.76 before and 0.89 afterwards, so **no gain shows** in this noise. They make about five dependent passes over 64 bytes for each posting on each replica.

## What is left
The separate store is not the cause. Each hold and release is a posting under a key of its own, which costs about 0.4 in all, and could ride on its record's posting in a new format.
The rest follows the benchmark's tenth of shipments that are never released: their records lie in most of the log's blocks, so every replica reads its log once more.
