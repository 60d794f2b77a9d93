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

## Shapes, failures and limits before 0.3.0
These figures come from several commits. [Performance](../docs/performance.md) has the current ones.

### Sizing
| for each | have | why |
| --- | --- | --- |
| 25 to 35 engines | a relay in their rack, and a multiple of three in all | At 80,000 steps/s it sends about 150 MB/s. |
| 40,000 steps/s | a storage node with one loop | A loop is full at 53,000 to 67,000 in a cluster of 600 engines. A second loop on each node gave 48 nodes a fifth more, and halved the peak of 144. |

Fewer and fuller machines give a quicker step, until a loop is full.

### The whole shape on one machine
`bench/scale/slowed.py` runs all 695 processes in network namespaces, with TLS and real disk writes, and slows every clock by one factor. By those clocks
the cluster carries 2M steps/s, with as many messages in each turn and write as at full speed. **These are not real rates.** The network has no delay, and work
takes a sixteenth of its time, so latencies are floors: they show only what the protocol waits for. Caches are colder, so CPU is overstated: a tenth
of the size costs 71 µs a step in real time on this machine, and 110 slowed.

```sh
ninja -C build metalog slow_clock
bench/scale/slowed.py calm --size 10 --seconds 2 --warmup 2.5 --history-sample 0     # as root; 32 cores and 80 GB
```

### The shapes
At commit 3c5de08, before 0.2.0, with 3,333 steps/s for each engine and clocks slowed 16 to 40 times. The default shape's figures, and that without gateways at 600 engines, are medians of
three runs or more. The others are single runs. Small clusters ran side by side, to fill the machine about as much as a large one.

| server CPU, µs a step | 60 engines | 180 | 600 | at 600: append p99; read p99, ms | the busiest node would need |
| --- | --- | --- | --- | --- | --- |
| no relays | 204 | 258 | 330 | 8.4; 4.0 | 18 cores, for the leader |
| relays for reports, cuts and fences | 255 | 322 | 410 | 7.1; 6.4 | 12 cores, for a storage loop |
| relays for everything, without gateways | 110 | 120 | 151 | 10.2; 8.7 | 2.3 cores |
| **relays for everything** (the default) | 110 | 115 | 144 | 10.0; 8.3 | 2.2 cores |
| the default at 4M steps/s | | | 85 | 8.3; 8.1 | 3.1 cores, for a storage loop |

A loop has one core, so the first two shapes are out of reach. The default's cost grows by 31%. Even with no delay in the network, its
reads miss the limit of 5 ms, since they wait for two turns of a relay.

### Failures
At 2M steps/s by the slowed clocks, in one run each, with the code of 0.2.0 or just before it. No history had a breach. In calm, p99 is 8 to 10 ms.

| failure | longest wait |
| --- | --- |
| a whole shard paused for 2 s | Other work: 27 ms, with p99 at 8 ms. |
| its primary paused | Its appends: 183 ms, across shards too. |
| a hot tag read from all engines, some of them paused | Its reads on the others: 17 ms, with p99 at 9.4 ms. |
| the leader killed, paused and cut off | Appends: 37, 158 and 149 ms. |
| a storage machine destroyed | Reads: 44 ms. Appends: 174 ms, and 335 ms across shards, before links were repeated sooner. |
| a relay destroyed | Reads: 61 ms. Appends: 45 ms. No p99 moved. |
| a third of the cluster cut off | The majority's work: 1.0 s. |

### What saturates next
1. **The network**, on the machines that were measured. A rack receives about 1.2 kB for each step, and a hop takes 3 to 4 ms under load.
2. **Storage loops**, and first those with the shard of the busiest shared tag. Its credits then shrink, and its requests can wait in their engines for seconds.
   With 144 storage nodes this comes first: that group's loops are full at 7.6M steps/s.
3. **Relays and the leader**, whose work depends on the number of their peers more than on the load.

Further weaknesses:

- From 25 storage loops on, reports go only through relays. If all relays are starved of CPU, healthy storage nodes look down.
- A group of replicas that is overloaded fails over in circles, and its operations time out until the load falls.
- An engine takes the fingerprints of every shard on which it has blocking reads. If that is all of them, they are about 7 MB/s at 2M steps/s.
- A scan at full speed takes most of an engine's core, and its pages delay that engine's other clients. Give such a reader its own engine.

At ten times the size (6,000 engines, 2,000 shards, 20M steps/s), extrapolated from the simulator's counts at up to 1,800 engines
(`traffic_sim`):

| what breaks | why | what it would take |
| --- | --- | --- |
| gathering | Writes between relays and gateways grow with the square of the size: 0.5 a step at 600 engines. A relay would have under two messages for each gateway in a turn. | A second tier of relays, each in front of some groups. |
| the leading sequencer | It has at most 24 hubs, but each gets every cut and attempt, so its bytes grow with the shards and the rate. | Links' outcomes in the metalog, or a narrower tree. |
| cuts | Each engine applies 2,000 shards' advances each millisecond, and receives twice as many bytes of cuts as of answers. | Fewer cuts, or engines that follow only the shards they wait for. |

