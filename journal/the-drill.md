# What the drill found

[The drill](../bench/drill/README.md) had never ended on a quiet machine. Once it reported its phases when cut short, it showed a cluster that fell behind at the first restart and never caught up.

All figures are measured, unless they say otherwise. The table's are from a quiet 32-core virtual machine, with nine hosts of three cores, one run in each column. A dash is a phase that the run didn't reach.

| late seconds | 1 | 1 | 2 | 2 | 2 |
| --- | --- | --- | --- | --- | --- |
| data in | memory | disk | memory | disk | memory |
| peak, steps/s | 305k | 357k | 197k | 205k | 220k |
| load | 60% | 60% | 60% | 60% | 45% |
| nine restarts, and finalizing | 12.2 | 13.8 | 8.7 | 5.5 | 0.29 |
| grow (and its seconds) | 44 (96) | 65 (over 96) | 13.6 (34) | 4.1 (57) | 0 (15) |
| flood | 14.6 | - | 8.2 | 7.2 | 1.3 |
| lose a third, and get it back | 4.0 | - | 0.07 | 0.26 | 0.05 |
| shrink | - | - | over 7.6 | - | 9.1 |

Round 1 is 661b21bd. Its third run, in which the virtual machine had to wait for its cores, cost 85 before it was cut short. Round 2 has the sustained peak, steady tenants and parallel growth. No run gave a wrong answer.
The changes went in together, so their single gains are known only where this page gives one.

Round 3 has everything on this page. Both runs had data in memory and 60% load, and were cut short by a limit of time, so there is still no complete run at 60%.

| late seconds | 16 shards, the default | 256 shards |
| --- | --- | --- |
| peak, steps/s | 241k | 199k |
| nine restarts, and finalizing | 0.20 | 24.6 |
| grow (and its seconds) | 0.03 (40) | 41 (over 87) |
| flood | 4.7 | - |
| lose a third, and get it back | 0.35 | - |
| shrink | 22 in 47 s | - |

The shrink is late from about its ninth second on, while the busiest storage loop uses 70 to 90% of a core. Nearly all late steps are still the largest tenant's. Neither that nor the flood's cost is explained yet.

## Two mistakes in the drill
- **Its peak was a burst.** It came from four seconds on an empty log, with a third of the load's connections. With all of those, and once trims and passes over held tags run, the hosts sustain two thirds of that. So "60%" was 90%.
  The peak is still measured under one tenant, which gives the higher figure.
- **The functions took the storage loops' cores.** An open loop sends each call in a packet of its own for as long as it gets the CPU. Each host's three generators used about 1.4 cores, and its storage loop waited for a core for 30 to 40% of the time.
  They now run at a lower priority, also while the peak is measured. Nine hosts leave too few cores to give them their own.

## The largest tenant could not make up for a stall
In round 1, the tenant with 70% of the load had 63 to 83% of its steps late, and the one with 5% at most 2%. It is the heaviest, so it was blamed for any congestion, and [the intake](stalls-in-a-flood.md) gave it 32 requests a turn.
The same three closed loops made 129k, 127k and 112k steps a second as one tenant, and 108k, 92k and 44k as three (six busy cores, by turns). The last pair ran while the log was trimmed.

| way | verdict |
| --- | --- |
| Equal shares, as before | A tenant that uses more than half of a loop must lose steps to any flood. |
| A quota on the flooder | It needs an operator who knows of the flood beforehand. |
| Blame only work above a tenant's usual rate | A tenant that fills a loop would shut newcomers out. |
| **A steady tenant's work counts a quarter, and isn't deferred** | Built. A load becomes usual only while it isn't blamed, so a long flood earns nothing. One request in 31 is sampled. |

Two more rules came from reading the code after round 2. Copies and passes over held tags take a fixed amount of each turn, so the intake's fixed parts starved requests just when turns were long. A line now also gets as much time as that work took.
And a loop that has just taken a shard over has no history, or too low a one, so for four seconds it accepts any rise of a tenant that was steady.

## Moves
Growth moved one replica at a time, and a drain moved all at once. A copy runs at four times its shard's rate at least, so in the shrink the three remaining storage loops were at 100% of a core. Both now move a quarter of the shards at a time.
Fewer would mean more rounds, and each reads the sources' whole logs: on disk, growth read up to 1 GB/s. Repairs aren't limited.

Giving each shard one new replica per round would have been simpler, but it scatters the shards over the new nodes, which then all talk to each other. So all of a shard's replicas move together, and it has six for a while.
The old search also tried only the lightest node of all, and stopped if that one's domain was even already.

Load is the rate of a shard's ordered entries, which the leader knows without any new report. It becomes a whole weight, which is 1 for all shards under an even load, so noise moves nothing. Reads and bytes aren't counted.

## Restarts
`status --check` passed about a second after a restart, and primaries return only after two. So all three hosts were cold at once, and the second and third rounds of restarts cost three to twelve times the first.
The check now fails for five seconds after a restarted storage node has caught up, unless the cluster has under 10,000 appends a second.

## The timed cases on that machine
These ran once each on 16 cores, with the code of round 2.

| case | result | target |
| --- | --- | --- |
| `reconnections-outlast-a-restart` | The offered rate was back 2 s after the engines, and the median step was calm after 7 s. | 5 s |
| `flood-outlasts-its-cause` | 97% of the peak ended. From 5 s after the flood, at least 90% of the steps ended within a second, but the p99 was over a second until 10 s after it. | 80%; calm after 5 s |
| `quiet-tenant-starves` | All of its load, with an append p99 of 8.2 ms against 2.4 in calm. | twice calm |

