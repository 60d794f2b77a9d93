# The way to 600 engines

The results are in [docs/performance.md](../docs/performance.md#many-machines). These are the bottlenecks, in the order in which they showed.
All runs on machines are single, of 10 s.

## Before there were machines
None could be had at first, so the whole shape ran on one, with every clock slowed sixteen times (`bench/scale/slow_clock.cc`). That found
[the mesh](doors.md), the writes that doors' claims cost, and one bug: a link that reached a new primary just before its epoch was dropped, and by then the
sender's wait had doubled to 320 ms. Appends that span shards then waited up to 489 ms for a paused primary, and with the fix 173. It also cost a run: the library's first version could recurse through a static's guard, and killed one node in thousands.

It missed everything below, since its network has no delay and no limit. I had expected it to predict the machines. It overstated CPU twice over, and
understated latency by more than ten times.

## On machines
| size, offered | what was seen | cause | change | after it |
| --- | --- | --- | --- | --- |
| 180 engines, 600k | p99 of 1 s; 93,000 requests held in engines | A request took 30 to 45 ms in the network, so 256 at once were too few. The throttle took the network's queues for storage's, and 70 engines sat at its floor. | The floor grows with the shortest round trip. | append p99 145 ms |
| 180 engines, 600k | a bare datagram's p99 was 42 ms | packets | storage and sequencers at 2 ms | append p99 100 ms, 49 µs |
| 600 engines, 60 storage nodes, 30 relays, 2M | 1.24M, and 1.4 million errors; an engine took 1,900 turns a second | Late answers set off timers, each timer a turn, and each turn a packet. | Behind a relay, timers wait for its frames. At the same time all paces went to 5 ms, and functions were capped. | 1.72M; 360 turns a second |
| the same | 236,000 errors, on few shards | Storage loops were 80 to 97% busy. One machine fell behind, its group's other two couldn't carry it, and its shards failed over in circles. | 102 storage nodes and 42 relays. The circling is **not fixed**. | see the next row |
| 102 storage nodes | 0.3M | The busiest depot's shard. A link was sent again after 20 ms, less than a round trip, and each copy is another link. Each fetch walks the tag's open links, so the loop stalled for seconds. One machine's network had also lost some peers, and I can't say which came first. | That machine was left out (99 storage nodes). | 1.75M, no errors |
| 99 storage nodes | that shard took 8,600 links a second, for about 4,700 records | the same copies | The first repeat waits 200 ms. The walk is **not fixed**. | 1.81M; 5,800 links a second |

There it ended. A bare datagram from a relay then took 31 ms at the median, and no role's nodes averaged over 0.6 of a core. Every machine of a storage node or relay was busy
for about 1.9 cores, of which the node had a third or less. With 154 machines and with 205 the cluster sent about the same, 8.6 and 9.0 GB/s, so the limit may be shared between them. We can't see that from inside.

The first run of the leader's scenario was cut off by my own time limit, during the final scan, and gave no report. The second had a longer limit.

## A regression, found afterwards
A last slowed run, of a lost relay, showed second fetches for 29% of the reads, where there had been 1%, and a read p50 of 6 ms and not 4. Making timers wait for the
relay's frames had done it. Fence rounds were spaced by 250 µs, and an engine's two turns are 200 µs apart, so the second turn's fence now left a whole period after its fetches.
Toward a relay, rounds are no longer spaced (0c2ed94), and second fetches are back at 0.8% at full size. The machines' figures predate that fix. Their turns took long enough to
hide it mostly: they had 1 to 2% of second fetches at 1.2M steps/s, 5% at 1.4M and 11% at the peak, and how much of that it caused isn't known.

## Wrong guesses
- **That fewer writes would bring the limits within reach.** They brought the load within reach. Two round trips of this network under load exceed the read limit by themselves.
- **That CPU would be the target in doubt.** It is the one that was met.
- **That more storage nodes are free.** Each takes every cut and every attempt's hint, and answers each of its relays in every turn. Storage's share rose from 25 µs to 33.
- **That doors were holding their claims.** They do so only while a relay's frames come at most 3 ms apart, and the full size ran with relays at 5 ms. So in every
  such run the claims could take writes of their own. That was noticed in reading the code afterwards, and its cost is not measured.

## What to try next
First, let doors hold claims at any pace that can be set, and measure again. Then:

1. Keep a summary of each tag's open links, so that a fetch doesn't walk them, and answer a repeated link with the first one's claim.
2. Send fewer bytes. A step moves about 5,000 across the network, since replays and every read's record pass through a relay. Hints would spare two fetches in five, but cost more than that at this size.
3. Let an overloaded group refuse work, where it now fails over.
4. Run on a network that isn't tunnelled. Nothing here says what the latency would be there, except that it is above the slowed runs'.

## Missed targets
2M steps/s, and 4M; the latency limits at every size; the growth of CPU (62%, or 31% with slowed clocks); and the limits on the longest wait during a failure, which the network's own stalls exceed.
[The other targets](final-figures.md) are for one machine.
