# Pages after a failover, and behind gateways

[Tag pages](tag-pages.md) lie on a primary's disk. In the prototype a few failovers took away nearly their whole gain, and in a large cluster most fetches never reach the primary.

## Two designs, measured
| | A: the successor mirrors the primary's files | B: the successor fills its own pages |
| --- | --- | --- |
| **deep rate** | **72,947; 72,540; 50,819** | 30,566; 26,314; 29,449 |
| closed loop | 72,947; 72,540; 62,741 | 37,738; 44,566; 29,450 |
| its read p99, ms | 15; 48; 145 | 419; 319; 671 |
| disk reads for a step, at the deep rate | 1.2 | 2.3 to 2.7 |
| kB written for a step, in the closed loop | 4.5 to 4.8 | 4.4 to 5.4 |
| reads for a resume of 20, after a failover | 8.2; 3.1; 4.9 | 13.7; 4.8; 5.7 |
| a herd, in resumes a second | 30,291; 48,132; 49,395 | 16,040; 29,876; 36,765 |
| between the replicas, for a step | 1.2 to 1.5 kB (counted in other runs) | nothing |

Both are measured by turns at 7288cfcd, on six cores of a quiet 32-core machine, with `bench/deep/run.py --live 60000 --seconds 6` and an ageing with reads. That log is only 20 to 25 times the caches, and the first two of A's rates are the search's upper end.
**A is 2.5 times as fast, so B is gone.** 7288cfcd is a commit that has it, as `storage.successor=fills`. B must read a head for each record, which doubles the disk's reads, and its loops do a primary's work twice.
Filling only every third record would save no read, since the other two have left memory by then (reasoned). B's one gain is that it sends nothing. A makes about three times the traffic between replicas, which no run on many machines has tried.

## How the mirror works
One follower, the *successor*, keeps a copy of the primary's files of pages and of its table. It works in rounds:

1. The primary writes out what it has appended, and sends its files' sizes, the slots that have changed, and how far it had settled.
2. The successor pulls the bytes that it lacks. The steady state and a whole copy are one piece of code. The primary reads them from its disk, unless it [still has them in memory](less-than-a-head.md#the-mirror).
3. Once it has the bytes and has settled as far, it takes the slots. It then repeats what it has settled since, which marks or revokes some of them again.

The order of succession is the same under every primary, so a failover and the way back stay within two replicas. If the successor is silent for 15 s, the next gets the pages too. While a shard moves, so does a replica that will stay.

| option | verdict |
| --- | --- |
| The primary pushes stripes from its memory, and gaps are pulled. | It saves one bulk read for 600 steps, and needs two paths. |
| The primary sends pages, and the successor gives them addresses of its own. | A head names its chunks by address, so the successor would have to read its old head first. |
| Every follower mirrors. | The sequencers needn't know who is warm, but it writes half as much again. |
| The successor remembers, by a hash, when each tag was last touched. | A queue of the events since the last round is exact and smaller. |

### How it meets the rest
| | rule |
| --- | --- |
| erasures | Both ends sweep the blocks for the erasures that they know of. At first they [waited for the purge](bugs/erasures/steady-erasures-keep-pages-from-the-successor.md). The successor purges its copies as it does its own files. |
| trims, holds | The successor takes slots only once it has applied the same entry of the metalog. A release that it has settled since revokes the slot again. |
| restores | The messages carry the stamp, as replication does. |
| upgrades | Nothing is sent before cluster version 3. |
| quotas, late attempts | They don't meet it. Pages have no request IDs, and count for no tenant. |
| a primary that has fewer pages | A follower with over twice as many current pages keeps its own. Otherwise a cold replica that led for a second would wipe a warm one. |
| two files with one number | After a failover, old and new primary may each have made one. An address has its piece's checksum, so a slot that names the other only fails its read. |

## Who becomes primary
Storage loops tell the leader how many current pages each replica has. One with under half of another's is *cold*. A failover prefers a warm replica, and waits 40 ms for one that lacks the last cut. Balancing never moves a shard to a cold replica, and a cold primary hands over to a warm one.

The comparison above showed 6 to 14 reads for a resume after a restart of all nodes. Counts on a smaller log found three causes:

| cause | cure |
| --- | --- |
| The first node that had loaded its log got every shard, also those for which it had no pages. | A replica that has no quorum beside it waits, and a restarted primary with pages gets a second to load. |
| The cleaner deleted a file at once, though the table on the disk still named it. A quarter of the resumes lost their page. | A cleaned file stays until the table's next commit, on the successor too. |
| For a moment the engines still suspect some nodes, and ask any other replica, which may be cold. The cleaner also starts on the files that the restart has closed. | [Engines now try the successor first, and the cleaner is paced.](following-the-deep-rate.md#what-was-changed) |

My first cure had the leader remember dead loops' counts. But a leader that misses replicas passes the lead on, and the next knows nothing.

## What the simulator notices
Three quarters of the random runs have pages. With only tiny sizes, pages answered 5 fetches a seed, since the log keeps its last two segments in memory. So in most of those runs any fetch now makes a page. Of twelve planted bugs, 1,500 seeds found nine, all before seed 500, and a story found the tenth, which takes bytes from before an erasure.
A boot that keeps unpurged files has since got a story. So has a successor that takes slots before it has settled as far. At a5998b44, 45,000 fresh seeds passed, and 2,000 beyond f.

## Followers' fetches
A gateway that lacks an answer in memory passes the fetch to the primary, and the answer back, in the frames that carry appends. The engine marks the fetches that may be passed on: a first try, and one that waits in the primary's line.
Any other is answered from the follower's own disk, so a dead or damaged primary costs one retry. A table of passed fetches in the follower would have needed no new field, but under load it forgets the very fetches that are repeated.
With garbled messages, about one seed in a thousand failed the comparison of a page with the log. Both seeds that I traced pass without garbled entries, which leave replicas with different logs. So that mode now compares nothing in runs with pages.

## The rules in detail, as of 0.6.0

One follower, the *successor*, copies the primary's files and the table's changes several times a second. It takes a change only once it has settled as far as the primary had, and then applies what it has settled since. It refuses bytes that were read before an erasure that it knows of.
If the successor is silent for 15 s, another follower gets a copy, and so does a new replica during a move. The sequencers prefer a replica with pages as the primary, and engines ask the successor if the primary is slow. A [gateway](../docs/protocol/relays.md#gateways) passes its cold fetches to the primary.

A restored cluster begins without pages.
