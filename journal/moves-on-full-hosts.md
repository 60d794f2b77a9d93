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

## Three whole runs
These ran in a row at 8a3f38ed, with both rules. The machine waited under 2 s for its host's cores in each, and every node's metrics were read once a second.

| late seconds (and seconds) | 1 | 2 | 3 |
| --- | --- | --- | --- |
| peak, steps a second | 182,000 | 213,000 | 217,000 |
| upgrade; roll back; upgrade again; finalize | 0.01; 0.04; 0.03; 0 | 0.02; 1.2; 0.20; 0 | 0.56; 0.32; 0.32; 0 |
| grow | 17.6 (65) | 18.7 (66) | 19.1 (66) |
| flood | 0.36 | 3.4 | 2.3 |
| lose a third, and get it back | 0.07 | 0.09 | 0.06 |
| shrink | 37.9 (152) | 59.1 (157) | 34.5 (152) |
| **all** | **56.0** | **82.7** | **57.1** |
| failovers for slowness or silence, with those of the lost domain | 8 | 10 | 9 |

**The target of 0.5 is missed, and the total is no better than the earlier 48.** Release 0.5.0 cost 188 in one run. The two rules weren't timed by turns against the code without them, so their single gains are unknown. The restarts are cheaper than in the run that cost 48, and the shrink is dearer.

| phase | what the traces show |
| --- | --- |
| grow | In runs 2 and 3, steps turn late in the very second in which the source's background share goes from a tenth to a quarter. Its storage loop ran for 67 to 84% of the time just before, against about 60% at the drill's start, and then runs for about 90%. So **the higher floor may itself be the trigger.** The late loops of run 1 ran for 75 to 80%, and waited for a core for the rest. |
| shrink | It is late from when a remaining host has about four primaries. Its storage loop runs for 55 to 78% of the time and waits for a core for the rest, its other threads take 15 to 50%, and its engine never sleeps. It pulls at most about 60 MB/s. The largest tenant has two generators there, which together wait for 1.3 to 1.6 cores. |
| flood | Not traced in these runs. The load doubles just before it, and the dearer runs had the higher load. |
| restarts | Not traced. Single calls waited for up to 6.6 s. |

## What stands in the way
- **Three hosts have little room left by the time that they grow.** The peak is measured on a log of 30 s. The window of request IDs grows for two minutes, and the held tags for good, since a tenth are never released. That probably lowers the true peak, but no closed loop has measured it. Do that first.
- **No floor suits a move.** A quarter makes steps late, and with a tenth the shrink didn't end in either trial. Passes and copies need separate shares, and a source's reads and job threads should be charged too. A move that costs less would be better still: each of its four rounds reads the sources' whole logs.
- **A backlog lowers the rate.** A late loop often serves only half of its calm fetches, at more CPU. So a small deficit becomes a stall of a minute.

`reconnections-outlast-a-restart` and `new-tenants-flood-starves-a-steady-one` weren't run again, and are still expected to fail. In 200 other seeds, `Floods.SoDoesOne*` failed once, with a p99 of 151 ms against its limit of 150, and `Floods.AQuietTenant*` never did (simulated). That seed, 22, wasn't traced.
