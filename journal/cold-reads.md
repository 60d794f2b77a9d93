# A flood of cold reads

## The problem
After a power cut every shipment replays at once. The parts had each been measured alone, and were fast. Together,
40,000 replays of 20 records took 25 to 34 s after a kill of all nodes, against 1.5 s before it, with 4.3M hedges.
On a log of 4M records, mostly outside memory, they never ended: 39,992 of 40,000 timed out.

Three things fed each other. Every finished load made all waiting fetches look for all their blocks again. Engines
repeated each slow fetch on every replica, ten times a second. And a boot began with empty memory, so each live
record cost a disk read.

## What was tried
Measured with `bench/size/measure.py resume` and `metalog bench replay`, on a 32-core VM at a load of 50 to 140,
whose disk does about 55,000 random reads a second. Each row adds to those above. The second column has three
repeats, and the others one.

| change | resume | 2,000 at once, outside memory | 40,000 at once, outside memory |
| --- | --- | --- | --- |
| none | 25 to 34 s | | |
| the engine's throttle, built for overload | 22 to 30 s | | |
| a boot loads the newest 256 MiB; files open in batches | 1.3 to 1.7 s | 590 a second | never ends |
| few fetches load at once, the rest queue; no hedge past the budget unless the replica is silent | | 870 a second, 2.5 reads a record | |
| a follower with a busy disk refuses | | 2,400 a second, 1.04 reads a record | 12 s, and warm work stops for 9 s |
| the throttle ignores answers from disk (`ec22158`) | 1.0 to 1.6 s | | 17 s, and warm work goes on at 89% of its rate |

## Wrong guesses
- **The throttle would cure it.** It learns from answers, and the whole flood is sent before the first.
- **Stricter hedging would stop the repeats.** A replica hears of its loads in waves, and so looks silent for over
  100 ms at a time. The replica that is asked second had to be the one to say no.
- **Holding requests back is harmless.** With the throttle shut by cold reads, warm ones waited behind them.

## What was chosen
All of them. The last makes the flood itself slower, since its fetches are refused and repeated instead of waiting
in the engine. Work that is running matters more.

An answer that says "queued, don't ask again" would spare those repeats. It wasn't built, because relays and scans
take any answer as final.

## Reads in flight
Appends still slowed down, since their writes queued behind the reads. From `measure.py flood`, with 100 replays at
once, in two runs of each:

| reads that a loop has at the disk | replays a second | append p50 / p99 beside them, ms |
| --- | --- | --- |
| 128 | 4,600 to 4,700 | 28 to 29 / 60 to 74 |
| 32 | 2,700 to 2,800 | 10 to 12 / 18 to 24 |
| 32 while it is writing, otherwise 128 (chosen) | 3,200 to 3,600 | 6.8 to 8.1 / 12 to 15 |

## Refused cold fetches starved
In `bench --functions 4000 --seconds 30` on one loop for each node, the slowest read took 13 to 17 s. The guess was that a
refused fetch loses its place. That was right, but the refusals that mattered weren't those of congested followers. From a
trace of every decision in one run:

- **The primary's queue refused whatever had waited 1 s,** and the repeat went to the back. That befell 16,855 of 38,616
  queued fetches. So service was a lottery: one tag was queued 20 times, and expired 16 times.
- **A client gives an attempt 1, 2 and then 4 s,** and goes on to another engine, where the read is a new request.

| option | verdict |
| --- | --- |
| a "queued" answer | It changes the wire, and does nothing for a client that changes engines. Not built. |
| no expiry, with a queue for each shard | Shards are polled in order, so the first would get the cache's free room. Not built. |
| one line for each loop, in which a place belongs to the question and not to the request | chosen |

`ColdFlood.IsServedOldestFirstThoughClientsRetryElsewhere` has 1,500 reads. Before, one was passed by at least 1,149 later ones.
The test allows 256. But on the real job the line alone (`storage.live=0`) only took the slowest read from 17.3 to 7.9 s, in one
run each: 2,400 functions stood in it. The disk was the limit.

The line holds 8,192 places. A fetch that finds it full is refused and has no place, since a longer line would serve only
clients that have given up.

## Why ordinary steps went to the disk
40,000 shipments are live, so 256 MiB of log hold each one's last 20 records. Lengths have a long tail, and a long shipment takes
more steps, so the average replay wants 14.6 older records, each in a block of its own. That is 0.73 disk reads a step
(computed), or 730,000 a second at the target rate, on a disk that does 55,000. Yet all those records together are only 170 MB.

| option | disk reads a step | |
| --- | --- | --- |
| cache blocks, as before | 0.73 wanted | computed; 0.3 measured, as waiting functions ask for no more |
| give followers' memory to the primaries' shards | 0.3 | computed |
| cache single records once they have been read | 0.1 to 0.3 | computed |
| copy live tags' records into a ring as they leave memory (chosen) | 0.003 to 0.018 | measured |

Measured on a quiet 32-core VM, three runs of each in turn. Latencies are in ms.

