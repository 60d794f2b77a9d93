# A storage loop's turn costs what changed

## The problem
With 48 storage loops and 200 shards, a step cost 42 µs of storage, over half of it in user code. A turn brought about five items for each
shard, and prefetching worked within one shard. Every turn polled every replica, and every loop took the hints of every batch of every shard.
A backlog made things worse: a long turn outran its prefetches, held tags shared 1,024 chains, each fetch of a shared tag walked its open
links, and each cut walked all of a primary's waiting appends.

## What each change gained
These figures are measured, on five cores of a busy virtual machine, where two copies of one build differ by up to 10%. "User" is the user time
of all storage loops for each step. A share is of all their samples in `perf`.

| change | gain |
| --- | --- |
| Poll only replicas with work, in groups of 64 across shards; chains that grow (ccfeb3d) | User, in single runs: 26.9 to 23.2 and 19.5 µs with 200 shards, 6.2 to 4.7 at the peak with 3, and nothing with 12 at light load. |
| Join stretches without attempts (43f7c27) | `Hints::add` went from 3.1% to 0.7–1.1% with 24 loops. A publisher now sends about one stretch for each shard and cut, so the gain grows with the load. |
| Sum up a tag's open links once for each change (1192e89) | Not timed, since these clusters have few open links. 400 seeds of the simulator gave the same count of answers. |
| Chain held tags only when asked, find a shard without a search, prefetch before settling (873e96f) | User −1% with 200 shards and −4% with 12, in four pairs each. That is within the noise: the misses moved to the next cold line. |
| Prefetch the shards of a cut and its hints (87871e4) | `State::take_in` went from 2.0–2.3% to 0.8–1.8%, and `Hints::add` from 0.7–0.8% to 0.2–0.6%. |
| Park appends that wait for a link (12a9808) | Not timed. A cut now costs one look for each shard that is waited for, and not one for each append. |

All but the last together, against 7b0b936, three alternating runs each. These and the later figures come from an otherwise idle 32-core
machine, with the data on a RAM disk. The first four shapes ran at once, on eight cores each.

| µs a step | user, before | after | all of storage, before | after |
| --- | --- | --- | --- | --- |
| 3 loops, 3 shards, 4,000 functions | 5.1–5.6 | 4.8–5.1 | 10.1–15.0 | 9.4–10.1 |
| 3 loops, 200 shards, 4,000 functions | 11.2–12.0 | 9.3–9.6 | 15.6–21.1 | 13.5–14.8 |
| 3 loops, 12 shards, 50,000 steps/s | 12.4–16.8 | 11.9–16.8 | 35–40 | 33–42 |
| 3 loops, 200 shards, 50,000 steps/s | 30–34 | 23–25 | 48–55 | 40–47 |
| 12 loops, 200 shards, 2 relays, 200,000 steps/s | 23.5–25.5 | 19.9–21.6 | 46–49 | 44–49 |

So a lightly loaded loop with few shards gained nothing, and in the last row the whole hardly moved. At such loads over half of the CPU is the kernel's.

## 200 shards still cost too much
The target is 15% above the best number. They cost about twice the user time, and half as much again in all. With 200 shards on three loops
nearly every record is a batch of its own, and a batch costs each replica three visits: when it arrives, when it is synced and when it is
ordered. Each visit misses the cache on the replica, its queues, the log's layout and its table of batches. No line of the profile is above 3%
of user time. What is left to try is one batch for all the shards that share a primary and its followers, which changes the log's format.

## Whether followers index every record
| followers | user at the peak, 3 shards | 200 shards | price |
| --- | --- | --- | --- |
| index each record when it is ordered (kept) | 4.8–5.1 | 9.3–9.6 | |
| let their cuts gather until something else polls them (ced1d9c) | 5.1–5.2 | 9.2–9.7 | One that is behind notices up to a heartbeat later. |
| keep no index, and refuse fetches | 4.4–4.6 | 8.6–8.8 | below |

The last row is only a bound. It was a three-line patch that gives wrong answers after a failover, so it is not in the history. A whole version
would ship the primary's index files, and index the rest on promotion. That was not built, since the bound is 1 µs of 10 with the kernel's part, and nothing at 50,000 steps/s. Also:
- Behind relays two fetches in three go to a follower, as [a door](doors.md). Each would take another hop, and no fetch could be hedged.
- A new primary would first index its share of up to a million postings. At the 0.3 µs each that the bound implies, that is up to 0.3 s
  (extrapolated), against a limit of 250 ms.

## What else lost, or wasn't worth it
- **Huge pages for the heap** gained nothing in four pairs. I had expected misses of the TLB on the replicas' small objects to matter.
- **Fewer copies and hashes.** A tag is hashed twice and an ID three times on a primary, and a record is copied five times. But hashing them is
  under 1% of the loop, and all copying under 2%. The time is in misses, so they stayed.
- **Page faults** are a boot's first touch of its memory: the log's recent part, which a job touches, and the index's first table and the
  tables of batches, which made 450 faults a second on each loop at 17,000 steps/s.

## The ring of live records
Its table had buckets of eight, and a full one forgot a record, so a story had been loosened to allow four reads of the disk. Now it probes
linearly, and the ring erases a cell when it drops the copy (c875527). That costs one prefetched line for each drop. The story expects no read again.

## A retry's search for its ID
Counters showed that 85% of the walks along a tag's postings were retries, which went on for 11 postings on average, though they had found
their ID. Now a tag notes whether its filter ever held an ID before it was added. If not, no two are alike, and the walk stops at the first.
The function's share was 0.3 to 0.45% before. Afterwards it was too small to list in two runs, and 0.6% in a third, so the gain is not proven.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### A turn
A loop polls only the replicas that have a message, a cut, a finished sync or a timer, and all of them before each heartbeat. It settles what
is ordered, then admits or refuses appends, and then answers fetches. Appends and fetches go in small groups that span shards, and each group's memory is prefetched
before it is served (`src/server/storage/scheduler.cc`).

### Appending
The primary looks for the request ID in the index, also among pending records, and compares the whole ID. Then it
checks the condition. It answers with a claim at once, and ends the turn by sending one batch to the
followers and its hints toward the sequencers. Followers don't acknowledge: they report to the sequencers.

A conflict from the primary is only provisional, and so is a refusal for a trim. The engine decides both with a strong read.

An append has a date, `since`. If its ID isn't kept, the primary admits it only if no trimmed record from
`since` on has that ID's hash. The index keeps trimmed IDs for a while for this. Once it has dropped some from `since` on, the
tag's marker must show that none was the tag's, and the index may have dropped no marker there. So it hears of a forgetting 30 s after readers do.
`if_last=0` must also hold without the forgettings that came after the engine sent this copy.

| bound | past it |
| --- | --- |
| 50,000 entries or 64 MiB pending, or the disk or index too far behind | `overloaded` |
| 10,000 appends or 64 MiB waiting aside | `overloaded` |
| 100,000 entries on a follower that it doesn't know to be ordered | it takes no more, and pulls them later |
| the disk nearly full | `disk_full`; reads, duplicates and trims still work |
