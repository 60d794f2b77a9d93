# Gaps in pages

With uneven shipments on a deep log, an independent load found calm reads' p99 at 558 and 747 ms on 0.6.0, against 8 and 12 on 0.5.0. One loop made 33,000 reads of the log a second, and it was no better two minutes later.

## The cause
The deep job's heavy mix hadn't shown it, since its shipments take 64 steps on average before it ends, so none grows long. `bench/deep/uneven.py` ages a few thousand shipments by a thousand steps each. On 0.6.0 its steps read the log 2 to 7 times each, for as long as it ran.

A page was all or nothing. If it lacked the oldest record that a replay wanted, the log gave every record, and in these cases nothing ever changed that:

| a page | so this history had none that was whole |
| --- | --- |
| kept its newest 512 KiB, in 64 chunks | any of over about 1,700 records |
| began again after a record of over 64 KiB | any with such a record |
| grew downward only from one whole answer with no snapshot | any that took two fetches. A queued fetch is cut at 1,024 records, and an SDK's later pages have a snapshot. |
| was dropped once it lacked 256 records, or had gained as many unread | any after a bulk load. The next `latest` then began a page of one record. |

0.5.0 kept the records of tags that had been read lately in memory, and the longest shipments are mostly the busiest. These causes were found by reading, and the stories below show them.

## The rule
**A chunk may be a gap, which only the log has, and a fetch mends the gaps that it meets.** That one rule covers all four cases, and a lost chunk too, which used to cost the whole page.
Mending is a fetch by the general path, of no more than the answer needs. If that fetch fails as trimmed, the page declines, so trims and holds still have one set of rules.

A page in memory used to have all its chunks from some point on. Now it is only its head, and each chunk is cached by itself. A replay of 30 MB takes the memory of one answer, and a busy history stays in `storage.live` as it did in 0.5.0.
While that memory is tight, chunks stay only from their second replay on, since the steps after a replay need only the head.

Small chunks are joined in tiers: freely up to 32 KiB, and up to 128 KiB whenever the largest would grow by half. So a record is written about five times at most (computed), where each twentieth chunk used to rewrite the whole page.

These were rejected by reasoning:

- **Higher limits alone** leave large records and replays in several fetches, and every replay would load the whole page.
- **Short answers,** which end at a gap, cost two round trips for each large record.
- **Chunks as a source of bytes for the general path** need the index, at a block for about 85 records.
- **A page for each range,** in the same table, needs its own rules for releases and for cleaning.

An unread page now lasts for 8,192 records. A workflow that runs warm reads nothing, and its first resume is what a page is for.

## What it gave
These counts are measured on a busy machine, once each, for a step in wakes after the first round of them. The last column includes lazy pages.

| reads of pages + the log | 0.5.0 | 0.6.0 | with gaps |
| --- | --- | --- | --- |
| 1,000 shipments, `storage.live=32MiB` | 0 + 1.61 | 0.03 + 3.12 | 0.08 + 0.06 |
| `storage.live=4MiB`, with 2,000 shipments, and 1,000 in the last column | 0 + 19.05 | 0.63 + 5.30 | 0.27 + 0.22 |

The next figures are measured on a quiet machine of 32 cores, by turns, with the new seeds 41 to 43. The last column is the whole of main at that time, with the same memory. No call failed, and no answer was wrong.

```sh
bench/deep/uneven.py --live 1000 --seconds 3 --rates 4000 8000 16000 32000 --up='--cores 6 --set storage.live=32MiB'
```

| | 0.5.0 | 0.6.0 | with gaps |
| --- | --- | --- | --- |
| calm reads' p99 in ms, at 4,000 steps a second | 1.3; 1.1; 1.4 | 2.2; 2.2; 1.7 | 1.2; 1.2; 1.1 |
| at 8,000 | 1.5; 1.4; 1.6 | 2.5; 2.6; 2.2 | 1.5; 1.4; 1.4 |
| at 16,000 | 2.0; 2.0; 3.1 | 3.0; 3.6; 3.3 | 1.9; 1.9; 2.5 |
| at 32,000 | 2.9; 2.3; 6.6 | 4.5; 5.5; 4.9 | 2.5; 4.3; 2.7 |
| reads of the log for a calm step | 0.01 to 0.75 | 2.0 to 4.0 | 0 to 0.32 |
| the first wakes, in thousands of steps a second | 27; 30; 26 | 26; 26; 24 | 33; 34; 33 |
| the ageing | 133; 139; 131 | 150; 148; 134 | 123; 120; 111 |

**The regression is gone, but the aim of 0.5.0's p99 at twice its rate is missed here,** by 0.1 to 0.7 ms in the medians. At the same rate the two are level.
In this mix 0.5.0 has the busy shipments in memory, and neither build waits for the disk, so the p99 only follows the loops' load. The mix shows 0.6.0's needless reads, but didn't fill that machine's disk, so it doesn't show the 500 ms. The independent load hasn't been run again.

## What it costs
- The ageing, which only appends, is a fifth slower than on 0.6.0. It writes 1.2 kB of pages for a step where that wrote 0.2, since 0.6.0 soon dropped the unread pages. In return the first wakes read the log 0.02 times a step, and not 2.3.
- The first cold replay of a long tag writes it to pages, even if its records lie close together and nobody replays it again. A reader that begins midway starts no page until its last fetch.
- A history of over 1,024 chunks, or about 100 MB, still reads its oldest part from the log.
- A record of over 64 KiB takes a lookup in the index and a read of the log at each cold replay.

## How it meets the rest
| | rule |
| --- | --- |
| trims and holds | A page that isn't known to be held gives up chunks below the trim point. If its tag is held after all, the next replay learns that, and the one after it grows the page again. |
| erasures | A chunk in memory is checked as a head is. One with an erased record becomes a gap, and the general path then gives the tombstone or the error. |
| upgrades | 0.6.0's heads are read as they are. A head with a gap ends in a further byte, so 0.6.0 fails to read it and does without. That needs no cluster version. |
| restores, quotas, late attempts, many engines | They meet pages as before. |
| slow disks | A fetch that waits pins its chunks for a second. If each read takes longer, and the memory for pages turns over meanwhile, it loads them again. |

## Tests
The four stories of `LongTagPages` read 3.2 MB for a second replay without gaps, and under 1.5 with them. `PagesUnderAnyCalls` now has longer tags, more large records and a limit on room.
It caught each of four planted bugs: no gap for what a page skips, none below a mended range, a chunk that isn't checked for erasures, and a marker from a part of the records.
On real processes, two held tags of 15,000 and 3,750 records, some of 1 MiB, were read in random ranges both ways, and compared with what was written. That went from 0.6.0 to this release, back and forth again, and through an erasure and a trim, with no difference (once).
