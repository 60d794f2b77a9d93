# One machine's figures for 0.2.0

[The performance page](../docs/performance.md) had rows of four commits, and a plot from a busy host. So the headline figures
were measured again, with new seeds, on 32-core AMD EPYC VMs that ran nothing else. Every run is counted, and none had a wrong
answer or a failed operation.

| series | commit | seeds | what | CPU-seconds waited for the host, by round |
| --- | --- | --- | --- | --- |
| 1 | 7d5ffbd | 8101 to 8103 | the baseline's three commands (33 s a round) | **36**, 0.9, 0.6 |
| 1 | bcf8cde | the same | those, the sweep, and the large shape for 30 s (188 s) | **81**, 7.6, 4.4 |
| 2 | 0359551 | the scripts' own | the peers and the SDKs (113 s) | 4.6, 0.9, 1.4 |
| 2 | 844c488 | 8201 to 8203 | idle CPU, the small and medium shapes, and the other ways to run it (113 s) | 5.1, **37**, 8.5 |
| 3 | ee25f74 | 8301 to 8303 | the medium shape at 450,000 steps/s (39 s) | 0.9, 1.1, 0.7 |
| 3 | 4306862 | the same | with 6 engines, at 550,000 (39 s) | 0.8, 0.9, **19** |

The two halves of a series alternated. 0359551 changed the engine's throttle and when a loop sends, so 800,000 steps/s ran in both
series. In the quiet rounds it cost 16.2–16.3 µs with an append p99 of 12–14 ms before, and 16.8–17.0 µs with 14–18 ms after. The VMs
differed, so that shows neither a change nor its absence. 1M steps/s ran only before.

## Against the baseline
With [the baseline's commands](baseline.md). The host was busy in round 1, mostly during the large runs, and unevenly.

| | round | 7d5ffbd: steps/s, µs, append p99, read p99 | bcf8cde |
| --- | --- | --- | --- |
| 4 engines, 4,000 functions | 1 | 237k, 26.1, 25 ms, 8.4 ms | 349k, 19.0, 14 ms, 5.9 ms |
| | 2 | 269k, 21.5, 21 ms, 7.5 ms | 388k, 15.9, 9.8 ms, 4.0 ms |
| | 3 | 272k, 21.6, 22 ms, 6.8 ms | 370k, 16.9, 14 ms, 5.2 ms |
| 8 engine and 12 storage loops, 12,000 functions | 1 | 500k, 29.5, 35 ms, 10.6 ms | 604k, 26.0, 20 ms, 8.9 ms |
| | 2 | 691k, 23.2, 27 ms, 7.6 ms | 737k, 22.0, 17 ms, 7.1 ms |
| | 3 | 697k, 23.2, 27 ms, 7.4 ms | 778k, 20.9, 16 ms, 6.4 ms |
| 200 steps/s: append p50, read p50 | 1 | 1.57 ms, 0.32 ms | 1.51 ms, 0.31 ms |
| | 2 | 1.38 ms, 0.31 ms | 1.34 ms, 0.26 ms |
| | 3 | 1.31 ms, 0.29 ms | 1.34 ms, 0.25 ms |

Pair by pair, the first shape does 36 to 47% more steps on 22 to 27% less CPU each, and the second 7 to 21% more on 5 to 12%
less. Idle latency is the same, and a step at 200 a second costs 10% more CPU than it did. The rest of the way to 15 µs comes from
[the shape and from Unix sockets](cpu-of-a-step.md#against-the-baseline).

## A wrong guess: that the fastest shape has the best tail
I looked for the highest rate within the limits on the large shape first. Only one of its six 30 s runs passed, each of the others failing by one
window's append p99. At 100,000 and 200,000 steps/s it failed every short run too. Shapes with fewer loops passed every window
at 200,000 and 350,000. Fewer loops make fewer syncs on the one disk, which may be why, but that wasn't tested. They passed two runs
of three at 450,000, and one at 550,000. On a quiet host, each failure was the first window alone. The page gives 350,000, the
highest rate at which every run passed.

## The targets that one machine misses
- 1M steps/s within the limits. It carries 1M for 4 s, with p99s of 27 to 36 ms and 9 to 13 ms. No run here lasted over 30 s.
- 10 µs a step: it takes 15.
- Idle medians of 1 ms and 0.25 ms: they are 1.3 to 1.5 and 0.25 to 0.31.

These are met in the main case and missed in another. They weren't measured again.
- Disk, on a loop with fewer than about 10,000 appends a second.
- A cold replay in 1 s, for a tag so sparse that each record needs its own read (computed).
- Other work's p99, while a storage node catches up on the same disk. Faults were timed at 50,000 steps/s, not at the peak.
- Goodput and calm after overload, when it leaves 400,000 workflows running.

## The three things that most hold the system back
1. **The fixed cost of a turn and of a packet.** It keeps one machine at 15 µs, and on many it fills the network before any node is
   full. Gathering pays for it with waiting: every paced hop adds half a period. See [one machine](cpu-of-a-step.md) and [600 engines](full-size.md).
2. **The length of an append's way.** It is two syncs in a row, and through relays about ten hops. That alone misses the idle target on one machine, and the limits on a slow network.
3. **Work that lands on one loop.** Every replica indexes every record, a busy shared tag's shard walks all its open links for each fetch, and an
   overloaded group fails over in circles where it should refuse work.

The targets that many machines miss are listed in [the full size](full-size.md#missed-targets).

## Earlier figures
The main job for 4 or 5 s, on a quiet host. The second row's commit still wrote all loops' index files at once.

| commit | engines, storage loops | sockets | offered | steps/s | append p50; p99, ms | read p50; p99, ms | µs a step |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 01d1cfe | 6, 9 | TCP | 600,000 | 600,000 | 5.0–5.5; 9.2–10.6 | 1.8–2.0; 4.3–4.9 | 19.0–19.7 |
| 97055e4 | 6, 9 (pace 700 µs) | TCP | 800,000 | 800,000 | 7.0–7.3; 28–50 | 3.3–3.4; 8–25 | 13.9–14.1 |
| 622b542 | 8, 9 | Unix | 800,000 | 800,000 | 5.2–5.6; 12.7–14.2 | 1.8–2.0; 4.6–5.6 | 15.6–16.3 |
| 622b542 | 10, 12 | Unix | 1,000,000 | 940,000–975,000 | 8.3–10.4; 18–20 | 4.0–5.6; 11–13 | 15.4–16.1 |

At ac79611, on a busy host, the large shape's closed loop did 764,000 to 817,000 steps/s, and 30 s at 600,000 had an append p99 of
17 to 46 ms. Two longer runs at e980c7d shared the machine with tests. The second's slow reads [have been fixed](cold-reads.md).

| run | result |
| --- | --- |
| The large shape at 600,000 steps/s for 120 s | The rate held, at 18.8 µs a step. Append p99 was 50 ms and read p99 20 ms, so no window was within the limits. |
| `up --engines 4`, `bench --functions 4000 --seconds 30`, twice | Read p99 was 14 to 16 ms, but p99.9 was 245 to 612 ms, and **the slowest read took 13 to 17 s**. |

At 310cc18, Metalog's peak on the peers' step was 707,000 to 756,000 steps/s, and **Redis's was 38,000 to 43,000 at 48 to 52 µs**,
better than today's. So part of the rise in the ratio of their CPU, from 3.5 to 4.9, is Redis's spread. etcd's and NATS's were about as now.
