# Moves on full hosts

## The problem
[The last whole drill](a-full-host.md#the-whole-drill-still-misses-its-target) cost 48 late seconds. It cost 18 when loops that wait for their core took longer pauses at all times, and not only in a flood. Background work had a floor of a quarter in both runs. That floor then became a tenth, and no whole drill had run with it.

All figures here are measured on a 32-core virtual machine, with data in memory. No run gave a wrong answer.

## The design
| rule | replaces |
| --- | --- |
| The longer pauses also come while a replica is being copied, and for 10 s after one has moved or restarted. Engines and storage loops see that in the metalog. | longer pauses only in a flood |
| While a replica is being copied, background work has a floor of a quarter. | a tenth at all times |

Neither has a format, or changes anything but when work is done. So trims, holds, erasures, restores, upgrades, quotas and late attempts meet them as they meet [the scheduler](one-scheduler.md#how-it-meets-the-rest). A new replica that never catches up keeps both on.

| other way | verdict |
| --- | --- |
| Longer pauses at all times | It is one line. A closed loop on six quiet cores made 244,000 to 266,000 steps a second with it, and 255,000 to 268,000 without, in four pairs of runs. But it doubles a calm append's latency on a full host, and has cost 40% beside other programs. |
| Count every new epoch as extra work | A full cluster moves primaries by itself, so its peak would pay. |
| A floor of a quarter at all times | Passes would take more from users on a deep log, where nothing moves. |

## Two trials with the pauses and a floor of a tenth
Each column is one run, with a profile being taken. Neither finished its shrink.

| late seconds (and seconds) | finalizing to version 3 | on a noisy machine |
| --- | --- | --- |
| peak, steps a second | 175,000 | 120,000 |
| nine restarts | 1.0 | 0.29 |
| finalize | 9.8 (23) | 0 (2) |
| grow | 26.8 (90) | 24.8 (86) |
| flood | 5.1 | 0.45 |
| lose a third, and get it back | 0.11 | 0.05 |
| shrink | 1.4 (over 130) | 12.8 (over 200) |

The second waited 763 s for its host's cores, against 2 s, so its late seconds say little.

- **A tenth is too little for a move.** In the traced part of the second shrink, passes took 9% of a core of the 10 that they share with copies, and the loop pulled nothing in 19 s. A loop's own pauses also count as its users' wait, so the share stays at its floor. `member remove` outlasted the drill's patience of 200 s.
- **Finalizing to version 3 can tip a full cluster over.** The first run upgraded to its own release, to save building the made-up next one. So `upgrade finalize` looked for the copies of old restarts, which lists all held tags without a pause. From that second on, about 40% of the steps were late. The drill proper never does that, but an upgrade from 0.5.0 does. It is a known issue, and the walk should be paced.
- **A backlog outlives its cause.** After that listing had ended, the cluster stayed late for 35 s more. A storage loop then ran for 82% of the time and served 60,000 fetches a second, where in calm 59% is enough for about 90,000. Copying memory took 14% of a core against 6, and the kernel's I/O threads 23 against 11. So reads probably miss the caches: a backlog keeps many more shipments live, and each waits longer between its steps.

The two rules weren't timed by turns against the code without them, so their single gains are unknown.
