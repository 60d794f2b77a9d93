# One table of peers' health, and credits

## The problem, and how it was known
A review of 0.2.0 counted five places that judged a peer, four estimators of timeouts and four accounts for repeats. Under overload they disagreed: one late
fetch marked a replica slow, with all replicas slow every fetch left its door, and that tripled the writes. The throttle had one limit for a whole engine, and a floor
that let through more than the engine's functions could ask.

## Health
A peer is suspected only when another has overtaken it, so a stall on the common way suspects nobody. Each request carries its time, which its answer echoes. So every answer
counts, also one for a request that has ended, and no repeat is mistaken for its original. Relays are judged by fences alone, which removed the challenges and their
five durations. An overdue entry now just asks for a fence.

What failed:

- **A probation that doubled with each relapse, from 100 ms.** It passed every story. On virtual machines, whose round trips have a p99 of five times their median,
  each engine soon suspected most of its doors. A relay then wrote to all 48 storage nodes and not 16, which lengthened the round trips and made more suspects:
  0.62M steps/s, against 0.86M with suspicion turned off (one run each, at similar gaps and 18 against 24 racks). A peer is now avoided for twice as long as it was late.
  A stuttering one is found anew each time, within a few round trips, which costs less than it seemed. `RelayRacks.JitterMovesNoRequestOffItsGateway` is the story.
- **Starting the estimator from its first sample,** as TCP does. The first fence waits for an election, so idle engines had a timeout of 50 ms for good.
- **Counting every answer in the estimator.** A relay that came back delivered 40 old answers at once, and the timeout rose to its limit. Only the slowest answer of a turn counts now.
- **Choosing the spare relay by suspicion.** After an election relays recover a few milliseconds apart, each overtakes another, and 96 of 160 engines dialed a third relay.
  A spare is now kept until it is silent or has no leader.

A fetch that waits for a disk is now answered at once with "queued". Without that, a busy disk and a dead node look alike.

## Credits
The plan was for each storage loop to grant work by its own queueing delay. I put the measurement in the engine, by reasoning and without building both:

- The queues that mattered in the overload runs were at relays, at followers and in tunnels. A primary sees none of them. The time until an append is ordered shows all.
- A primary that went by its unordered entries would take a paused follower or a lost leader for overload, and starve its other shards' reads.
- It needs no message. A primary's `overloaded` still counts as a slow answer.

The cost is that a shard can't lower the total quickly when hundreds of engines each hold the least credit, so its own limits stay.

Credits are for each shard, so a paused one holds only its own work. That made the quota for appends, and its 50 ms periods, needless. Waiting requests keep their slots, so
deadlines and clients that leave need no second path.

- **A tolerance of 10 ms for appends was too tight.** With 20,000 functions in a closed loop on one machine the median append takes that long. The slowest shard's credit
  collapsed, the functions piled up behind it, and append p99 was 43 to 56 ms against 22 to 25. Appends pass three queues, and now tolerate three times as much.
- **A credit that could grow past 4 MiB** ran a flood into the primary's own limit. It no longer can.

### That reasoning was wrong on a noisy network
Where a bare datagram's p99 was 45 ms, every shard's credit fell to its floor of four requests, and the busiest shards' reads waited for seconds in their engines
([the runs](way-of-a-step.md#at-2m-steps-a-second)). An engine can't tell a queue that its load causes from one that it doesn't, and with 600 engines its own part is too small to probe.

| option | verdict |
| --- | --- |
| a floor of 64 requests | Measured: it cured that, and failed three stories of overload. |
| a hot tag's fetch costs a sixteenth | Measured: it cured hot tags alone. Removed, and then [put back](way-of-a-step.md#the-final-series-and-what-the-skeleton-says-is-left) beside the marks. |
| take a fence's round trip as the way's length | Not built. On one flooded machine fences are slow too, so the more queue, the more would be tolerated. |
| compare shards | Not built. It misses a flood of all shards, and starves one behind a noisy host. |
| **loops mark the requests that pass while they have a queue** | Chosen. It is one byte in the route, and no message. |

A loop's queue is the length of its last two turns, with the time by which they were late. Lateness was missing at first, and the story of a storage node that
gets a turn every 30 ms found that. A primary also marks from an eighth of its limit on unordered entries, which covers slow followers and disks.
At full size, with the storage loops 90% busy, the hottest tag's reads still waited for seconds: the relay copied the replica's mark to the fetches that it had merged. Those cost the
replica nothing, and now get no mark. A few engines' reads still waited for 5 s, behind relays that their hosts starved now and then. A credit shrank when most
answers of a round were marked, so one that is marked half of the time ended at its floor. Now four fifths must be. Asking for all, as CoDel goes by the least delay, let an overloaded loop's queue grow until it lost its primaries, in one simulated run of eight. A link that lacks bandwidth queues where no loop sees it, so delay still counts, from 100 ms. The estimate of the way's length lost its period and its slow growth:
a request that is sent at the least credit measures it anew.

## Slow links
Behind a link of 1.5 Mbit/s, an engine sent an append of 1 MiB six times, and asked every replica for a page of that size. Timeouts follow round trips, and those say
nothing of a link's rate. The sender could ask its kernel what has been acknowledged, but that stops at the first proxy or tunnel. So the receiver says that it is in the middle of a
message, and only once that has taken 10 ms, which costs a fast network nothing. Either now takes 6.0 s, with 1.2 MB on the link (measured once, with `tc tbf`).
A slow link between a relay and a replica is not covered: the engine sees only its own connection.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Peers' health
Each loop keeps one table: for each peer that it asks, the oldest question without an answer, and for each role, the usual round trip.

**Suspicion is relative.** A peer is suspected when another of its role has answered a question that was put several usual round trips after its own
oldest one. So when all peers are slow, or the network is, none is suspected. One late answer doesn't count if the same peer has answered later questions:
it has waited for links, a fence or a cut. A suspect is trusted again soon after it has caught up. Until then it
gets only an occasional question. A broken connection or a refusal makes a suspect too.

| a request that has timed out | is sent again |
| --- | --- |
| whose relay or primary has changed | at once |
| that may be in or behind a large message on a slow link | not while that message's bytes move, which its receiver reports |
| whose replica or gateway is suspected, while another isn't | at once |
| any other | from one budget, which earns a tenth of a repeat with each new request, or after 2 s |

### Credits
An engine has a credit with each shard for fetches, and another for appends, which count until they are ordered. A request costs its bytes,
and a fixed amount for each record and link. A hot tag's fetch costs less where a relay merges it. A relay or a replica marks a request when its own loop has a queue, and a primary
also when its log is falling behind. The credit shrinks after each round trip in which nearly all answers were marked, and grows back otherwise. Delay alone shrinks it only when it is gross,
since sending less doesn't speed up a slow network. The number of requests under way at most doubles in a round trip, so a burst after a quiet time waits in the engine too.

- What has no credit waits in the engine, where clients take turns, until its deadline. `engine_backlog` counts those requests. When the
  engine's memory for requests is full, new ones are refused as `overloaded`.
- Other shards' work passes it, so a shard that is down or flooded holds up only its own. Appends with further tags wait for other shards
  too, so they have a separate credit with their home. They can hold up each other, but not appends with one tag.
- Work under way needs no new credit. A fetch that waits for a disk gives its credit back, so reads from memory pass it.
