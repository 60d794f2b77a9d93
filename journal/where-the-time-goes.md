# Where the time goes at full size

Every figure is measured, unless it says otherwise. Full size is 40,000 functions in a closed loop, with TLS and 200 shards, on 45 virtual machines whose traffic passes through tunnels.
Those are 18 racks of 8 cores, 24 storage nodes of 4, and 3 sequencers of 4. A rack has one engine, and a generator with 34 connections. This makes the table again:

```sh
bench/scale/launch.py --hosts hosts calm --binary $PWD/build/bin/metalog --dir /var/tmp/scale --secret-file $PWD/secret \
  --rate 0 --function-hosts 612 --warmup 6 --trim 4 --seconds 10 --skeleton "$PWD/build/bin/skeleton reporters=1 gateways=0 seconds=3"
```

In short, a step takes 1.7 to 2.3 times what its hops need on the loaded network, and 2.4 to 3.1 times on the idle one. [The second table](#the-third-cluster) is of the finished build, and [a list](#what-stands-in-the-way) says what stands in the way.

## The first cluster
The question was where a step's time goes, how far that is from the hardware's limit, and what this release (46ae4405) gains over 0.5.0.
One machine has no network delay, and fewer machines would hide the leader's load, so it took the whole shape.

**Its hosts were much busier than any earlier cluster's.** They stole 4 to 5 cores from five of the racks, and 1 to 2 from six storage nodes. We borrowed 23 more machines and kept the quietest 45, but that was useless: within two minutes three of the five quietest racks were among the noisiest.
So rates here are about 0.6 of [earlier clusters'](panel-of-witnesses.md#options), and only ratios carry over.

### The limit
A step has at least 11 hops between machines: two for each of 2.5 reads, and six for the append. It also waits for two syncs in a row. Datagrams and syncs that pass through no node give their cost. In a closed loop only the mean counts.

| ms | mean | median | 90% | p99 | last | steps/s | 10M steps take |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a bare round trip, idle | 3.2 | 2.4 | 5.2 | 16 | 36 | | |
| the same, under the load | 7.3 | 3.5 | 17 | 51 | 249 | | |
| a bare sync | 0.15 | 0.12 | 0.19 | 0.5 | 3.5 | | |
| **the limit:** 11 idle hops and 2 syncs (calculated) | 17.8 | | | | | 2.25M | 4.4 s |
| the same with hops under the load (calculated) | 40.3 | | | | | 0.99M | 10.1 s |
| the skeleton, which only sends the messages | 44.5 | | | | | 0.89M | 11.3 s |
| **a step** | **63.5** | 45 | 113 | 310 | 3,094 | **0.63M** | **16.0 s** |

So a step takes 3.6 times the idle network's limit, 1.6 times the loaded one's, and 1.4 times the skeleton's.

### The phases
One operation in 2,048 is traced. "Slowest 1%" is the leg's mean in the slowest 1% of whole operations. The machines' columns are of each one's mean, for the legs that end there.

| ms | mean | median | 90% | p99 | last | slowest 1% | machines: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| read: to the replica | 4.2 | 2.5 | 8.2 | 28 | 228 | 42 | 3.5 | 12.9 | 14.3 |
| back to the engine | 3.5 | 1.8 | 7.5 | 27 | 113 | 26 | 2.9 | 20.9 | 21.4 |
| waiting for the fence, or a second fetch | 1.7 | 0.2 | 3.6 | 16 | 329 | 45 | 1.6 | 6.6 | 14.9 |
| **a read** (2.5 in a step) | 9.5 | 5.9 | 18 | 57 | 381 | 113 | 8.0 | 41 | 62 |
| append: to the primary | 6.6 | 3.9 | 13 | 48 | 139 | 45 | 5.6 | 14.6 | 16.8 |
| to a follower | 4.4 | 1.6 | 6.3 | 90 | 183 | 100 | 1.9 | 8.9 | 32 |
| its sync | 1.3 | 0.8 | 2.4 | 9.7 | 20 | 1.9 | 1.2 | 2.3 | 5.4 |
| the report, until the cut | 7.0 | 6.8 | 12 | 17 | 83 | 8.9 | | | |
| the commit | 3.9 | 3.8 | 5.3 | 7.6 | 9.0 | 4.2 | | | |
| back to the engine | 5.0 | 3.7 | 7.9 | 33 | 138 | 20 | 4.4 | 20 | 36 |
| **an append** | 28.2 | 22 | 44 | 137 | 316 | 180 | 27 | 63 | 87 |
| the rest: between function and engine, and second shards | 11.7 | | | | | | | | |

| machines finish, in s | half | 90% | last |
| --- | --- | --- | --- |
| starting their nodes | 0.21 | 0.22 | 0.45 |
| 85,170 steps in each rack | 2.2 | 9.4 | 11.1 |

### What the loops did
| % of the time | computing | sending | receiving | awake, waiting for messages | asleep | waiting for a core* | syncs in flight* | a turn, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| engines | 33 | 32 | 9 | 17 | 9 | 2 | | 0.48 |
| storage | 44 | 11 | 3 | 34 | 7 | 7 | 0.9 | 0.17 |
| the leader | 29 | 12 | 3 | 55 | 1 | 3 | 0.6 | 0.05 |
| its followers | 12 | 5 | 2 | 0 | 81 | 2 | 0.4 | 0.05 |

\* These overlap the others. Time that the host stole counts as whatever the loop was doing. No loop ever waits for its disk, and storage's disks were 42% busy, at 42 MB/s.

### Why the last were last
They were slower machines, and had less work than the others. No fault was injected.

| | step, or mean leg, ms | cores stolen | bare round trip, ms | a fixed computation, ms | thousand messages/s |
| --- | --- | --- | --- | --- | --- |
| the median rack | 53 | 1.2 | 6.0 | 104 | 13.9 |
| the last three | 168 to 262 | 4.6 to 5.1 | 21 to 25 | 142 to 176 | 2.9 to 3.9 |
| the median storage node | 3.0 | 0.4 | 5.2 | 103 | 40 |
| the last three | 12.8 to 13.5 | 0.9 to 1.6 | 10 to 11 | 73 to 102 | 25 to 29 |

**So machines mostly wait, and for the slow ones among them.** Two waits are the system's own. A report waits for a frame to the leader, so that leg is twice a hop.
And the lead stays on a slow machine: with a leader that lost 1.1 to 1.6 cores, runs gave 458k and 539k, and with one that lost 0.1 to 0.3 they gave 700k and 750k.

### Beside 0.5.0, and beyond
These are single runs by turns, in thousands of steps/s. None had a wrong answer or a failed call.

| load | 0.5.0 | this release | ratio |
| --- | --- | --- | --- |
| serial, with a slow leader; with a quick one | 446; 498 | 539; 625 | 1.21; 1.26 |
| overlapped | 693 | 920 | 1.33 |
| held | 471 | 595 | 1.26 |
| 30% of the appends carry a depot's tag | 314 | 510 | 1.63 |
| held, with Pareto sizes, lengths and paces | | 641 | |
| 400,000 functions | | 1,242, with a read p99 of 1.6 s | |
| 80,000 functions, 5.4M held shipments, and no trim for 120 s | | 455, with a read p99 of 1.0 s | |

The last row is the hard case. Storage loops were 82% busy and the busiest 98%, at 43 µs a step against 21. Pages wrote 1.5 kB and read 1.7 kB for each step.
Engines then refuse work for the full loop's shards, and calls waited for up to 19 s.

The three failures ran at 400,000 steps/s, and no history had a breach. Steps were back at once after the leader was killed, and 100 ms after it was paused. The machines have no firewall, so it wasn't cut off.
Other work kept twice its calm p99 with a shard paused, and 1.25 times beside a hot tag. But calm's own p99 was 130 ms to 1.4 s, so those bounds say little here.

### Variants
A throwaway build took the next variant each second, in a shuffled order. Each figure is the mean of 5 to 10 ratios to the defaults in the same round, with its standard error.

| variant | serial, two runs | overlapped |
| --- | --- | --- |
| a thread writes to the engine's clients | +4% ± 3; 0% ± 9 | +4% ± 2 |
| two such threads, and one for its peers | +3% ± 4 | −6% ± 3, with one on every node |
| one, and on every node one for its peers | +3% ± 4 | |
| **reports get 36 frames, or 24,** in place of 12 | +8% ± 4; +8% ± 5 | +5% ± 2 |
| they get 48 | −2% ± 6 | |
| more of all frames and cuts too | +5% ± 4; +9% ± 7 | |
| no gateways | +1% ± 4 | +1%, over 24 frames |
| sequencers always poll; no loop polls | +2% ± 4; −1% ± 5 | |

A thread for writes had to gain 8%, so it isn't kept.

## The second cluster
The question was whether the lead finds the steadiest sequencer on real hosts, and what frames and gateways gain by heeding slow machines less. The simulator has no hosts that steal time.
Its hosts were as busy as the first's.

### The lead goes to the steadiest sequencer
The rule on [slow nodes](slow-nodes.md) wants a leader to be slower than both followers, by 25 ms at its worst. A leader whose mean round trip is 2 to 5 ms longer passes that, and costs a third of the steps, because every step waits for its machine about nine times.

| option | verdict |
| --- | --- |
| Read the stolen time from the kernel. | It misses a noisy network, and the simulator has none. Not built. |
| Let each sequencer lead for a while, and keep the best. | The hosts' noise moves within minutes, so the trials would never end. Not built. |
| Compare the mean round trips. | The lead would go to the middle of three regions, and away from the engines. Not built. |
| **Compare each round trip's mean less its shortest, as a third sequencer sees them.** | Built, for 12 storage nodes or more. It uses the timings that are sent anyway. |

The first run without the rule gave 392k. The next, with it and otherwise the same settings, gave 592k. The lead moved once in each of five runs, always to the sequencer with the least stolen time, and then stayed for up to 150 s.
I had feared that the load of leading would pass for jitter, but it added at most 0.5 ms. If it ever does, the lead goes round once, and then each sequencer waits a minute or more.

The first version sent timings at once, past the frames. That took a step from 249 to 317 ms when the sequencers were short of packets (simulated), so the rule now subtracts the wait for a frame.

### Frames and gateways
These are means of 31 ratios for the frames, and of 15 for the gateways.

| variant | gain |
| --- | --- |
| **reports get 24 frames** | **+4.8% ± 1.6** |
| a role's round trip leaves its slower half out, so that slow racks don't widen the gaps of quick ones | +4.0% ± 1.3 alone, and +1.2% over 24 frames |
| the leader and the engines get twice the frames | +2.0% over 24 frames |
| a thread writes to the engine's clients | +2.2% over 24 frames |
| engines always poll | +1.9% over 24 frames |
| engines leave a gateway at 1.7, 1.4 or 1.15 times the median round trip, and five times sooner | +4% ± 3; +2% ± 3; +1% ± 3 |

Only the first is kept. It costs 11% of a step when the sequencers are short of packets (simulated).

### A weak storage node kept its primaries
The hard case ran again, for 30 s each, with 80,000 functions and 5.4M held shipments.

| | thousand steps/s | append p99, ms | the weakest storage node |
| --- | --- | --- | --- |
| 0.5.0 | 640 | 151 | lost its primaries |
| this release | 386; 398 with eight times the memory for pages | 789; 914 | had 2; 8 |
| without pages | 585, and 90 to 250 for its last 4 s | 629 | kept all 8 |

**That is a regression, and I first blamed the wrong half of it.** The weak node deferred nearly every request, against one in twenty at the median, and served a third of the median's work. But requests wait in a line of their own, so its reports were on time and it didn't look slow.
In a closed loop all functions then gather at its shards.

Moving primaries off any loop with a line would bring back the failovers that floods used to cause. So each loop now tells the leader its work and the share of its requests that waited. It counts as slow if a third of them wait although most loops do more with ease. A hot shard's loop does more than the others, and in a flood all have lines.
With one of six loops five times slower, the rate went from 56,000 steps a second to 92,000 (simulated). The node gets its primaries back after each probation, as any slow one does.

Neither rule stores anything or changes what a move does, so trims, holds, erasures, restores, quotas and late attempts meet only the handovers and failovers that they met before. Both messages wait for cluster version 3. The random runs have both.

## The third cluster
The question was what a39572b4 gets by turns with 0.5.0, and whether the rule for weak nodes works on real ones. The hosts were a little quieter. Runs had 10 s of warm-up.

### Beside 0.5.0
These are thousands of steps/s, in the order of the runs. None had a wrong answer or a failed call.

| load | 0.5.0 | a39572b4 | each pair's ratio | target |
| --- | --- | --- | --- | --- |
| serial | 733; 586; 539 | 907; 856; 741 | 1.24; 1.46; 1.37 | 1.4: narrowly missed by the pairs' median, and met by the medians' ratio of 1.46 |
| overlapped | 785; 700; 903 | 1,165; 1,046; 1,214 | 1.49; 1.49; 1.34 | 2M: missed |
| held | 546; 507; 366 | 663; 659; 763 | 1.21; 1.30; 2.08 | |
| the skeleton, before each serial pair | | 1,218; 1,351; 744 | | |
| 160,000 functions | 1,063 | 1,054 | 0.99 | |
| 80,000 functions and 5.4M held shipments | 662 | 370, and 408 without the rule for weak nodes | **0.56** | |

The lead moved in none of the serial runs, since the leader was steady from the start. So those ratios have no gain from that rule.

### The second table
It is of the middle serial run.

| ms | mean | median | 90% | p99 | last | steps/s | 10M steps take |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a bare round trip, idle | 2.7 | 2.4 | 3.8 | 7.2 | 17 | | |
| the same, under the load | 4.8 | 3.3 | 9.5 | 24 | 61 | | |
| a bare sync | 0.15 | 0.12 | 0.22 | 0.5 | 1.8 | | |
| **the limit:** 11 idle hops and 2 syncs (calculated) | 14.9 | | | | | 2.68M | 3.7 s |
| the same with hops under the load (calculated) | 26.8 | | | | | 1.49M | 6.7 s |
| the skeleton | 29.5 | | | | | 1.35M | 7.4 s |
| **a step** | **46.4** | 41 | 69 | 134 | 514 | **0.86M** | **11.7 s** |

| ms | mean | median | 90% | p99 | last | slowest 1% | machines: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| read: to the replica | 3.3 | 2.6 | 5.8 | 13 | 73 | 18 | 3.2 | 6.8 | 20.9 |
| back to the engine | 3.0 | 2.3 | 5.7 | 14 | 68 | 17 | 3.0 | 4.9 | 11.9 |
| waiting for the fence, or a second fetch | 0.8 | 0 | 2.4 | 6.4 | 42 | 3.8 | 0.7 | 0.9 | 2.4 |
| **a read** | 7.1 | 5.8 | 12 | 27 | 112 | 39 | 7.1 | 10.4 | 26 |
| append: to the primary | 5.8 | 4.4 | 10 | 29 | 50 | 25 | 5.3 | 7.3 | 14.0 |
| to a follower | 2.5 | 1.9 | 4.4 | 11 | 24 | 6.4 | 2.2 | 4.8 | 6.1 |
| its sync | 0.9 | 0.7 | 1.9 | 5.2 | 11 | 2.9 | 0.9 | 1.9 | 3.3 |
| the report, until the cut | 4.1 | 4.1 | 6.4 | 9.3 | 17 | 6.9 | | | |
| the commit | 3.8 | 3.7 | 5.1 | 7.2 | 9.8 | 4.2 | | | |
| back to the engine | 3.9 | 3.4 | 6.3 | 14 | 44 | 9.3 | 3.8 | 6.1 | 14.1 |
| **an append** | 21.0 | 19 | 30 | 49 | 75 | 55 | 21 | 25 | 39 |
| the rest | 7.6 | | | | | | | | |

Half of the racks had done 173,087 steps each after 3.6 s, 90% after 6.2 s, and the last after 10.3 s. All nodes had started within 0.25 s.

| % of the time | computing | sending | receiving | awake, waiting for messages | asleep | waiting for a core | syncs in flight | a turn, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| engines | 37 | 36 | 11 | 12 | 4 | 1 | | 0.26 |
| storage | 52 | 13 | 4 | 27 | 4 | 9 | 0.8 | 0.24 |
| the leader | 29 | 12 | 3 | 55 | 1 | 3 | 0.4 | 0.03 |
| its followers | 14 | 6 | 2 | 1 | 78 | 3 | 0.3 | 0.05 |

The last were again slower machines with less work. The last rack's step took 128 ms against the median's 44. It lost 4.7 cores against 1.0, and its bare round trip took 15 ms against 4.5.
The legs to the last two storage nodes took 9 and 14 ms against 3.1. They lost about 2 cores against 0.3.

### Weak nodes
One storage node was confined to a core that it shared with two busy loops, under 80,000 functions. These are two runs of each, by turns.

| | thousand steps/s | append p99, ms | read p99, ms | retries |
| --- | --- | --- | --- | --- |
| 0.5.0 | 887; 946 | 113; 114 | 52; 55 | 708; 40,535 |
| without the rule | 954; 832 | 136; 191 | 132; 243 | 67,844; 197,699 |
| **with it** | 988; 1,142 | 107; 80 | 104; 67 | 22,060; 10,732 |

The node had no primaries at the end of the first run with the rule, and eight at the end of the second, so only the first clearly shows the rule at work. 0.5.0 kept them in both.

**But it didn't cure the hard case.** There two of one group's three machines were weak, and nothing moved, since every cut needs one of them. They were 86 and 95% busy with 13,000 appends a second each.
Most of that loss is the pages' CPU. The median loop did 16,000 appends and 43,000 fetches a second at 77% busy, where 0.5.0's did 28,000 and 70,000 at 81%. On a young log whose tags have a few records each, pages cost that and save nothing yet.

### The failures
At 400,000 steps/s, once each, no history had a breach. Steps were back at once after the leader's kill, and 100 ms after its pause, and a scan of 3.6M records found no gap.
With a shard paused, other work's p99 rose by at most a fifth. A paused primary's work waited 271 ms, against 193 in calm, which misses 250. The hot tag's bounds were missed in one second of 17.

## An idle append on separate machines
Seven small machines ran seven pairs by turns. The medians were 10.9 to 24.6 ms with 0.5.0, and 9.6 to 23.3 with 070740fc. The pairs' ratios ran from 0.61 to 1.25, so these hosts can't show whether it is 0.75. By its hops it should be about that: 6 or 7 against 8 or 9 (counted).

## What stands in the way
1. **The hops, at what they cost under load.** Eleven need 26.8 of the step's 46.4 ms, and 2M steps a second would need a whole step in 20. Even the skeleton, with no engines, disks or TLS, stayed under 1.4M.
2. **Machines that their hosts keep waiting.** They are why a loaded round trip's mean is 4.8 ms and its median 3.3. The lead and a weak node's primaries now move. A slow rack's functions run on it, so they can't, and leaving slow gateways sooner gained nothing clear.
3. **The way between function and engine,** with second shards, is 7.6 ms. Engines spend 47% of their time in socket calls, but a thread for the writes gained 2%. Over loopback those calls also do the receiver's work, which a real rack's engine wouldn't.
4. **Gateways and frames** are most of the other 12 ms. Every variant of them is within 2% of the defaults now.
5. **With four times the functions,** this release is no faster than 0.5.0, and its read p99 is 747 ms against 178. The likely cause is the slowest group of replicas, where functions gather. Moving replicas, and not only primaries, off weak machines is the next thing to try.

## The fourth cluster
With 160,000 functions, primaries had left three nodes that were only a little weaker than the median, and their heirs were over 90% busy. The question was whether the rule for weak nodes needs a margin. That takes real hosts' mix of speeds.
These hosts were much quieter than the first three clusters'. The figures are thousands of steps/s, by turns.

| load | the rule as built | only if most loops do 1.5 times as much | no rule |
| --- | --- | --- | --- |
| 160,000 functions, which fills storage | 1,740; 1,764; 1,717 | 1,824; 1,966; 1,654 | 2,007; 1,883; 1,899 |
| 80,000, and one node shares a core with two busy loops | 1,786; 1,680 | 1,633; 607 | 1,494; 890 |

**So it is a trade-off.** On a full cluster of uneven machines the rule moves primaries that had better stay, and costs 9%. With one really weak machine it gains 20 to 90%, and takes the reads' p99.9 from 0.8 to 2.9 s down to 0.1.
The margin loses that gain, since in a closed loop the others do little more than the weak one. So the rule stays as built. Asking that the heirs have room is the next thing to try.

## The fifth cluster
The question was whether quieter hosts let overlapped calls reach 2M, and what the serial step gains there.
But its hosts were the busiest of all, with an idle round trip of 4.6 to 5.0 ms, so the first half stays open. The figures are thousands of steps/s, and no answer was wrong.

| load | 0.5.0 | 22cff95f | each pair's ratio |
| --- | --- | --- | --- |
| serial | 349; 325; 406 | 540; 601; 617 | 1.55; 1.85; 1.52 |
| overlapped | 652; 380; 846 | 719; 848; 1,086 | 1.10; 2.23; 1.28 |

Over both clusters' six pairs, the serial step's median ratio is 1.49, which meets the target of 1.4. Two pairs were under it. The five clusters and the small one took 298 core-hours.
