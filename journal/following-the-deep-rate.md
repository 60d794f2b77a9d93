# Following the deep rate

With [tag pages](tag-pages.md) the deep job was 4.7 times as fast as on 0.5.0, but only our log had been aged with reads, and it made no passes. This entry ages both alike, says where the time goes, and follows it. [The release's figures](#the-releases-figures) come last.

## Where the time goes
All figures in the tables are measured by `bench/deep/run.py --where closed rate`, on six cores of a 32-core virtual machine with one disk. That is the deep job's own shape, and it wasn't run on many machines.
*Before* is three runs with `--live 120000 --turns 1.5`, aged with reads. *After* is two runs of the comparison below, which is harder: its ageing only appends, and passes run. So the columns don't show a gain, only each state.

| for one step | closed loop, before | after | at the deep rate, before | after |
| --- | --- | --- | --- | --- |
| steps a second | 45,000 to 57,000 | 41,000; 53,000 | 31,000 to 41,000 | 37,000; 43,000 |
| storage computes, in µs | 31 to 40 | 52; 40 | 42 to 51 | 60; 49 |
| its kernel, mostly for the disk | 21 to 27 | 26; 21 | 35 to 40 | 28; 27 |
| engines, sequencers and the load | 21 to 30 | 35; 26 | 36 to 52 | 41; 34 |
| idle cores | 29 to 35 | 30; 23 | 41 to 54 | 42; 34 |
| a storage loop waits for a core | | 10; 7 | | 9; 7 |
| the busiest loop | 96% | 93% | 87 to 97% | 97; 95% |
| reads of pages + log + index | 1.1 + 0.2 + 0.2 | 1.1 + 0.2 + 0.1 | 1.3 + 0.3 + 0.2 | 1.2 + 0.3 + 0.2 |
| a disk read's mean time, in ms | 2.1 to 2.8 | 3.1; 2.5 | 0.9 to 1.5 | 1.6; 1.5 |
| an append's median; p99, in ms | 28 to 37; 56 to 63 | 31 to 38; 62 to 66 | 22 to 29; 49 to 70 | 27 to 29; 52 |
| a cold resume's, in the worst slice | | | 6 to 10; 35 to 47 | 10 to 12; 45 to 69 |

**The limit.** A step needs 0.94 reads, and a tenth of resumes adds 0.15. At 125,000 reads a second that allows 133,000 steps, or 115,000 with the resumes. We are 2.5 to 3.2 times away.

**Who waits, and who is last.** A call mostly waits for turns of a saturated loop, since an append takes 30 ms where its writes take 2. The last resumes are most likely those without a whole page, which take twenty reads and a second place in the line. No trace has shown that.

## What stands in the way
Three things are nearly full at once, so easing one gains little.

- **The disk, by its bytes.** It does 125,000 reads a second of 5 kB, but 102,000 to 107,000 of 7 kB, and writes at most 1.4 GB/s. Fitted to those, a read costs it 5 µs and a megabyte 0.6 ms. The better closed loop has 76,000 reads and 1.0 GB a second, which is 98% (estimated).
  A step reads 13 kB there. A head of 1.3 kB takes 5.5, since reads are of whole blocks, and the mirror reads 1.8 again. Reads of 512 bytes, and a mirror that sends from memory, would save about a fifth of the disk's time (computed). The first [gained nothing](#reads-by-sectors-gained-nothing).
- **The loops,** whose profile is now flat. The kernel takes a quarter to start reads, copies take 7%, and the table's cache misses 4%.
- **The six cores,** of which only a fifth is idle.

Pages still write 3.5 kB a step in two copies, which makes 7 times the payload on a replica where the aim is 5. Heads of half the size would give about 6, and 4.5 reads for a resume ([simulated](tag-pages.md#the-roofline)).

## What was changed
These are the servers' own counts and perf's shares, on four busy cores with 40,000 to 50,000 shipments. Each is measured once or twice.

| problem, and how it showed | change | gain |
| --- | --- | --- |
| A loop that is 3 ms late is shunned, so at the peak 3% of the fetches went to the replica without pages. | Engines try the successor, and a shard that reads its disk keeps to those two. | Together with the next, the log's reads at a fixed rate fell from 0.15 to 0.45 a step to 0.04. |
| The cleaner ran in bursts ahead of all chores. A tenth of the births came too late, and their tags got only part of a page. | It has its own places, and one cleaning for four writes. | |
| A restart closed the open files, which began such a burst: 9 to 13 cleanings for each resume. | Open files count too, and unearned cleaning waits for a quiet disk. | 7 to 13 reads for a resume became 3.7. |
| In two restarts of eight, the first node to report got every shard, before the others had said how warm they were. | The leader waits until a quorum has reported, which it needs anyway. | None in twelve. |
| Each completion of the disk interrupted the loop. | `IORING_SETUP_COOP_TASKRUN` | Interrupts fell from 11 to 14% of a loop to under 6. |
| A cold step made nine allocations. | Pages, their buffers and places in the line are recycled. | The allocator fell from 13% to 4. With mimalloc alone it was 5. |
| A page that appends had left behind was dropped. | It stays. A fetch fills it unless it lacks over twice what it has, and an idle disk fills all. | After an ageing without reads, a resume takes 3.3 to 3.7 reads in place of 4.2. |
| The line for the disk held a third of a second's work, and those that it refused got in by luck. | Its short lane is four times as long. | Under 30,000 functions the reads' p99 is 4 times their median, where it was 10 to 18. |

Keeping stale pages has a price. In the first seconds after a bulk load the closed loop did only 18,000 to 26,000 steps a second, while it filled them.

### What didn't help
- **A thread that starts the reads** takes a quarter off the loop. By turns within one run it gave 42 and 46 thousand steps a second against 36 and 45, and in another 49 and 49 against 41 and 51. The disk was full too. The commit "Start a busy loop's reads on another thread" has it.
- **Reading into one huge page** left the kernel's pinning at 2.2%. I had blamed the heads' buffers, and it is more likely the mirror's.
- **I expected stale slots to explain the slow restart.** They didn't.

## The comparison
[Its table](#a-regression-that-was-none) is below. It is from before the leader's wait, and with the thread that starts reads. In the first two runs, our closed loop came after 19 s of such load that 0.5.0's didn't get.

| | times 0.5.0's, in the two quiet pairs | aim |
| --- | --- | --- |
| deep rate | 3.1; 3.3 | 3, and then 5 |
| closed loop | 1.1; 1.7 | 3: missed |
| wakes | 6.9; 6.6 | 8: missed |
| herd | 8.4; 8.9 | 5 |
| the ageing itself | 0.35; 0.41 | |

This log has half the usual shipments, so that six runs fit in a quarter of an hour. That suits 0.5.0, whose closed loop does 22,000 to 28,000 at full size and 32,000 to 38,000 here.
The resumes came after the wakes, which mend pages. An ageing with reads would take 0.5.0 ten minutes at full size, so no run has compared the two after one.

**Appends that nothing reads pay for pages and gain nothing.** Each loads and rewrites a head. Skipping that while the loop is busy was rejected by reasoning: the deep job's loops are always busy, and each skipped record costs a read later.

## A kill and a wave
At 70% of the deep rate a node is killed, and restarted 0.8 s later. The second time the load doubles meanwhile. In both quiet runs no step failed or took 250 ms, and resumes kept a p99 of 8 to 12 ms, at 1.3 reads a step. One run counted a further change of primary. Where that was repeated, the logs showed no failover of a living node, and it ended once the script waited for the balancing after the previous restart.
On four busy cores, waves of four and eight times the rate for 1.6 s took 6.5 and 8.8 s to drain, still at 1.2 reads a step, with no failover and no error. An open loop sheds nothing, so that backlog has to be worked off.

## Other shapes
Each ran once on four busy cores, so only the counts mean anything. No answer was wrong.

| | reads for a step | for a resume |
| --- | --- | --- |
| `--mix wide`, aged with reads, 70,000 shipments, a new seed | 1.1, 1.2 and 1.4 with 2%, 10% and 30% of resumes, and 0.8 in wakes | 2.5, and 2.6 after a restart or a failover |
| `--tls --mix heavy`, 30,000 shipments | 1.0 | 2.8, and 5.3 after a restart |
| 200 shards behind six relays, 40,000 shipments | 1.2 | 3.2. Just after a fault it was 13 to 22, with only 200 pages for a shard, and before the leader's wait. |
| 3,000 workflows in TypeScript and in Python, woken seven times | | 1.3 to 3.4 for a wake |

Those workflows moved in step, so their records shared blocks, and 0.5.0 took only 0.5 to 1.8 reads for a wake. Pages gain nothing on such a log. The deep rates through the SDKs and on 32 cores have no timed figures with pages.

## How it meets the rest
None of this changes what a page says or a file's format. Healing is an ordinary fill, so trims, holds and erasures meet it as they do any other. It charges no quota, and takes its time from the background's share. Late attempts, restores and upgrades don't meet it.

## Tests
A story had failed with 4.67 reads for 23 records. Those are three chunks and a head, and one of its 30 fetches went to the replica without pages. It has its 23 records again.
`TheyMoveWithTheShard` failed for one seed in eight, since it counted a new successor's copying, which it now stops. New tests cover a successor that takes slots too early, and a read that a sweep overtakes.

## Still slower than 0.5.0
Two loads pay for pages and get nothing back: appends that nothing reads (0.4 times), and millions of held tags of two to four records ([0.56 times](where-the-time-goes.md)). A page of one or two records saves no read, but each step still loads it, writes it and mirrors it.

Skipping births while a loop is busy was rejected by reasoning, and not measured. The second load reads its tags cold, so its fetches would make the same pages. And after the first, a log would have no pages at all.

**The best plan is to begin a page only at a tag's fourth record,** whether by a birth or by a fetch, and then to make it whole with three reads. The young tags would run as they do with `storage.live=0`, at 0.9 times.
In the deep job a shipment would pay those three reads and about three more for its early steps, or 0.3 a step, and write a tenth less (computed). That is a fifth more reads where the deep rate only just meets its aim, so [it wasn't built](#why-young-tags-still-get-pages). It doesn't help appends to tags that have a page. For those, a page could stay behind once it has gained several records unread, and be healed later.

## A regression that was none
9476ba63 ran by turns with 0.5.0. Its closed loop did 22,000 to 33,000 steps/s, where an earlier build had done 41,000 and 53,000 after 19 s more of load. The search for a deep rate only descended from there, so it stopped at 1.6 to 2.4 times 0.5.0's.
The suspects were that warm-up, and the background's floor, which had gone from a quarter of a loop to a tenth. So 662ee3d5, which has the old floor, and d5bd751e each ran closed loops of 4.5 s, one after another, from the end of the ageing (measured once each).

| closed loop | 1st | 2nd | 3rd | 4th | 5th | 6th | 7th | 8th |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thousand steps/s, with the old floor | 16 | 36 | 50 | 57 | 60 | 47 | 57 | 54 |
| with the new one | 19 | 37 | 51 | 59 | 59 | 51 | 61 | 58 |
| its reads of the log and the index, for a step | 2.9 | 1.7 | 0.7 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 |
| its pages filled, for a step | 0.16 | 0.06 | 0.02 | 0.01 | 0.01 | 0.01 | 0.01 | 0.01 |
| the new one, after an ageing with reads | 54 | 54 | 42 | 52 | | | | |

**The builds don't differ.** The ageing appends 135,000 records a second, which is more heads than the disk can load. So it leaves pages behind, and the first 8 s measured their filling. A pass ran in the sixth loop. The deep rates that followed were 43,776 and 42,533.
The search now climbs too, and the closed loop runs both before it and after it. The first stays in the tables, since a user who has just loaded a log meets it.

Each node's own counters showed more, in a later run. At the end of the ageing two pages in five were behind, and the successors had next to none: they had pulled 0.8 GB each of the 2.2 that a primary had written. Both had caught up within 14 s.
A pull that takes over 50 ms is followed by as long a pause, and a saturated loop's probably all do. So a failover during such a load is cold. Pulling harder would slow the load further, since the disk is full, so that stays.

The earlier build's runs were these:

| | 0.5.0 | the earlier build |
| --- | --- | --- |
| **the deep rate, in steps/s** | 12,024; 13,193; 17,590 | **36,918; 42,906;** 3,421 |
| its disk reads for a step | 4.0 to 4.7 | 1.6 to 1.8 |
| its disk reads a second; its busiest loop | 57,000 to 69,000; 69 to 76% | 64,000 to 69,000; 95 to 97%, in the first two |
| closed loop, in thousands of steps/s | 36; 32; 38 | 41; 53; 21 |
| wakes | 9.6; 10.6; 11.2 | 66; 70; 17 |
| appends alone, in the ageing | 320; 286; 286 | 111; 118; 79 |
| disk reads for a cold resume of 20 records | 23 to 25 | 3.5; 3.3; 4.8 |
| the same just after a failover | 21 to 23 | 3.2; 3.2; 5.4 |
| and just after a restart of all storage nodes | 26 to 29 | 7.1; 3.3; 5.2 |
| 20,000 resumes at once, in thousands a second | 3.0 to 3.7 | 31; 33; 13 |
| room on the disks, in GB | 10.5 | 12.7 to 15.1 |

## Reads by sectors gained nothing
The fit above promised an eighth of the disk's time for reads of 512 bytes. With that room, the thread that starts reads might have paid too. So one cluster switched between the four variants every 2.3 s, in a shuffled order, under a closed loop with a tenth of cold resumes. These are the medians of eight turns (measured).

| | thousand steps/s | kB read from pages for a step | a loop's µs for a step | a disk read, in ms |
| --- | --- | --- | --- | --- |
| **whole blocks** | **54** (43 to 57) | 8.8 | 49 | 2.5 |
| sectors | 48 (40 to 63) | 4.4 | 52 | 2.9 |
| whole blocks, started by a thread | 54 (46 to 60) | 8.3 | 44 | 2.7 |
| sectors, started by a thread | 53 (42 to 63) | 4.2 | 44 | 2.8 |

Half the bytes made no read quicker, and a tenth off the loop made no step quicker. So this disk is bound by the number of its reads, and the fit by bytes was wrong for reads under a block, which is its physical sector. Neither is kept.
The commit "Read a tag page by sectors where the disk allows it" has the code and its tests, for a disk that is short of bandwidth.

## Why young tags still get pages
The plan to begin a page at the fourth record wasn't built. All of this is reasoned, apart from the profile.

- **It costs the deep job reads, and reads are its limit.** It adds a fifth (computed above), and the first search that climbed found a deep rate of only 3.1 times 0.5.0's.
- **It only puts the cost off.** Shipments have 20 records, so the load of young tags is the first minute of any held load. From the fourth record on, each step would pay as it does now.
- **It needs a count for each young tag,** which a restart loses. Those tags' first resumes would then be cold.
- **No single part of the cost is large.** With 700,000 held shipments on six busy cores, copies took 9% of storage's CPU, the table's cache misses 6%, and the allocator 5% (measured once).

Leaving a page behind after a few unread appends would speed a bulk load up. But a resume after it would read each record from the log, which is what pages are for.

## The release's figures
d7bd45cf ran by turns with 0.5.0, with the seeds 231 to 233 and the search that climbs. [Performance](../docs/performance.md#a-deep-log) has every run. No answer was wrong.
In the order of the runs, the machine waited 0.6, 91, 60, 26, 0.4 and 0.7 CPU-seconds for its host, so only the third pair was quiet on both sides.

| times 0.5.0's | by the medians | each pair | aim |
| --- | --- | --- | --- |
| **deep rate** | **4.3** | 1.9; 5.7; 4.3 | 3: met by the medians, and missed in one pair. Then 5: missed. |
| with 2% of resumes | 2.3 | 0.5; 3.8; 2.6 | |
| with 30% | 5.8 | 4.1; 5.8; 4.4 | |
| closed loop, just after the ageing | 0.9 | 0.9; 1.6; 1.0 | 3: missed |
| closed loop, later | 2.0 | 0.9; 3.8; 2.1 | 3: missed |
| wakes | 6.7 | 3.3; 23; 6.5 | 8: missed |
| herd | 8.2 | 3.5; 25; 12 | 5: met by the medians |
| the ageing | 0.4 | 0.5; 0.4; 0.4 | |

**The ratio is less sure than our own rate.** 0.5.0's deep rate was 17,608 and 11,304 in its two quiet runs, and about 13,800 in the three before. Our median is 2.8 times its best run, and 3.5 times those three.
A trial of 8 s may also meet a pass or miss it. Passes wrote 0.2 to 0.9 kB a step in our trials that counted, and 0 to 2.8 in 0.5.0's. And a search that climbs ends later than one that descends, when more pages have been filled.

### Where the time goes now
These are of the third pair (measured). The deep rate is an open loop, which spends spare time on smaller batches.

| for one step | closed loop, later | 0.5.0's | at the deep rate | 0.5.0's |
| --- | --- | --- | --- | --- |
| steps a second | 67,311 | 32,665 | 48,918 | 11,304 |
| storage computes, in µs | 32 | 58 | 41 | 125 |
| its kernel | 13 | 34 | 19 | 107 |
| engines | 8 | 20 | 11 | 67 |
| sequencers | 5 | 18 | 12 | 65 |
| the load | 6 | 12 | 10 | 30 |
| idle cores | 23 | 40 | 33 | 148 |
| storage's loops run; wait for a core | 38; 1 | 80; 5 | 54; 3 | 191; 30 |
| the busiest loop | 96% | 88% | 95% | 69% |
| reads of pages + log + index | 1.14 + 0.01 + 0.10 | 0 + 1.40 + 0.82 | 1.19 + 0.08 + 0.10 | 0 + 3.88 + 0.87 |
| kB written to pages + held files | 3.4 + 0 | 0 + 0.8 | 3.5 + 0.3 | 0 + 2.8 |
| the disk's reads a second; its MB | 84,000; 1,102 | 73,000; 714 | 67,000; 873 | 52,000; 886 |
| a disk read's mean time, in ms | 2.1 | 0.4 | 1.1 | 0.4 |
| an append's median; p99, in ms | 23; 42 | 8; 15 | 16; 49 | 13; 19 |
| a cold resume's, in the worst slice | | | 5; 41 | 13; 34 |

### What still stands in the way
The disk does 125,000 bare reads a second, so the limits are still 133,000 steps, and 115,000 with resumes (computed). We are 2.0 and 2.4 times away.

1. **The disk's reads, beside its writes.** At 84,000 a second they already take 2.1 ms, five times as long as under 0.5.0. Fewer bytes read didn't help, so the next things to try are fewer bytes written, with smaller heads, and fewer reads. Of a step's 1.25 reads, 0.94 are needed, about 0.08 are the cleaner's, and 0.10 the index's.
2. **Three loops on six cores.** They allow 79,000 steps a second at 38 µs each (computed), while a quarter of the cores' time is idle. Easing them alone gained nothing, so the two must go together.
3. **Passes.** The closed loop lost about a seventh in the seconds in which one began. They are probably what fails the next higher rate, but no trace has shown that.
4. **A bulk load,** which leaves pages and their copies behind, and young tags, which pay for pages early.