## The figures before hubs
As the manual gave them for commit bfa166e. The goal is 2M steps/s from 40,000 functions, on 600 engines and 200 shards. **They get 0.6M on the machines that were measured**, where 0.2.0 gets 0.23M in the same shape.
With more functions the cluster carries 2M, far outside the latency limits.

| target | result | |
| --- | --- | --- |
| 85% of [the skeleton's](../bench/scale/README.md#the-skeleton) best, from 40,000 functions | 55 to 71%. The skeleton's best was 0.92M to 1.07M, just before each run. | **missed** |
| 2M steps/s offered, within the latency limits | Carried, at a p99 of 115 to 182 ms. A bare datagram's was 22 to 64 ms. | **missed** |
| at most 25 µs of server CPU a step there | 66 to 67 µs: engines 34, storage 20, relays 10 | **missed** |
| a peak of 6M, at 12 µs | 2.7M to 2.8M, at 50 to 54 µs | **missed** |
| a step's CPU grows by at most 25% from a tenth of the size | It falls by a quarter. | met |
| one reader scans 1M records/s, and several more than the log's rate | 0.2M and 0.5M; eight readers 1.7M and 2.1M, beside a log of 1M/s | **missed** for one; met for several |

Measured at commit bfa166e with [`bench/scale`](../bench/scale/README.md#running-it) and default settings, on one cluster of shared AMD EPYC virtual machines whose traffic passes through tunnels, with TLS.
A machine of 8 cores stands for a rack, with a relay, 20 to 34 engines and a load generator. A storage node has a machine of 4 cores, and each of 5 sequencers one of 6. The idle round trip
was 1.7 to 4.3 ms, and one machine could receive 190 MB/s. Other clusters of the same kind have given 0.7M to 0.9M in the first row. A range is of three runs.
[The journal](way-of-a-step.md) says where the time goes.

| load | racks; storage nodes | steps/s | append p50; p99, ms | read p50; p99, ms | µs a step |
| --- | --- | --- | --- | --- | --- |
| 40,000 functions, 60 s | 18; 24 | **591,000–653,000** | 25–30; 50–70 | 12–13; 41–43 | 132–140 |
| the same with 0.2.0, by turns, 6 s | 18; 24 | 219,000–241,000 | 54–59; 132–153 | 37–41; 134–157 | 251–265 |
| 2M offered, 10 s | 24; 48 | 1.97M–2.00M | 37–40; 115–155 | 21–22; 123–183 | 66–67 |
| a tenth of that, to 60 engines and 20 shards, 6 s | 3; 6 | 0.2M | 16–19; 33–71 | 8–11; 24–89 | 84–90 |
| 500,000 or 800,000 functions, 5 s | 24; 48 | 2.68M–2.84M | 63–78; 262–1,292 | 31–40; 143–241 | 50–54 |

0.2.0 has no relay for each rack, so this isn't its best shape. The runs keep only 8 s of the log. Of the tens of millions of appends in a run at 2M or more, up to 195 (928 in the flood below) waited
so long that they were told `trimmed`, with an unknown outcome.

### Failures at full size
With 2M steps/s offered to 24 racks and 48 storage nodes, mostly in one run each. In calm, up to 2% of the arrivals were shed. Except in the flood, the calls on one tag in 400,
and all on the hot tag, were recorded, and `metalog check` found no breach. No answer was wrong.

| failure | what was seen |
| --- | --- |
| a whole shard paused for 2 s | Other work's append p99 didn't move. Its read p99 rose from about 150 to 243 ms, and its p99.9 to 1.9 s. |
| the leader killed, paused and cut off | The rate was back within 300 ms each time, also when functions turned to another engine after 200 ms (2.5M retries). A scan of the 17 million records that were kept found no gap. ‡ |
| 200,000 reads a second of one tag that is being written, while engines pause | In two runs all were served, at a p99 of 203 and 273 ms. The main load fell to 1.9M. In the noisier one its append p99.9 was 3.7 s, and 5,300 were told `trimmed`. ‡ |
| a storage machine destroyed, and back empty after 6 s ([timeline](plots/lost-storage.png)) | Neither the rate nor a p99 moved. It was rebuilt only after the load had ended. |
| a leader that stops for 60 ms in every 100 ([timeline](plots/slow-leader.png)) | The rate was halved for 0.4 s, until it lost the lead. From 2 s on, latency was calm. |
| 5.8M offered for 6 s, twice the peak ([timeline](plots/flood.png)) | 2.8M to 3.3M were done each second. Four seconds after it, p99 was under twice the calm one. |

‡ Partly or wholly on a second cluster, just after that commit.
