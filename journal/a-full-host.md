# A full host

## The problem
With [one scheduler](one-scheduler.md), the drill's flood still cost 6.3 late seconds, and its shrink 4.6 before it was cut short. Nearly all late steps were the largest tenant's.

Each of the drill's hosts has three cores for a storage loop, an engine, a sequencer and three generators. All of them spend spare time on smaller batches, so the host is full at any load. This is calm, at 60% of the peak, on a quiet 32-core machine with data in memory (measured).

| thread | runs | waits for a core | sleeps |
| --- | --- | --- | --- |
| a storage loop, with about 2,900 turns a second | 52 to 57% | 30 to 35% | about 13% |
| an engine | 67 to 69% | 29% | about 3% |
| the largest tenant's generator | 54 to 64% | 33 to 40% | about 5% |

Any further work then comes out of the thread that has the least to spare, which is that generator. The traces showed four ways in which the servers made that worse.

| trace | cause |
| --- | --- |
| In late seconds a call spent 15 to 35 ms in the engine, and that generator got 20 to 40% of a core. | The loops took all the time that they could get. |
| An engine sent 500 to 1,500 "crowded" notices a second to a tenant whose load hadn't changed. | A generator that has waited for its core sends a burst. Two turns of 5 ms were enough for marks. |
| That tenant had 70% of an engine's work and a weight of an eighth, for minutes. | Marks cost weight, and a tenant without weight is marked sooner. It had begun on a new loop, where all were risers. |
| Job threads took 63% of a core for seconds in a move, half of it to read the log. | Before each removal a replica reads its whole copy, at full speed, and a shard has up to three removals. |

## The design
| rule | replaces |
| --- | --- |
| In a flood, a loop that waits for its core for over a sixth of the time lengthens its pauses, to 2 ms at most. | nothing |
| While the loop waits for its core, a riser gets its part for each 2 ms, and no extra turns. A steady tenant's part grows with a turn that takes longer than that. | parts by the turn alone |
| Where a tenant has a line of its own, it may wait three times as long before it is marked. That is an engine's sockets, and storage's intake if there are several tenants. | one limit for all waits |
| A riser is judged only against what the loop has seen of the tenants that are there. So a new loop has none, and nor does a tenant that takes another's place make one. | the second of no work in a new loop's past |
| Background work includes the readings before removals. One reading serves the removals of the next second. | unpaced readings |