The late steps after a flood are probably its own backlog, which the clients keep until their timeout of 10 s.

Two stories of `Floods` exceed their limits in 5 and 2 of 40 other seeds, and without steady tenants in 5 and 4 (simulated). I guessed that credits shrink too slowly when a round takes 100 ms. Halving them after such a round made that 9 and 2, so it was dropped.

## What many shards cost three small hosts
Each host had one storage loop and two busy cores, with TLS and held shipments. The CPU is the mean of six closed loops of four seconds, which differed by up to 40%.

| shards | 16 | 96 | 240 |
| --- | --- | --- | --- |
| an idle storage node: percent of a core; MB | 0.7; 41 | 0.9; 44 | 1.5; 46 |
| storage's CPU a step, µs | 14.7 | 14.5 | 19.6 |

With 256 shards, the drill's three hosts also couldn't make up for a restart. So `metalog config` doesn't yet choose that many, though 10M steps a second would need them.

## Walks through the held tags
Release 0.5.0 could no longer make up for a restart. It had also measured a higher peak in some runs, so the first trial gave both commits one rate: 131,600 steps a second, on a quiet 32-core machine with data in memory. Each column is one run of the nine restarts.

| | 9bb59d4a, after measuring its peak | 9bb59d4a, with `--peak` | 0.5.0, after measuring its peak | 0.5.0, with `--peak` |
| --- | --- | --- | --- | --- |
| late seconds | 0.10 | 0.05 | 38.2 | 23.8 |
| the three storage loops, in percent of a core | 169 | 156 | 231 | 237 |
| of that, listing held tags | none | none | 76 | 86 |
| the index's checkpoints a second; its files | | 0.65; 16 | 108; 175 | 189; 151 |

The rate was not the cause, and nor were my other guesses: reading the held files at a start, witnesses, or the window of IDs. The profile made a bisection needless.
Since 0.5.0, three engines [look for queues among the held tags](bugs/state/queue-metrics-vanish-at-a-restart.md) when they start. Each asked for page after page, and a page took longer the further storage fell behind, so no search ended before the next restart.
Each page also found postings that were only in memory, and asked for a checkpoint to sort them. The many small files then slowed every lookup, among them the search's own.

| way | verdict |
| --- | --- |
| **A pause of a second after each page that doesn't end its shard** | Built. A cluster with up to 256 held tags on each shard is searched at once, as before. A million take about an hour. |
| A pause in proportion to the page's time | A page that waits for a restarting shard would stop the search for minutes. |
| **A scan asks for a checkpoint only once a sixteenth of a table is unwritten** | Built. It also covers `metalog holds`, the console and the quotas' census. |
| A tag that lists the queues | It would make the search needless, but it needs a format, must forget deleted and erased queues, and lacks those of 0.5.0. Not built. |

**Those two weren't enough,** though the profile had seemed to say so. One run each cost 22.0 with the rule on checkpoints alone, 16.5 with the pause alone, and 18.4 and 5.9 with both, and listing still took 54% of a core. A count of pages then showed 44 a second, where the pauses allow three. I should have counted first.

| further cause | fix | gain (counted in six restarts on four busy cores) |
| --- | --- | --- |
| Every engine without functions walked all held tags at its start, [to look for schedules](bugs/dispatcher/schedule-stops-without-a-function.md), and began again after any error. | It walks only if a schedule was announced, or dispatchers hold the notes. One page tells that. | 200 pages in place of 1,981 |
| A page was made again whenever any load of the loop had finished, so a longer queue at the disk made it dearer. | A page that waits is kept, and goes on where it stopped. | 6.3 and 9.8 ms a page, against 9.2 and 15.1 |

With all four, at the same rate on the quiet machine, the nine restarts cost **0.18 and 0.09** late seconds, and the storage loops took 173% of a core. With job threads at their [old, lower priority](load-is-no-failure.md#failovers-in-a-flood), one run cost 0.006.
The whole drill still misses its target. One run, which measured a peak of only 184,000, had cost 30.8 when its time ran out in the shrink: 1.0 for the restarts, 8.1 for growth, 1.4 for the flood, 0.04 for the lost domain and 20.3 for shrinking. Why that peak was a sixth lower than in three earlier runs is unknown.

At first a trimmed announcement counted as none, and a model acting as second reader showed that a trim just after a schedule's setting then hid it for good. Now only a forgetting in that half second does. Any function or any change of a schedule then finds it.
A kept page answers with the coverage that it had when it was begun, so the engine judges it like a slow answer. Trims, erasures and releases that come later may or may not show, as between two pages.

**For a scheduler in storage:** A listing that a user or the quotas' census asks for is still unpaced, and its looks are charged to nobody. Each page scans 4,096 tags to give at most 256.
In the shrink's worst twelve seconds the nine storage loops took 470% of a core: 45 for passes, 31 for serving copies, 18 for reading copies back and 18 for scanning markers. Job threads took 141 more. The largest tenant again had nearly all late steps.
On three cores a host, the busiest generator thread runs or waits for a core 95 to 99% of the time, even in calm. So that figure shows a full host, and can't by itself blame the generator.
