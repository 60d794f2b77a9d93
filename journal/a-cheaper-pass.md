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

## Wrong guesses
- **The scan of the ring for unwritten events** was blamed for the tail. It had no samples: a pass comes long after its events were written. It did follow the pass's own new holds, which lie behind its cursor, and now skips those.
- **The cache of last numbers** was switched on for good by one cold lookup, and then cost a held run 0.26. A shard now uses it only while one posting in 32 is matched by a lookup that it helps.
- **Skipping a posting's second cache line when it has no ID** broke the index's promise to keep what it is given, and was taken back.

## Flushes and merges
A flush now deals its tags out by their top bits, and prefetches the postings that it gathers. Small runs wait to be merged until they leave their tier, or there are sixteen.
Together the jobs took 0.76 before and 0.89 afterwards, so **no gain shows** in this noise. They make about five dependent passes over 64 bytes for each posting on each replica, where the floor writes no index at all.

## What is left
The separate store is not the cause. Each hold and release is a posting under a key of its own, which costs about 0.4 in all, and could ride on its record's posting in a new format.
The rest follows the benchmark's tenth of shipments that are never released: their records lie in most of the log's blocks, so every replica reads its log once more.