None of this has a format, or changes anything but when a request is served. So trims, holds, erasures, restores, upgrades, quotas and late attempts meet it as they meet [the scheduler](one-scheduler.md#how-it-meets-the-rest).
Sharing a reading is as safe as removing those replicas in one step, since the reader must stay through all of them.

## What was tried
Each column is one drill without its restarts, on that machine, at one rate (measured). All have the longer lines, the growing parts, the paced readings, and a first form of the rule for risers. That gave them a share of the loop's time, which shrank while the loop's queue was over 4 ms.

| late seconds (and seconds) | job threads at niceness 5, and time slices of 0.5 ms for loops | a limit of 2 ms for risers, and a quarter for copies | fixed pauses of 1.5 to 2 ms |
| --- | --- | --- | --- |
| grow | 0 (11) | 0 (10) | 0 (10) |
| flood | 0.47 | 0.15 | 0.03 |
| lose a third, and get it back | 0.04 | 0.02 | 0.04 |
| shrink | 0.55 (over 93) | 0.05 (62) | 0 (over 96) |
| the flood's own steps a second | 127,000 | 110,000 | 95,000 |

With the pauses a storage loop took 550 turns a second and 40% of a core, and the largest generator kept 50 to 60% all through the flood. **They cost latency on a full host:** a calm append took 12 ms in the engine, against 5 to 7.
So the pauses come only in a flood, and only while the loop waits for its core.

These were wrong turns:

- **Holding back whoever is over its weight is a trap.** The first form did that, and a whole drill cost 83. The largest tenant had a backlog after the first restart, was marked as a riser on the new loop, lost its weight, and was then held to a quarter of its rate for 140 s. Only risers are held back now, and time alone ends a rise.
- **Longer pauses whenever a loop waits for its core** cost a closed loop of 4,000 functions 40% of its rate: 129,000 to 160,000 steps a second against 221,000 to 285,000, in five runs each by turns on four busy cores. They would also have lowered the drill's peak, and so its load.
- **No risers while a loop does less than it used to** frees a flood just when it starves the others.
- **Nagle's algorithm in the client** saved nothing. An engine on a full host already gets nine requests with each write.
- **The kernel's priorities and slices** did less than sleeping did.

## The whole drill still misses its target
These two ran one after the other on that machine, at 60% of a peak of 178,000 steps a second, with no wrong answer (measured). Background work had a floor of a quarter in both. The second was given the first's peak, so its log lacked that half minute of history.
It also had the longer pauses at all times, and let risers have half as much. Its switches and the scripts that trace a drill are in the history, at 5c0bc96a.

| late seconds (and seconds) | as built | pauses at all times |
| --- | --- | --- |
| upgrade; roll back; upgrade again and finalize | 0.01; 1.1; 11.9 | 0; 0; 0 |
| grow | 24.5 (75) | 0 (22) |
| flood | 1.7 | 0.005 |
| lose a third, and get it back | 0.05 | 0.06 |
| shrink | 8.8 (100) | 18.0 (89) |
| **all** | **48.0** | **18.1** |

**What stands in the way is storage's own work.** In every traced late stretch, a storage loop was running or waiting for its core nearly all the time, and ran for 57 to 93% of it. Its turns fell from thousands a second to between 140 and 700, while it served 30,000 to 80,000 fetches a second in place of 90,000 or more.
Copies and passes took their whole quarter in most of those seconds, and job threads up to 60% of a core more. The largest generator had 33 to 64% of a core, and calls spent only 10 to 60 ms in the engine. The long turns marked the two larger tenants, whose calls then waited in their clients.
Those runs had no profile, so the rest of each turn is unexplained. An earlier one had passes at a fifth of a loop's own work, and tag pages' fills, which aren't paced, at a tenth. The first run also had 28 failovers of primaries that were "slower than their followers".

With a floor of a tenth, three shrinks had cost 0, 0.55 and 0.58 before they were cut short, the last after a whole drill's history. So the floor is a tenth again, and a shrink takes over two minutes. [Later runs](moves-on-full-hosts.md) showed that to be too little for a move.

These are the next things to try:

- Longer pauses also while copies or passes are being held back. They took a calm storage node from 0.8 of a core to 0.4, and no restart was late with them.
- A profile of a late shrink, and a floor that counts job threads and fills.
- Marks that spare a steady tenant while the loop's turns are long with other work.

**The aim of fewer lines is missed again.** Weights, lines, the background's share and the pauses take about 630, against 529.

## After a flood
`flood-outlasts-its-cause` failed because the backlog kept bringing the overload back. A window doubled with each round of 20 ms, which quick reads end. The appends that followed from those reads then waited for over 500 ms, and were refused.
An engine's requests swung between 1,000 and 30,000, and a tenth of the new steps was buried in a backlog each time.

| measured on a busy machine, with the servers on one core | steps a second in the flood | p90 of steps that began 2 to 8 s after it |
| --- | --- | --- |
| before | 51,000 to 93,000 | 4.3 to 7.8 s |
| a backlog that remembers which calls are old (not built) | 57,000 to 85,000 | 1.1 to 5.3 s |
| **for a second after a cut, slow rounds that add an eighth** | 88,000 to 127,000 | 0.15 to 0.3 s |

## Storms of reconnections
After a restart of all engines, 5,000 TLS clients made 9,400 handshakes. One costs a client about 1 ms and an engine 0.35, so that took five seconds. Then each engine sent a "crowded" notice for every second request, to clients with one call each.

| cause | fix |
| --- | --- |
| Each engine of a client rested for a random time, so the client mostly connected to another than its first, and then to the first. | Engines that fail in one round rest equally long. |
| A client dialed the next engine as soon as one had greeted it, before that one's trial had ended. | It waits for the trial. |
| A client that had given up on a slow handshake found another engine, and then dialed the first again at once. | It returns after up to twenty silence limits. |
| The notices were a third of an engine's writes. | A client with fewer calls than the least window gets none. |

Now there are 6,700 handshakes in the first three seconds, and the median step is calm after 4 s. It took 14 s before (measured on a busy machine, one run each). The fixes went in one by one, and that time fell only with the second and the fourth, which came last.

## The cases, and three failures
These ran side by side on the quiet machine, with nine cores each (measured).

| case | result |
| --- | --- |
| `flood-outlasts-its-cause` | passed: 116% of the peak ended, and afterwards 99% of the steps within a second |
| `cold-reads-of-one-tenant-block-all` | passed, at 6 times calm against a limit of 20 |
| `new-tenants-flood-starves-a-steady-one` | passed in one run of three. The other two had measured higher peaks, and their worst p90 was 3.6 and 6.1 s. They weren't traced. |
| `reconnections-outlast-a-restart` | passed in one run of two. In the other, two seconds had 60 and 86% of the rate, and the next three made up for them. |

[The manual](../docs/performance.md#under-strain) has the three failures at 70% of the peak. `drill.py --deep` has run only in a small shape on four busy cores, which shows that it works and gives no figure.

Two fragile stories had real causes (simulated). A flooded primary gets its cuts behind its requests, and passed for deaf on 11 seeds of 200. It now has 300 ms longer while it reports that a third of its requests wait, and one seed is left.
A pull window took pages that were synced together for the rate of one short round, and opened fivefold. `Floods.AQuietTenant*` still exceeded its limit on one seed of 220.

## The rules in detail, as of 0.6.0

A busy loop sleeps briefly between turns, so that each turn handles many messages. In a flood on a full host, where it waits for its core, it sleeps for up to 2 ms and leaves that time to the others. A lightly loaded one busy-polls while it awaits an answer, because waking up takes time. A loop with distant peers also polls whenever it is over a quarter busy, and then uses a whole core.
