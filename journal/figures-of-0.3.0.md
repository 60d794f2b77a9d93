# The figures of 0.3.0

These are the runs by which release 0.3.0 was judged, with its targets and its misses. "Now" is the commit that each section names. [Performance](../docs/performance.md) has the current figures.

## Targets
A step is 2.5 strong reads and one synced append on three replicas. [The benchmark](../docs/benchmark.md) defines it, and the latency
limits: a p99 of 10 ms for appends and 5 ms for reads, in every 10 s window. Results are measured, unless they say otherwise.
† marks those from a commit before 0.2.0.

| target on one machine | result | |
| --- | --- | --- |
| twice the peak of commit 2cda94a, at 0.4 times its server CPU a step | [1.2 to 1.4 times, at 0.73 to 0.77](#one-machine) | **missed** |
| 2.5 times its rate within the latency limits | [less than it by turns, and 600,000 for 30 s on another machine](#within-the-limits) | **missed** |
| when idle, a median append of 1.1 ms and read of 0.2 ms | [0.9 to 1.1 ms, and 0.15 to 0.17 ms](#an-idle-cluster) | met |
| an idle node takes under 2% of a core | [1.3% at most](#an-idle-cluster) | met |
| an append that spans shards takes at most 2.2 times a plain one | [1.8 to 1.9 times](#other-ways-to-run-it) | met |
| the cluster's memory grows by at most 8 bytes a record | [6.7 bytes](capacity-figures.md), up to 50M records † | met |
| an engine's memory is bounded, at 256 MiB by default | [245 MiB](capacity-figures.md) with the worst client † | met |
| a replica's disk holds at most 1.5 times the payload | [1.2 to 1.3 times](capacity-figures.md) under load. The log of a nearly idle loop holds [1.5 times](capacity-figures.md). † | met |
| a tag of 100,000 records replays in 100 ms warm, and 1 s from disk | [82 and 280 ms at most](capacity-figures.md) †. About 2 s if each record needs its own disk read (computed). | met; **missed** for so sparse a tag |
| one reader scans 2M records/s | [2.2M to 3.1M](capacity-figures.md), and less on a busy machine † | met |
| an engine starts in 2 s, and a storage node in 10 s whatever it holds | [0.04 and 0.5 s](capacity-figures.md), up to 50M records †. Beyond that it is extrapolated. | met |
| many times any peer's steps for each core | [4.9 times Redis's, 32 times etcd's, 46 times NATS's](#beside-redis-nats-and-etcd) | met |
| five times Restate's workflows a second | [about 4 times](#workflows-beside-restate), computed | **missed** |
| 50,000 operations/s from Python, 200,000 from Node | [over 106,000, and over 348,000](#the-sdks) | met |

The targets for [many machines](#many-machines) are at the end. See also [faults and floods](#under-strain), [other paths](#performance-of-the-other-paths) and [capacity](capacity-figures.md).

## One machine
The fixes of 0.3.0 came after these tables. With them the peak is 1.28M to 1.42M at 10.6 to 11.5 µs, which is 7% less than without them in [the same runs](cost-of-correctness.md).

Measured at commit 0885fd8, on a 32-core AMD EPYC virtual machine with one virtual disk and a shared host. It ran only the cluster and the generator, with `--cores 32` unless a row says otherwise:
7 engines, 9 storage loops and 18 shards. TLS is off, routing is random, and every answer is checked: none was wrong. A range is of three runs, by turns.

```sh
bench/machine/measure.py "--cores 32 / --warmup 7 --seconds 4 --trim 3 --threads 8 --functions 36000"              # the peak
bench/machine/measure.py "--cores 32 / --warmup 6 --seconds 60 --trim 3 --threads 6 --functions 16000 --rate 500000"
```

### The peak
Each run is the better of two numbers of functions: 36,000 or 64,000, and for 2cda94a 24,000 or 48,000. [The floor](../bench/floor/README.md) does the same job in the calm case, and nothing else.

| | steps/s | server µs a step | storage | engines | sequencers | the generator's µs |
| --- | --- | --- | --- | --- | --- | --- |
| now | **1.37M–1.40M** | **10.3–10.9** | 6.1–6.7 | 3.5–3.7 | 0.6 | 4.2–4.5 |
| 2cda94a | 0.98M–1.12M | 13.4–15.0 | 6.0–7.0 | 6.0–6.7 | 1.4 | 4.6–5.1 |
| the floor | 2.22M–2.44M | 3.6–4.1 | 1.8–2.1 | 1.5–1.6 | 0.3–0.4 | 1.5–1.7 |

Two runs under a profiler, while the host was busier, did 0.96M. The journal sets the profiles of [storage](cpu-of-storage.md#beside-the-floor) and of
[engines](a-batch-in-the-engine.md) beside the floor's.

### Within the limits
Single runs of 60 s. Appends' p99 sets the limit. Reads' was 2.2 to 3.2 ms in all of them.

| | steps/s | windows within the limits, of 6 | append p50; p99, ms | µs a step |
| --- | --- | --- | --- | --- |
| now | 500,000 | 1 | 4.1; 11.8 | 17.1 |
| | 600,000 | 0 | 4.4; 243 | 15.3 |
| | 700,000 | 0 | 4.3; 13.0 | 14.1 |
| 2cda94a | 400,000 | 6 | 3.8; 8.1 | 25.0 |
| | 500,000 | 5 | 4.3; 9.0 | 21.9 |
| | 600,000 | 3 | 4.5; 10.2 | 19.2 |

The tail differs between machines and hours. On another machine of the same kind, 600,000 stayed within the limits in all of three runs of 30 s, at an append p99 of 7.8 to 8.8 ms.

### Shards, holds and moderate load
| | result | target | |
| --- | --- | --- | --- |
| 200 shards against 9, at the peak | 22 to 44% more CPU a step | 15% | **missed** |
| [every shipment held](holds.md#on-a-quiet-host), with `--engines 4 --shards 9` | 26 to 30% fewer steps | 10% | **missed** |
| one loop beside 500M kept records, against an empty one (`bench/machine/deep.py`) | 63, 78 and 118% of its rate, on a very busy host | 90% | **not shown** |
| the mean step at 60,000 a second against the idle one, with `--engines 12 --storage 6` | 4.3–4.4 ms, or 2.1 to 2.6 times | 2 times | **missed** |
| the same with `--relays 2` | 6.5–6.9 ms, or 2.9 to 3.5 times | 2 times | **missed** |

### Latency against load
This and the next table are of version 0.2.0, with `--engines 8 --storage-loops 3 --shards 9` and `--seconds 4`. `bench/machine/plot_latency.py` draws the plot from the lines that are printed.

| steps/s | append p50 | append p99, ms | read p50 | read p99, ms | µs a step |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 4.4–5.1 | 12.2–12.9 | 1.1–1.2 | 1.8–2.2 | 81–85 |
| 200,000 | 4.0–4.6 | 13.2–14.7 | 1.2–1.3 | 2.1–3.1 | 44–46 |
| 400,000 | 4.2–5.2 | 7.8–10.1 | 1.4–1.6 | 2.6–3.5 | 25–27 |
| 600,000 | 4.7–6.6 | 9.4–13.0 | 1.6–2.1 | 3.2–5.4 | 19.2–20.7 |
| 800,000 | 5.3–6.1 | 12.3–20.5 | 1.8–2.2 | 3.8–8.5 | 16.2–16.9 |
| **1,000,000** | 6.4–7.5 | 27–36 | 2.3–2.9 | 8.9–12.7 | 14.7–15.1 |
| closed loop: 883,000–964,000 | 8.1–9.0 | 18–22 | 2.9–3.2 | 6.5–7.6 | 13.8–14.8 |

![Latency against load](plots/latency.png)

No arrival was shed, and no higher rate was offered. The closed loop is slower than the last open one since it keeps to its
16,000 functions.

### Other ways to run it
On another machine of the same kind.

| load | steps/s | append p50; p99, ms | read p50; p99, ms | µs a step |
| --- | --- | --- | --- | --- |
| `--rate 800000`, for comparison | 800,000 | 5.7–8.7; 14–22 | 2.0–2.8; 5.8–9.8 | 16.6–17.0 |
| its appends that span shards | | 10.4–15.7; 23–35 | | |
| `--rate 800000 --sticky` | 800,000 | 5.6–6.0; 13–22 | 1.9–2.1; 5.1–7.2 | 16.5–16.9 |
| `--connection-per-function`, with 1,000 functions and a warm-up of 3 s | 103,000–114,000 | 4.8–5.4; 7.5–8.8 | 1.5–1.6; 2.4–2.9 | 85–95 |

Sticky routing gains nothing that shows. An append that spans shards took 1.8 to 1.9 times a plain one's median in every run of
this table, and at 200,000 and 350,000 steps/s in the smaller shapes.

## An idle cluster
A default cluster, over TCP. The latencies are of commit ff4bb2a.

| | command | result |
| --- | --- | --- |
| append p50; p99 | `bench/machine/measure.py "/ --rate 200 --seconds 3"` | 0.89–1.11; 1.4–1.9 ms |
| read p50; p99 | the same | 0.15–0.17; 0.40–0.56 ms |
| a core's share, for the busiest sequencer, storage node and engine | `bench/machine/paths.py --only idle` | 1.2–1.3%, 0.4% and 0.1% |

## Beside Redis, NATS and etcd
`make peers && bench/peers/compare.py --seconds 2`, on a quiet host. All four ran in turn, with their servers on the
same 12 cores, on [a simpler step](../bench/peers/README.md): one append and 2.5 reads of a latest record, sent at once.

| system | peak steps/s | µs a step there | steps/s within the limits, for 2 s | one append alone, ms | it doesn't promise |
| --- | --- | --- | --- | --- | --- |
| Metalog | 786,000–816,000 | 12.5–13.2 | 347,000–359,000 | 1.7–2.0 | |
| Redis 8.8 | 31,000–36,000 | 55–62 | 25,000–28,000 | 1.0 | linearizable reads; a failover that keeps what was acknowledged |
| etcd 3.5 | 19,000–21,000 | 388–421 | 590–770 | 1.1–1.4 | growth beyond one Raft group |
| NATS JetStream 2.15 | 12,000–14,000 | 571–666 | 7,300–9,200 | 1.5–1.6 | linearizable reads; request IDs older than 2 minutes |

The peers are lightly tuned, and the sweep is coarse, which understates etcd within the limits. For one append alone Metalog
is the slowest, since it syncs twice in a row: the record, and then the cut.

## Workflows beside Restate
`bench/peers/workflows.py` runs [the same five-step workflow](../bench/peers/README.md#workflows-beside-restate) on both, 512 at once, with syncs. Servers, functions and callers
shared 4 cores of a busy host. A range is of three runs, by turns.

| system | workflows/s | median ms | µs of CPU each: servers | functions |
| --- | --- | --- | --- | --- |
| Metalog, one copy | 4,050–4,290 | 115–123 | 227–240 | 458–464 |
| Metalog, three copies | 2,600–2,890 | 172–191 | 564–642 | 528–602 |
| Restate 1.8, one copy (six runs) | 559–615 | 806–962 | 2,970–3,400 | 2,250–2,630 |

The fixes of 0.3.0 came after these runs, and [cost 37% of Metalog's rate](cost-of-correctness.md#with-nearly-all-the-fixes). That would make 6 to 7 times Restate's into about 4.
In the host's fastest minutes, single runs with one copy reached 8,840 and 1,450. [The journal](workflow-handlers.md#beside-restate) has every run.

## The SDKs
`bench/sdk/run 1.5`, on a quiet host: one process against a default local cluster. The mix is 2 appends to 5 reads.

| | operations/s | one append, ms | one latest, ms | 1 MiB append, ms | replay, records/s |
| --- | --- | --- | --- | --- | --- |
| Python, blocking with `gather` | 117,000–137,000 | 1.1–1.3 | 0.23–0.28 | 8.9–10.5 | 371,000–398,000 |
| Python, 1,000 asyncio tasks | 107,000–113,000 | 1.5–1.6 | 0.26–0.28 | 4.9–5.8 | 301,000–498,000 |
| Node, 1,000 tasks | 348,000–381,000 | 1.3–1.4 | 0.25–0.28 | 5.8–6.9 | 561,000–626,000 |

## Many machines
A cluster of 600 engines carries **11.3M steps/s for a minute**, on 1,470 cores. Measured at commit bb77771 with [`bench/scale`](../bench/scale/README.md#running-it), default settings and TLS, by turns with commit 2cda94a, on one cluster of shared
AMD EPYC virtual machines whose traffic passes through tunnels. Its idle round trip was 1.6 to 2.7 ms. A machine of 8 cores stands for a rack, with a relay, its share of the engines and a load generator.
A storage node has a machine of 4 cores, and each of 5 sequencers one of 6. *1×* is 24 racks, 48 storage nodes and 200 shards, and *3×* is 72, 144 and 288.

Runs last 6 s and keep 3 s of the log, unless a row says otherwise. The benchmark checked every answer: none was wrong, and no call failed.

![The peak against the cluster's cores](../docs/plots/growth.png)

| target | result | |
| --- | --- | --- |
| the peak at 3× is 2.5 times that at 1× | 2.8 times, in short runs and in long ones | met |
| a peak of 10M, on at most 1,700 cores | 10.7M to 11.8M on 1,470 | met |
| 2M offered at 3×, with a step at most 1.3 times that at 1× | all done, at 1.2 times | met |
| 2M offered at 1×, at half of 2cda94a's mean step and CPU | 0.54 times the step, and 0.93 times the CPU | **missed** |
| 40,000 functions get 1.5 times its rate, and 80% of [the skeleton's](../bench/scale/README.md#the-skeleton) | 0.94M: 1.16 times, and 70% of 1.34M. The goal is 2M. | **missed** |
| one storage machine at half speed costs at most 10% of the peak | no loss in one run at 1× (3.74M) | met |
| one reader scans 1M records/s | 0.56M and 0.60M, which is about what a machine's network carries. Eight readers got 2.6M and 3.0M. | **missed** |
| an append that spans shards takes at most 2.2 times a plain one | 2.1 times at 1× and 2.3 at 3× with 2M offered, and 2.3 to 2.7 at the peaks | **missed** |

No run is within the latency limits.

### The peak, by size
Closed loops, with 400,000 functions at 1× and 1.2M above. The runs of 60 s also recorded the calls on one tag in 2,000 or 5,000, and `metalog check` found no breach.

| size | cores | steps/s in two runs | for 60 s | its append p50; p99, ms | read p50; p99 | µs a step | 2cda94a, one run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1× | 414 | 3.66M, 3.69M | 3.46M | 48; 185 | 19; 105 | 38 | 3.05M at 47 µs |
| 3× | 1,182 | 10.25M, 10.46M | 9.54M | 46; 336 | 20; 116 | 35 | 1.92M at 125 µs |
| 3× with 216 storage nodes and 432 shards | 1,470 | 11.77M, 10.70M | **11.26M** | 43; 81 | 22; 66 | 33 | |

In the first two rows the storage loops are full, and in the long run at 3× the slowest append took 20 s. In the last row the relays are, and it took 1.6 s.
With one engine in each rack, 1× did 3.90M at 22 µs.

### Below the peak
Single runs.

| load | build | steps/s | mean step, ms | append p50; p99 | read p50; p99 | µs a step |
| --- | --- | --- | --- | --- | --- | --- |
| 2M offered at 1× | now | 2.00M | 51 | 21; 40 | 10; 32 | 64 |
| | 2cda94a | 2.00M | 95 | 35; 88 | 17; 100 | 69 |
| 2M offered at 3× | now | 2.00M | 61 | 27; 49 | 12; 38 | 155 |
| 40,000 functions, 18 racks and 24 storage nodes | now, twice | 0.93M, 0.94M | 43 | 19–20; 34–37 | 8; 22–23 | 98 |
| | 2cda94a | 0.81M | 49 | 22; 39 | 9; 29 | 118 |

A loop takes as many turns as its core allows, so a lightly loaded cluster uses nearly the CPU of a full one.

### Failures at full size
Each second is judged alone against calm, and the table gives the worst. Times are in ms. No answer was wrong. All runs but the flood and two of the hot tag's recorded a history, and none had a breach.

| failure | target | result | |
| --- | --- | --- | --- |
| a whole shard paused for 2 s, at 2M on 1×; three runs | other work's p99 stays within twice calm's | appends 1.1 to 1.5 times, reads 1.2 to 1.4 | met |
| | and its p99.9 | appends 2.1 to 2.5 times, reads 1.7 to 2.1 | **missed** |
| only its primary paused | its work waits under 250 | 279 to 422, where calm's longest wait is 115 to 181 | **missed** |
| a hot tag read 200,000 times a second beside 2M steps, while a sixth of the engines pause; three runs with 8 s kept | on the other engines, its p99 stays within twice other tags' calm p99 | Over the whole run, 1.3 to 1.6 times. In the worst second, 1.8 to 2.8. | **missed** in two runs |
| | other tags don't move | 1.2 to 1.8 times calm | **missed** |
| the leader killed, paused and cut off, at 2M on 3×; three runs | steps are back in 300 | 0 to 300, which is sooner than clients retry by default. Scans found no gap. | met |
| a hub's machine destroyed, at 7M on 3× | other work keeps twice calm's p99, and its own waits under 250 | 1.2 times; 805, where calm's longest is 390 | met; **missed** |
| a storage machine destroyed, at 2.5M on 1×, with 4 s kept | the same, and the rebuild ends under load | 2.3 times; 466, against 202. It was rebuilt only as the load ended, after 30 s. | **missed** |
| 11M offered to 1× for 30 s, on a slightly earlier commit | 80% of the peak, and calm 5 s after | 89%. After 10 s, append p99 was still 872. | met; **missed** |

[The journal](growth-on-real-machines.md) has the other runs, and what each change gained.

## Performance of the other paths

[The main job](#one-machine) shares connections and appends small records. This part has what else an application may do,
and how one process scales.

```sh
tools/install-packages tools/bench-packages.txt
bench/machine/paths.py            # 90 s; or --only jobs, http, cli, idle or loops
```

Unless a section says otherwise, figures are measured at commit 94b3aa8, before 0.2.0, on a 32-core AMD EPYC VM that ran nothing else, load generator included. They are
medians of three runs of 2 s, with ranges, over loopback TCP with fsync and without TLS. `metalog bench` checked every answer,
and none was wrong. For HTTP only the status is checked. CPU is µs for sequencers + storage + engines.

### Kinds of step
The cluster is `metalog up --engines 4 --storage-loops 2`. All but the blocking reads are closed loops, so a rate is what
that many functions reach, and not the machine's peak. These runs are of commit 3cac4d7 with 975e4ad's change, by turns with 2cda94a, over Unix sockets.

| path | `metalog bench` | 1,000 steps/s | at 2cda94a | append p50 / p99, ms | read p50 / p99, ms | CPU a step |
| --- | --- | --- | --- | --- | --- | --- |
| the main job | `--functions 4000` | 491 (462–506) | 409 (399–421) | 4.5 / 6.6 | 1.4 / 2.4 | 1.9 + 7.9 + 3.6 |
| all conditional | `--functions 4000 --conditional 1` | 493 (485–521) | 402 (394–420) | 4.5 / 6.6 | 1.4 / 2.5 | 1.8 + 7.7 + 3.5 |
| all with two tags | `--functions 4000 --several-tags 1` | 264 (254–269) | 201 (197–213) | 10.9 / 18.6 | 1.5 / 4.2 | 3.8 + 25.0 + 5.8 |
| a connection for each function | `--functions 1000 --connection-per-function --threads 8` | 153 (147–156) | 140 (133–140) | 3.5 / 4.9 | 1.1 / 2.0 | 7.4 + 22.0 + 17.6 |
| 4 KiB records | `--functions 1000 --record-bytes 4096 --threads 4` | 106 (102–108) | 97 (96–98) | 6.5 / 9.8 | 1.0 / 2.1 | 9.5 + 43.3 + 20.3 |
| 64 KiB records | `--functions 100 --record-bytes 65536 --threads 4` | 8.9 (8.4–8.9) | 8.5 (7.9–9.1) | 8.9 / 14.7 | 0.6 / 4.3 | 94 + 400 + 262 |
| blocking reads | `waiters --functions 10000 --rate 50000` | 50, as offered | 50 | 2.8 / 4.1 | 3.0 / 4.4 | 21.2 + 71.7 + 26.7 |
| one hot tag | `hot --functions 4000 --threads 8` | 2,318 (2,207–2,345) | 1,624 (1,521–1,686) | 2.4 / 3.4 | 1.8 / 2.9 | 0.4 + 0.5 + 0.8 |

- A condition costs nothing that shows.
- The two-tag row gives the appends that span shards. They wait for two cuts, and take 2.4 times as long as the main job's,
  on a cluster that they load more. Beside plain appends in one run, it is [under 2 times](#other-ways-to-run-it).
- A connection for each function costs the engine two system calls for each request. Share a client where you can. Otherwise
  use the engine's Unix socket, which takes a third less of its CPU. There a busy engine also takes the C++ client's requests through shared memory.
- 64 KiB records arrive at 580 MB/s, which is 1.7 GB/s on the one disk that the three replicas share.
- A blocking read's time runs from sending the append to waking, so the wake-up adds about 0.2 ms.
- A hot step is one read. One in 1,000 also appends.
- At lower rates, CPU a step is mostly wake-ups that few steps share.
- At 30,000 steps/s a default cluster's median append takes 2.0 to 2.5 ms, and its median read 0.6. A cluster of nine storage loops on one disk takes 3.0 to 3.2 ms for the append.
- Every read goes to a replica, since engines keep no records. So reading an unchanged tag again is no faster than the first time.

### HTTP
One engine, with 256-byte records on 10,000 tags. Threads are `engine.http_threads`.

| threads | connections | request | 1,000 a second | p50 / p99, ms | engine CPU a request |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | append | 0.8 | 1.2 / 1.9 | 200 |
| 1 | 1 | latest | 3.4 (3.3–3.4) | 0.28 / 0.60 | 186 |
| 1 | 500 | append | 45 (44–50) | 10 / 36 | 22 |
| 1 | 500 | latest | 64 (59–72) | 7.4 / 16 | 16 |
| 4 | 1,000 | append | 138 (133–146) | 6.8 / 14 | 21 |
| 4 | 1,000 | latest | 206 (204–215) | 4.5 / 7.1 | 18 |

### Waking workflows
`bench/machine/wake.py --engines 4` starts a million workflows with 45-byte IDs, lets each wait with a timer, and then signals each. One [dispatcher](../docs/protocol/dispatcher.md) makes up to 512 calls at once,
and each call reads the history and appends a record. These are three runs at commit 6c82912, on the same kind of machine.

| | target | measured |
| --- | --- | --- |
| calls a second | 50,000 | 65,000 to 74,000, on 2.4 cores |
| from sending a signal to its call, when idle | a median of 10 ms | 1.8 to 2.0 ms, with a p99 of 2.9 ms at most |
| the dispatcher's memory for a waiting workflow | under 100 bytes | 81 in its tables. Its whole process grew by 97 to 99. |
| listing them all | | 2.9 to 3.2 s |
| restarting the engine, until it has them all again | | 0.8 to 0.9 s |

Two further costs are from single runs on four shared cores:
- A waiting workflow's three records take memory as any others. With full caches, each storage node grew by about 25 bytes a workflow, and each sequencer by 5. So the whole cluster took about 170.
- The dispatchers' beats keep a cluster from being idle. Its sequencers and storage nodes then take 2 to 7% of a core each, where they took 0.6 to 2%.

### The command line
From starting the process to its exit, `metalog append` takes 4.7 ms (4.6–6.0), and `metalog latest` 3.6 ms (3.4–4.5).
Each run's figure is the median of 100 commands.

### A new client's first answer
`bench/sdk/first_answer.py` times making a client and one `latest`, with a token. These are ms at commit 0f201b0, over three runs' medians.

| | Unix socket | TCP | TLS |
| --- | --- | --- | --- |
| Python | 0.5–0.6 | 0.7–0.8 | 7.3–8.5 |
| Node | 0.6–0.7 | 0.7–0.8 | 7.9–9.6 |
| Node, a process's first client | 5.8–8.5 | 6.4–7.0 | 22–23 |
| `metalog latest`, from start to exit | 3.5–4.0 | 4.0–4.3 | 14–15 |

These handshakes used P-384, which took three quarters of the engine's CPU for each. The three clients choose X25519 or P-256, which are about 20 times cheaper. A function beside its engine should use the Unix socket.

### One process with more loops
The main job with 2,000 functions for each loop. The engine has three storage nodes of four loops behind it. The storage node
is the only replica (`--f 0`), and has twelve engine loops in front of it.

| loops | one engine: 1,000 steps/s | its CPU a step | one storage node: 1,000 steps/s | its CPU a step |
| --- | --- | --- | --- | --- |
| 1 | 161 (158–165) | 6.1 | 251 (246–259) | 4.5 |
| 2 | 320 (317–332) | 5.9 | 476 (464–487) | 4.7 |
| 4 | 536 (535–544) | 6.4 | 798 (762–827) | 5.3 |
| 8 | 805 (777–816) | 7.3 | 957 (953–973) | 7.3 |

Eight loops give the engine 5.0 times the rate of one, and the storage node 3.8 times. At that size the other roles and the
generator compete for the machine, and neither process is full: the engine uses 5.9 cores, and the storage node 7.0.
Those include background threads.

## Under strain
What faults and floods cost near the peak, on one machine. [Performance](#one-machine) has the calm figures, and those of many machines.

### Faults and floods
A 32-core virtual machine with one disk runs the cluster and the generator. The peak is 1,018,000 steps/s, and 70% of it is offered. Faults last 1.5 s, and
stutters 6 s. Each figure is from one run, in ms. No answer was wrong, and no call failed.

```sh
bench/machine/strain.py --up "--cores 32" killed-storage paused-storage wiped-storage killed-leader stuttering-leader stuttering-storage flood
```

The script says by itself which bounds were kept. It judges each second against calm, which is the median of three seconds before the fault. *Its work* is that of the shards whose primaries the fault hits.
The table gives other work's p99 in its worst second, with calm's in brackets.

| trouble | target | longest wait | append p99 | read p99 | |
| --- | --- | --- | --- | --- | --- |
| a storage node killed | its work waits under 250, and other work keeps twice calm's p99 | 290 | 132 (7.5) | 9.4 (3.0) | **missed**, in the 2 s in which it starts again |
| a storage node paused | the same | 188 | 33 (9.4) | 10 (3.7) | met; **missed** for 2 s by other work |
| a storage node wiped | the same, and the rebuild ends under load | 206 | 68 (23) | 10 (7.3) | rebuilt in 9 s; **missed** for 3 s by other appends |
| one of two relays killed (`--relays 2`, `killed-relay`) | the same | 300 | 182 (17) | 89 (8.1) | **missed** for 2 s, while one relay had all the load |
| the leader killed | steps are back in 300 | under 20 | no rise † | no rise | met |
| a storage node stops for 60 ms in every 100 | twice calm's p99, from 2 s on | 87 | 15 (13) † | 5.9 (2.9) | met |
| the leader does | the same | 179 | 9 (6.9) † | 4.1 (2.8) | met |

† Without the run's last second, whose append p99 was 19 to 38 in these runs, long after the fault. The script counts that second too, and so calls both stutters missed.

| trouble | target | result | |
| --- | --- | --- | --- |
| three times the peak for 30 s, with 3M functions whose calls never time out § | 80% of the peak | 94% | met |
| | calm 5 s after | New appends have a p99 of 50 to 320 from 4 s after, and are calm after 34 s. The flood's oldest calls wait for a minute. | **missed** |
| | memory back in 60 s | Engines have 563 MB against 222, and storage 9.5 GB against 6.8. | **missed** |
| 100 of 200 shards paused, at half the peak (`--storage 6 --storage-loops 1 --shards 200`, `paused-shard`) ‡ | other work keeps twice calm's p99 | No rise while they are paused. A p99 of 104 in the second in which they resume. | **missed** |
| [cold replays](capacity-figures.md), beside 10,000 steps/s ‡ | 70% of the disk's random reads, and a share for a long tag | 82 to 94% in two runs, and 0.7 to 2.8 s for 50,000 records. The steps' appends take twice as long. | met |

‡ Measured on an earlier commit, with a peak of 750,000 to 830,000.

§ Measured on 0.3.0, whose clients didn't [slow down](../docs/errors.md#overload).

Storage keeps the caches that a flood has filled, up to their [settings](../docs/configuration.md).

### Crowds
On such a machine, on earlier commits. Times are in ms.

| load | command | result |
| --- | --- | --- |
| 8 and 96 loaders, with batches of 1,000 records that have 3 further tags | `tests/faults/link_flood.py` | 139,000 and 131,000 records/s, and no failover. A bystander waits 61 at most. |
| the same with 31 further tags | `--tags 31` | 27,500 and 24,100 records/s. 96 loaders caused 4 failovers, and a bystander waited 244. |
| 19,000 connections with blocking reads close together | `bench/size/measure.py leaving` | Their engine's longest read is 26. |
| 200,000 blocking reads, of which 50,000 wake in a second | `metalog bench waiters` | a p99 of 4.3 from the append to its reader |
| 15,000 functions with a connection each | `metalog bench --connection-per-function` | 242,000 steps/s |
| a storage node, the leader or a follower stutters, at 50,000 steps/s | `tests/faults/slow_nodes.py` | a p99 of 3.6 to 3.8 from 2 s on, against 3.9 in calm |
