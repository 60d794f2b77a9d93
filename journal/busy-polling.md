# Staying awake for a lone request

## The problem
At 200 steps/s an append took 1.26 to 1.31 ms and a read 0.23, against targets of 1.1 and 0.2. The traces gave about 0.7 ms to the two syncs, which are
[at the device's floor](what-delays-a-sync.md), and the rest to eight hops. No hop was needless and nothing waited for a timer, but at nearly each a core had to wake.

All figures are measured, on a 32-core VM with nothing else in it: a default cluster, with runs of 2 or 3 s of each variant in turn.

## Throwaways
Three runs each. A loop polled for up to 1 ms.

| it polls | append p50, ms | read p50, ms | servers' ms of CPU a step |
| --- | --- | --- | --- |
| never | 1.26–1.31 | 0.23–0.24 | 2.3–2.4 |
| while its disk works | 1.11–1.23 | 0.22–0.24 | 3.3–3.6 |
| while an engine or the leader awaits an answer | 1.00–1.31 | 0.16–0.19 | 2.8–3.4 |
| **in both cases** | 1.03–1.11 | 0.18–0.19 | 3.6–3.8 |
| in both, without yielding the core | 2.06–2.26 | 0.23–0.27 | 7.0–7.4 |
| always, which takes eight cores | 0.76–0.87 | 0.10 | 40–43 |
| never, but the cut's sync overlaps the record's | 1.18–1.26 | 0.23–0.24 | 2.3–2.4 |

- **A poll must yield.** This kernel packs a light load on few cores, so the awaited thread was often queued behind the one that polled for it.
- **Overlapping the syncs gains 0.04 to 0.08 ms here,** where 0.3 was expected, and about 0.3 at 60,000 steps/s. The likely cause is that all six flushes then queue at the one disk, so
  machines with a disk each would gain more. It lacked the round trip that would make it safe, and it would let a power cut plus one dead node stop the log, so it isn't built.
- **Writing frames before submitting the disk's work** should start the follower sooner. It gave 0.92–1.28 ms against 1.01–1.11, and was dropped.

## When it is cheap
A loop can't see the machine's load, and its own requests say little: each of 33 engines may be nearly idle while together they fill their cores. But every loop hears of every cut,
so long sleeps show a quiet cluster. They earn the time that polling spends. The first rule needed two corrections.

| fault | how it showed | cure |
| --- | --- | --- |
| A loop that yields on a busy core waits a whole time slice, and such a machine has long sleeps too. | On four overloaded cores, 33 engines spent 8 s polling in a run of 2 s. | A slow look, or a wait that runs out, costs a penalty that doubles. That also covers slow disks. It left 2 s in a run of 4. |
| Random arrivals leave some long gaps at any moderate load. | 33 engines on 8 cores at 2,000 steps/s cost 4 to 12% more. | A third of all sleep is deducted, so those gaps earn nothing. |

## The result
Polling off and on. The host's speed drifted, so the pairs say more than the ranges: each of the six at 200 steps/s gained, by 0.05 to 0.23 ms.

| load | append p50, ms | read p50, ms | servers' ms of CPU a step |
| --- | --- | --- | --- |
| 200 steps/s: medians | 1.26, then 1.13 | 0.23, then 0.18 | 2.3, then 3.6 |
| ranges | 1.15–1.38, then 0.98–1.31 | 0.21–0.26, then 0.17–0.23 | |
| 1,000 steps/s | 1.25–1.44, then 1.20–1.46 | 0.27–0.32, then 0.27–0.33 | 1.4–1.5 both |
| one function in a closed loop | 1.10–1.11, then 1.01–1.23 | 0.17–0.18, then 0.15–0.21 | 1.7–1.8, then 1.5–1.8 |
| 33 engines on 8 cores, 2,000 steps/s | 1.64–1.88, then 1.75–1.83 | 0.40–0.46, then 0.41–0.42 | 1.8–2.0, then 1.8–1.9 |
| the same at 200 steps/s | 1.33–1.52, then 1.33–1.43 | 0.21–0.25, then 0.18–0.22 | 3.7–4.8, then 4.9–5.8 |

So it costs about a quarter of a core in the whole cluster at 200 steps/s, and nothing that shows from 1,000 on. With no requests the leader takes 1.1 to 1.3% of a core, against 1.0 to 1.3.
The read meets its target, and the append is at its edge. The wake-ups that remain are of loops that can't know that anything is coming.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### A turn
1. Wait for a socket, the disk or the role's timer, and read the clock. If the wait ended over 2 ms late, as after a
   pause of the process, look at the sockets again, so that the role hears from its peers before it suspects them.
2. Read each ready connection once, and each open inbox, and deliver their messages from the read buffer. Deliver finished disk work.
3. Call the role's `poll`, submit its disk work with one system call, and write each frame that is due with one.
4. If many messages have come lately, sleep a little, unless work is left over or a stream fills its socket.

Waking up takes time, so a lightly loaded loop busy-polls in step 1, for up to 1.5 ms, while it awaits a sync or a peer's answer. Its budget for that grows only during long sleeps, so it
polls for under half of the time, and not at all under load or with nothing in flight. `loop_polling_seconds_total` counts it.

A request may have been sent after step 1, so a blocking read's wait counts from a fresh reading of the clock.

Disk transfers go through io_uring, or through threads where the kernel refuses it. A durable write is `RWF_DSYNC`.
