# Fewer threads at a light load

## The problem
A shape that is made for the peak is dear below it. At 400,000 steps/s, 8 engine loops and 6 storage loops cost 23 µs a step, where 4 and 3 cost 16.
The guess was that the sleeps and wake-ups of half-empty threads made the difference, and that a process could get it back by running several loops on one thread.

All figures are measured, on a 32-core VM with nothing else in it, in three runs of 1.5 s of each variant in turn.

## What was tried
A throwaway gave two loops their turns one after the other on one thread, with one sleep for both. The pairs were fixed, so it paid nothing for deciding when to split.

| 400,000 steps/s | servers' µs a step | mean step, ms |
| --- | --- | --- |
| 8 + 6 loops, on two engine nodes and three storage nodes | 23.2–23.5 | 10.3–11.7 |
| the engines' loops in pairs | 21.1–21.6 | 12.8–27 |
| all loops in pairs | 18.6–19.4 | 10.7–13.1 |
| **4 + 3 loops** | 16.3–16.7 | 9.0–9.4 |

Then the same gain was sought in the sleep between turns alone, on a later commit, with 8 engine nodes.

| longest period | servers' µs a step | mean step, ms | read p50, ms |
| --- | --- | --- | --- |
| 400 µs (kept) | 24.5–24.8 | 7.7–8.0 | 1.1 |
| 600 µs for storage | 24.0–24.6 | 7.5–7.9 | 1.0–1.1 |
| 600 µs for engines too | 22.0–22.1 | 8.6–9.3 | 1.4 |
| 800 µs, reached twice as soon | 19.3–19.6 | 10.6–11.0 | 1.8 |

## Why it isn't built
Sharing a thread saves a fifth, and so does a longer period, and both pay for it in latency. A loop on a shared thread still writes to every peer, applies every cut and syncs its own log.
It only does so less often. Fewer *loops* gain more and are quicker, but a running cluster can't have that cheaply: a storage loop owns its folder, and `--cores` gives each engine loop a process,
which the clients choose. So a cluster that won't see its machine's peak should be given fewer cores.

## At 60,000 steps/s
With 12 engines and 6 storage nodes, the mean step should take at most twice what it takes when idle. It doesn't.

| | mean step, ms | servers' µs a step |
| --- | --- | --- |
| idle | 1.8–2.0 | |
| 60,000 steps/s | 4.9–5.0 | 213–216 |
| one cut in flight | 4.9–5.6 | 212–217 |
| a log's writes 1 ms apart; 1.5 ms apart, with one cut in flight | 4.9–5.3; 5.2–5.4 | 211–214 |
| frames written before the disk's work is submitted | 5.1–5.3 | 211–219 |
| a period three times as long for each message | 6.0–6.6 | 143–146 |
| no sleep between turns (one generator thread, against 4.7–5.6) | 5.5–7.0 | 203–214 |
| four times the frames (the same) | 5.2–5.8 | 203–216 |
| overlapped syncs (the same) | 4.9–5.3 | 209–212 |
| on a RAM disk: idle; 60,000 steps/s | 1.2–1.4; 3.1–3.5 | 222–227 |
| through two relays: idle | 2.0–2.1 | |
| 60,000 steps/s | 6.5–7.5 | 184–186 |
| the relays' period at most 50 µs | 5.3–6.1 | 215–226 |

The traces show why. Of an append's 2.9 to 3.3 ms, 2.2 to 2.6 are the two waits for the disk: nine logs share one, and a sync takes 0.8 to 1.0 ms where a lone one takes 0.3 to 0.4.
Each other hop takes 0.1 to 0.2 ms, so a read takes three times its idle time on any disk. A relay's sleep counts twice in each round trip, but ending it costs a fifth more CPU and still misses the target, so it stays.
