# Weak machines and full loops

## The problem
At full size a calm 70 s had 111 failovers, all for "slower than its followers". The rule called a loop weak if its requests waited while most loops did more with ease. It then took all of its primaries, and gave them back after two seconds.

In a closed loop, callers gather at the slowest loop however little slower it is, and every shard gets the same rate. So all loops do the same, and "the others do more" is decided by chance. The leader had no figure for what a loop *could* do.

## The rule
- Each loop tells its capacity: the cost of its requests, over the time that it didn't have to spare. Time without work isn't spare while requests wait, or while the loop waits for its core.
- A loop that has been full for a second loses one primary every half second, to a replica with 1.4 times its capacity. One that is full too must have 2.5 times.
- A full loop whose reports are late loses all its primaries only to a replica with 2.5 times its capacity, or once it trails the metalog by 2 s.
- If a loop is found weak again soon after its probation, the next lasts 64 s, and not 4.
- Under load, primaries come back for balance over about two seconds, and never to a full loop.
- The leader logs every change of a primary, with its reason.

## What was tried
Six storage nodes had 48 shards, 200 us for each request and 50 for each batch, and 200 functions. The figures are simulated, for two seeds: steps a second in the second ten seconds, and in brackets the changes of primaries in all twenty.

| machines | the old rule | this one | no rule for full loops |
| --- | --- | --- | --- |
| equal | 11,664; 11,665 (0; 0) | the same | not run |
| up to 1.4 times slower | 9,345; 9,628 (0; 0) | the same | the same |
| up to 1.9 times, drawn anew every 2 s | 7,696; 8,117 (0; 0) | 7,695; 7,992 (1; 5) | 7,696; 8,117 (0; 0) |
| one twice as slow | 8,878; 9,178 (43; 50) | 9,324; 9,445 (8; 8) | 9,359; 9,386 (18; 19) |
| one four times as slow | 8,435; 8,528 (8; 8) | the same | the same |
| one three times, at a steady 6,000: p99 in ms | 323; 8 (56; 58) | 7; 9 (18; 10) | 321; 35 (40; 25) |

The last column has the new probation and pace, and goes only by late reports. It does nearly as well here, since the simulator charges a request as it arrives, and so a full loop's reports are late.
A real loop's often aren't, and on separate machines no rule [lost 20 to 90%](where-the-time-goes.md#the-fourth-cluster) beside a weak one. So a rule stays.

| other way | why not |
| --- | --- |
| An heir must have 1.3 times the capacity *for each shard* after the move. | Built first. A full loop's requests are repeated, so it seems to do more than it does. It kept two or three primaries, and the cluster made 3,000 steps a second where the old rule made 8,400. |
| A full heir must have more capacity for each shard. | The same mistake, for the last primary, on 4 seeds of 12. |
| A message with the loop's busy time. | It needs a cluster version. And a busy loop that has a hot shard isn't weak. |
| The long probation at once. | A node that has just come back is weak for a moment, and its peers would carry its load for a minute. |
| Give primaries back by capacity alone. | With few primaries, most of a loop's work is a follower's, and a sound one looks weak too. |

## On real processes
Three storage nodes had a core each, and 24 shards, under a closed loop of held shipments for 25 s. These are single runs on a busy machine, so only the counts mean something.

| | changes of primaries with the old rule | with this one |
| --- | --- | --- |
| each node shares its core with one busy loop | 6 failovers, and as many back | 1, and 1 back |
| one shares it with three | 11 failovers in four waves | 8 at once, then 2 back and 1 away again |

So a weak machine doesn't lose its primaries strictly once. It gets one further try, and then one every minute. Nothing was run at full size.

## How it meets the rest
It changes only when a primary is replaced, so trims, holds, erasures, restores, quotas and late attempts see nothing new. A primary that is silent, stalled, unreachable or has a slow disk is replaced as before.
**Cost:** one that is full and deaf to cuts keeps its shards for up to 2 s, where it had 450 ms or more.

The message's layout is the same, and a full loop's figure too. A loop with room now gives a larger one. So during an upgrade, a leader of 0.6.0 calls a full loop weak more often, and a new leader sees no room at old loops.

## A node that returns
The pace of primaries' return was also meant for a zone whose return took the rate to a tenth. The three nodes above were offered 45,000 steps a second, which was about their peak, and one was killed for 6 s (single runs on a busy machine).

| thousands of steps a second | while it was down | afterwards |
| --- | --- | --- |
| it came back with its disk | 21 to 41 | 26 to 34 for the five seconds in which it caught up and got its primaries, and then 23 to 47 |
| with an empty disk, before this change | 23 to 41 | 19 to 43, for over 20 s |
| with an empty disk | 15 to 38 | 10 to 39, for over 20 s |

So this scene doesn't show the fall to a tenth, and can't show that it is gone. **The refill's cost is still there.** The two that stayed were full throughout, and gave 10 to 30 MB/s while the third idled.
It got no primary for 20 s, since all of its shards are copied in step, and so none is whole before the end. After about nine seconds its peers also began to mirror all their pages to each other, at up to 70 MB/s, which no share limits.
Finishing a few shards first would relieve the peers early, at the price of reading shared blocks again. That wasn't tried.
