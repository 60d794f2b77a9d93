# A storage loop's turn costs what changed

## The problem
With 48 storage loops and 200 shards, a step cost 42 µs of storage, over half of it in user code. A turn brought about five items for each
shard, and prefetching worked within one shard. Every turn polled every replica, and every loop took the hints of every batch of every shard.
A backlog made things worse: a long turn outran its prefetches, held tags shared 1,024 chains, each fetch of a shared tag walked its open
links, and each cut walked all of a primary's waiting appends.

## What each change gained
All figures are measured, on five cores of a busy virtual machine, where two copies of one build differ by up to 10%. "User" is the user time
of all storage loops for each step. A share is of all their samples in `perf`.

| change | gain |
| --- | --- |
| Poll only replicas with work, in groups of 64 across shards; chains that grow (ccfeb3d) | User, in single runs: 26.9 to 23.2 and 19.5 µs with 200 shards, 6.2 to 4.7 at the peak with 3, and nothing with 12 at light load. |
| Join stretches without attempts (43f7c27) | `Hints::add` went from 3.1% to 0.7–1.1% with 24 loops. A publisher now sends about one stretch for each shard and cut, so the gain grows with the load. |
| Sum up a tag's open links once for each change (1192e89) | Not timed, since these clusters have few open links. 400 seeds of the simulator gave the same count of answers. |
| Chain held tags only when asked, find a shard without a search, prefetch before settling (873e96f) | User −1% with 200 shards and −4% with 12, in four pairs each. That is within the noise: the misses moved to the next cold line. |
| Prefetch the shards of a cut and its hints (87871e4) | `State::take_in` went from 2.0–2.3% to 0.8–1.8%, and `Hints::add` from 0.7–0.8% to 0.2–0.6%. |
| Park appends that wait for a link (12a9808) | Not timed. A cut now costs one look for each shard that is waited for, and not one for each append. |

All but the last together, against 7b0b936, three alternating runs each:

| user, µs | before | after |
| --- | --- | --- |
| 3 loops, 3 shards, 4,000 functions | 4.7–5.4 | 3.7–4.9 |
| 3 loops, 200 shards, 4,000 functions | 8.6–13.7 | 6.7–10.0 |
| 24 loops, 200 shards, a relay, 15,000 steps/s | 73–78 | 56–59 |

The last row's whole CPU stayed at 233 µs. Its cores were full, and most of that is the kernel's cost of nearly empty turns.

## 200 shards still cost too much
The target is 15% above the best number. They cost about twice the user time, and half as much again in all. With 200 shards on three loops
nearly every record is a batch of its own, and a batch costs each replica three visits: when it arrives, when it is synced and when it is
ordered. Each visit misses the cache on the replica, its queues, the log's layout and its table of batches. No line of the profile is above 3%
of user time. What is left to try is one batch for all the shards that share a primary and its followers, which changes the log's format.

## Whether followers index every record
| followers | user at the peak, 3 shards | 200 shards | price |
| --- | --- | --- | --- |
| index each record when it is ordered (kept) | 3.7–4.9 | 6.7–10.0 | |
| let their cuts gather until something else polls them (ced1d9c) | 3.6–4.8 | 7.4–9.6 | One that is behind notices up to a heartbeat later. |
| keep no index, and refuse fetches | 3.1–4.1 | 6.6–9.0 | below |

The last row is only a bound. It was a three-line patch that gives wrong answers after a failover, so it is not in the history. A whole version
would ship the primary's index files, and index the rest on promotion. That was not built, since the bound is about 0.8 µs of 10 to 12, and:
- Behind relays two fetches in three go to a follower, as [a door](doors.md). Each would take another hop, and no fetch could be hedged.
- A new primary would first index its share of up to a million postings. At the 0.4 µs each that the bound implies, that is up to 0.4 s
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