| | 9fa5230, before | after |
| --- | --- | --- |
| `up --shards 16 --engines 4`, `bench --functions 4000 --seconds 20`; after is 35a2bc5: steps/s | 215,000 to 227,000 | 354,000 to 365,000 |
| read p99; p99.9; slowest | 10 to 13; 352 to 461; 8,000 to 11,700 | 6.2 to 6.7; 11 to 14; 35 to 58 |
| append p99 | 20 to 24 | 13 to 14 |
| 8 engines, 9 loops, 16,000 functions, 600,000 steps/s offered for 30 s, a busy host; after is 97cc939: steps/s | 479,000 to 501,000 | 554,000 to 600,000 |
| reads of the log from disk | 1.7M to 1.8M | 61,000 to 122,000 |
| read p99; p99.9; slowest | 9.4 to 10.5; 1,100 to 1,240; 16,600 to 17,700 | 8.9 to 14; 24 to 27; 79 to 178 |
| append p99 | 67 to 70 | 25 to 124 |

Neither shape is within the latency limits yet. The two worst append figures come from the last window, in which trims began, of
runs whose CPUs waited 42 and 96 s for the host. Which of the two caused them wasn't found.

What went wrong on the way:
- **The remaining disk reads were blamed on the ring,** and its ageing was changed from laps to the log's growth. That gained
  little. Counters then showed that four in five were at followers, which get the hedged fetches and have no ring.
- **Records read from the disk were kept empty,** since parsing had used up their bytes. A story found it.
- **Looking in the ring slowed a cold replay of 100,000 records by a quarter.** A page now stops looking after 1,024 misses.
- **Every cold replay was kept,** which filled the ring with tags that nobody used again. Now the tag must be live.

The profile also showed 7% of a storage node's CPU in zeroing pages: the writer asked for fresh memory for each segment,
one turn before the oldest segment's came free.

A new primary's ring is empty, so after a failover each long workflow goes to the disk once. Rings on followers would cure
that, for three times the memory and copying. They weren't tried.

## The flood was bound by CPU
With `measure.py flood` on four shared cores, storage spent about 50 µs of CPU for each disk read. Loads finished in nearly every turn, and each time all 128 loading
fetches looked up all their postings and blocks again. A long tag waited out the whole line for each page, and then kept the disk to itself.

| change | |
| --- | --- |
| A fetch looks again only when the last block that it lacked is there. After two such looks it looks every time, since a small cache may be losing its blocks. | These three together, in one run on those cores with 10,000 at once: 1,500 to 3,000 replays a second, the long tag 8.5 to 4.6 s, and warm appends' p50 850 to 39 ms. |
| Fetches are let in as reads finish, not as whole waves do. | |
| A page that queued ends at 1,024 records, and the tag's later pages have their own lane. | |

Then, on a machine of its own, whose disk did 80,000 to 84,000 random reads a second at a depth of 32. One run each, with 100 and with 10,000 at once:

| reads that a loop has at the disk beside writes | disk reads a second | warm appends' p50, against 2.5 ms calm |
| --- | --- | --- |
| 32 | 89,000; 91,000 | 9.0; 11.8 |
| 12 (chosen) | 75,000; 71,000 | 5.2; 6.6 |

So warm appends still notice. The disk has one queue, and a sync's write and flush each wait behind the reads in it. At a depth of 128 the disk does up to 155,000.
Replays a second are about as before, since the disk sets them.

A large read now counts as several, so a replica that catches up has less of its peers' disks. That wasn't measured by itself. Before it, in one run of `measure.py catch_up`,
append p99 went from 5.5 ms to 12.6 for the second in which a node came back.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Fetches
A fetch whose records are in memory is answered at the end of the turn, up to 4 MiB a turn for each shard. A record
that alone exceeds the fetch's byte limit is not sent: the answer says so, and the engine asks again with a permit.

Fetches that need the disk wait in one queue for each loop, and are served oldest first. Those that read a tag from the same
point share a place, so a read keeps its place when it is sent again, through any engine.

| fetches that need the disk | |
| --- | --- |
| the first 128 places, while the disk has few blocks left to read | They load their blocks. |
| the next 8,192, at the primary | They wait. A place that nobody has asked for in 10 s is dropped. |
| further ones | They are refused. |
| at a follower whose disk has a queue | They are refused, so that busy disks do each read once. |

A tag's page that had to wait in the queue ends after 1,024 records. The tag's later pages wait in a queue of their own, which gets about half of the disk.

When a scan of the whole log has read a window from the disk, the replica loads the window after the next, unless fetches are queued.

### Live records
A long workflow outlives the newest part of the log, which is in memory (`storage.recent`), and its records lie a block apart.
So as a record leaves that part, the primary copies it into a ring (`storage.live`) if its tag is *live*: appended to, or
read from an old record on, while the log grew by half of `storage.recent`. A live tag's records that a fetch took from the disk go there too.
When the ring is full its oldest record goes round again if its tag is still live, but
not once the log has grown by 8 times `storage.recent` since it was last read.

Nothing is copied on a loop where nobody replays old records. A new primary's ring starts empty, so after a failover each long
workflow's first replay comes from the disk.
