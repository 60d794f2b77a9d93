# Load is no failure

Four bugs made a busy, woken or choked node look dead, or a faulty one look sound. None gave a wrong answer. The times on real processes are from a busy machine, so trust the counts more.

## Failovers in a flood
The story `Floods.SoDoesOneThatSharesItsEngineWithAFloodOfLinks` passed, but it didn't count epochs. With a count, the flood's first burst cost shards their primaries on every seed. Those left some loops with two primaries, which is why the story also failed on a few seeds in a hundred.
The table gives the seeds with a failover (simulated). Each row includes the ones above it.

| change | a flood of links | a quiet tenant with its own engine | two floods |
| --- | --- | --- | --- |
| none | 40 of 40 | 25 of 40 | 37 of 40 |
| a follower that is behind with its input reports that entries may be waiting | 4 of 28 | 5 of 28 | 5 of 28 |
| a storage loop that is behind waits longer for the leader's heartbeat | 1 of 80 | 1 of 24 | not run |

The leader already allowed for followers that trail the metalog. But in the first burst nothing is committed, so nobody trails. A report had one way to say that entries wait for a disk, and it now says the same while they may wait for the loop. That needs no new format.

| other way | why not |
| --- | --- |
| A message with each loop's queue | It needs a format, a gate and forwarding by relays, for the same verdict. |
| An empty commit, to measure who trails | A commit itself waits for the flooded witnesses. |
| Let a primary that keeps reporting trail the metalog by 450 ms, not 150 | With it the three columns had 0, 0 and 3 of 56. But a primary that has gone deaf must be replaced within 200 ms, and the leader can't tell the two apart. It was in 07e7dcb8, and was taken out. |
| No blame while all shards stall together | Often a few still advance. |

**Cost:** A primary that is cut off from congested followers, and from nobody else, is replaced after 2.4 s in place of 0.15.
**What remains:** A flooded primary is now and then called "silent or slow", or said to have a slow disk. A loop that never queues cuts behind users' requests should end that. Only the story of links counts epochs.

On real processes there was a further cause, a third [priority inversion](stalls-in-a-flood.md). Job threads had niceness 5, and hold the address space's lock while they fault in huge pages. Loops waited for it in `malloc`, for 100 to 255 ms.
In a prototype's trial, the flood on one core had 27, 0 and 18 failovers, and none in three runs at the loops' priority. Tuning `malloc` left 12. So all threads now have one priority. That probably costs full hosts some latency: in the drill's restarts, a second's slowest append had a median of 66 and 57 ms, against 40 in one run with niceness 5.

## A woken replica waited for a dead peer
The frames that had waited out a pause raised the round trip to 2 s, so the next pull waited 4 s for a peer that had just died, and so did every append. Frames that come at once now raise it to 100 ms at most, and a pull turns to the next peer when its connection breaks.
The case went from 4.1 to 4.7 s to 0.4 or 0.5. A prototype that ignored such frames gave 0.3, but needed state to notice the pause.

## A large record with many tags
All of a record's links left at once, and the shards' entries queued behind them for seconds. Each failover and each timeout sent more copies. Now:

- An append has about 2 MiB of links under way.
- A follower that is receiving a slow message from its primary reports that entries may be waiting, as above.
- A large link is neither repeated nor taken for stalled while a slow message crosses to its shard, for up to 16 times the usual patience. The receiver's notice tells that, so it works through a proxy, as the kernel's counts would not.

| 1 MiB with 31 tags | before | now |
| --- | --- | --- |
| 100 Mbit/s | not stored in 40 s, with about 130 failovers | 2.2 s, with none |
| 20 Mbit/s | three tags were enough to fail | 15 and 18 s, with 12 and 10 failovers |

Of the failovers that remain, those that were looked at say "slower than its followers": the home's reports share its full link for over a second.

## A node that can't send large packets
It failed as a primary, passed its probation as a follower, and got its primaries back, while the status was healthy. Now a loop whose small probes to two nodes are stuck, or whose connections to them broke, sends them probes of 10 KiB. After three rounds without an answer from nodes that it still hears, it complains of itself.
The leader then treats it like a node that can't be reached, and the status names it. In the case, that took about 4 s, and the status was healthy in none of 25 looks, against all of them.

| way | verdict |
| --- | --- |
| Report a repeated probation | Nothing shows when the fault has ended, so two short partitions would fail `status --check` for a minute. |
| Complain of the peers that get no large probe | The faulty node would accuse the sound ones, and get all the primaries. |
| Begin only when connections break | Built first, and wrong. A packet that is dropped before it leaves the machine starts no timeout, so the connection just stands still. |
| Count a peer that was heard in the last three rounds | Two peers that died together then counted as not answering. |
| A large probe in every round | Simpler, but an idle cluster would send ten kilobytes a second between all fellow replicas. |

Peers that were paused in turn [got a sound node blamed](bugs/disks/paused-peers-get-a-node-blamed-for-its-mtu.md) at first.

## How these meet the rest
They change only when a message is sent and when a primary is replaced, so trims, holds, erasures, restores, quotas and late attempts see nothing new. Only the large probe is a new format, and it waits for cluster version 3. The simulator's random runs reach all but that probe's failure.

The scripts that traced the drill are in the history, at 10783160.

## The rules in detail, as of 0.6.0

A broken connection is noticed at once, and silence within a fraction of a second. These rules prevent needless failovers:

- A primary's silence is compared with the other storage loops', because a slow leader or network makes them all late.
- Silence is measured on a clock that stops while the sequencer is paused.
- A follower that is behind with its input, or is receiving a slow message from the primary, reports that entries may be waiting for it. The primary then gets 16 times as long to have them ordered, as it does while they wait for disks.
- A shard's timeouts double with each failover until it makes progress.

A node that answers may still be of no use. So a primary or a leader also loses its duty if its disk hangs, if those who need it can't reach it, or if it is much slower than its peers for about a second.
So does a primary at which requests wait although it does less than most storage loops do with ease.
So does one that can reach no replica of another shard, if a follower can, and one whose own probes show that it can't send large packets. A storage loop that leads no shard drives no primary back to a node that it has missed within a minute. A leader gives way to a sequencer that more engines reach.
With 12 storage nodes or more, it also gives way to one whose round trips have had under half of its jitter for three seconds, because every step waits for the leader's machine several times.
Failover, moves, `status` and the retention all go by one judgement of each replica, which `grade.h` defines.
