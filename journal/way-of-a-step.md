# The way of a step on many machines

## The problem
40,000 functions in a closed loop get 40,000 divided by the step's time. With 600 engines, 0.2.0's step took 54 to 66 ms where 2M a second
needs 20. The cluster had the capacity, so the time was waiting. A skeleton that only sends the step's messages is the yardstick.

Every figure here is measured, in one run of 4 to 8 s unless it says otherwise, on virtual machines whose traffic passes through tunnels, with TLS.
Two runs of one build a minute apart differ by up to 15%, as the hosts' other tenants come and go. So **a gain under 10% is only a lean**.
"18 × 24" is racks × storage nodes. Each rack has 8 cores, a relay, its share of the engines and a generator.

| cluster | storage; sequencers | idle round trip | skeleton's best | skeleton at 18 × 24, counting f+1 reports |
| --- | --- | --- | --- | --- |
| C | 3 cores; 4 | 1.7–1.9 ms | 1.63M, at 12 × 12 | 1.14M |
| D | 6 cores; 6 | 2.0–2.1 | 1.37M, at 12 × 12 | 1.13M |
| E: 3 × 6, 100 engines, 6,000 functions | 5 cores; 2 | 2.2–2.6 | 272k | |

## Seeing the time
Each node notes when one operation in 2,048 passes, chosen by its token or its offset, so no message grew. The legs' means, in ms, on D at 18 × 24 and 806k steps/s:

| read, 2.5 in a step | | append | |
| --- | --- | --- | --- |
| engine to relay | 0.9 | engine to primary, through relay and door | 5.9 |
| relay to replica | 3.3 | to a follower | 2.9 |
| back to the relay | 2.4 | its sync | 1.2 |
| to the engine | 0.9 | report, until the cut | 4.4 |
| waiting for the fence, or a second fetch | 1.1 | commit | 3.1 |
| | | to the relay | 3.1 |
| | | to the engine | 0.9 |
| in the engine | 8.6 | | 21.5 |

That makes 43 ms. The step took 49.6: the rest is 3.5 trips between function and engine at about 1.6 ms, and the 2% of appends that span shards, which take twice as long.
A hop between machines costs 2.4 to 3.3 ms. A bare datagram under the same load takes 1.5 at the median and 5.5 at p99, one way. The frame gathers for about 0.6,
and the receiver is in another turn for 0.3.

## The three largest parts, and what was tried on each
### Hops between machines: 14 ms in reads, 9 in an append's way to its replicas
| attempt | result |
| --- | --- |
| A relay in the engine's own rack | Kept. Its own gain was not measured. On 0.2.0, together with other paces, it took 602k to 815k. |
| [Frames](frames.md) in place of paces | Kept. On C at 24 × 48, 24 frames for each role gave 696k, and 64 gave 708k. On D, 96 gave 614k against 677k for 48, and 28 gave 806k against 774k. It is 36. |
| Suspicion that needs several round trips of lag | Kept. A twitchy one sent traffic past the doors, which made more packets and more suspicion: 560–637k against 863k on C. |
| Frames shared by the square root of each connection's messages | Kept. With equal shares, 33 connections that carried a link now and then counted as busy, and doors got a frame every 4.6 ms. At 18 × 36 the way to a replica fell from 4.9–5.5 ms to 3.6, and 594k became 632k. Nothing changed at 18 × 24. |
| Patience with late hints | Kept. A report that rides can overtake its hints, and then three replicas each asked three about an open link. Frames between storage nodes fell from 4,450 a second to 3,350, and the rate didn't move (708k, 719k). |
| No sleep between turns when peers are far | Kept: 677k to 710k, and 676k to 719k. |
| Two loops on each storage node | Lost: 557k at 18 × 18. Each loop has its own frames, and a machine's packets are what is scarce. |
| More, smaller machines | Lost: 542k at 24 × 36 and 594k at 18 × 36, against 677k at 18 × 24. |
| One connection for two processes | Not built. Nodes do best with one loop here, and then there is only one. |

### Ordering: 10.6 ms of an append, and the fence of every read
| attempt | result |
| --- | --- |
| Every report straight to the leader | Lost: 745k against 863k on C. The leader's tunnel filled at 62,000 steps/s, and a fence took 7 ms. |
| Reports that take the first frame toward the leader, mostly an answer to a relay | Kept. It adds a hop and no packet. |
| Cuts that ride on fences' answers, and several cuts in flight | Kept. |
| The leader writes to only two followers | Lost: a commit took 3.8 ms against 3.2. |
| One member forwards its group's reports | Not built. It is the same extra hop as riding, and saves 0.2 to 0.3 ms at best (estimated). |
| Sequencers tell relays what they have accepted | Not built. An append would save a hop of 1.5 ms, but each of its 2.5 fences would have to reach the last proposed entry, which costs more (estimated). |

### Inside the rack: 12 ms of a step
An engine's turn costs 45 to 50 µs with cold caches, and its profile is flat: the largest function has 2%. A relay spends 29% of its time in the
interrupts that wake its 33 engines. Each waking then waits 0.12 ms for a core.

| attempt | result |
| --- | --- |
| Unix sockets between nodes of one host; one ring of streaks for all shards | Kept. |
| The relay writes to its engines once for each fence | Lost: 725k to 704k on C. |
| Engines that sleep up to 1 ms between turns | Lost: 106k against 114k on E. |
| Engines under `SCHED_BATCH`, so that they don't preempt the relay | 123–127k against 96–114k on E, but 664k against 677k on D. Beside functions that use their cores it would delay every answer by a time slice. Dropped. |
| Engines at a lower priority | No change: 115k on E. |
| No hints for 100 engines | 84 µs of engine a step against 105, at the same rate. Engines now stop taking them at 16 records for each read, not 32. |
| 12 racks of 50 engines | 727k against 774–806k. The rack's legs doubled. |
| **One large engine for each rack** | **968k** against 774–806k on D, at 49 µs a step against 116. Hints then pay, and save 42% of the fetches. Its functions were on the same machine, so a real rack's switch is not in that figure. |

The last row bounds what anything in the rack can gain with 600 engines: about a fifth. On E, going from 100 engines to 6 gained 6 to 13%.
So a second thread for the relay's writes was not built.

## At 2M steps a second
On three further clusters with 24 racks and 36 to 54 storage nodes, whose idle round trips were 1.7 to 2.3 ms:

- **A storage loop is the limit.** With 36 nodes each was 77 to 96% busy. A step costs 14 µs there when saturated, against 7 on one machine: TLS, TCP, and 2.5 fetches instead of 1.4.
  Two loops on each node were worse again, with append p99 at 247 ms against 82. 36 nodes peaked at 2.8M, and 48 or 54 at 2.9M.
- **A late follower pulled what its stream was bringing.** One group fell 25 MB behind, pulled 19 MB/s on top, and failed over in circles. Append p99 was 184 ms. A follower now stops
  pulling when its stream is whole, and allows for its peer's round trip. On the next cluster, pulls at that load were 0.2 MB/s in all against 50, and p99 was 73 ms. The clusters differ,
  so that isn't all the change's doing. A sudden burst is still pulled once.
- **Credits starve the busiest shard on a noisy network.** Where a bare datagram's p99 was 45 ms, read p99.9 was 0.3 to 2.2 s, and the hot tag got 133,000 reads a second of 200,000, with a p99 of 7 s.
  Any queue on the way shrinks a shard's credit, down to four requests, and each engine needs about 17 in flight for that tag. A floor of 64 carried all 200,000 at a p99 of 348 ms,
  against 111,000 at 6 s in the next run, but it failed three stories of overload. A hot tag's fetch now costs a sixteenth, since the relay merges it: all 200,000, at 160 ms.
  **Other reads still have a p99.9 of 0.9 to 3 s there.** In the simulator, when every hop goes from 0.5 to 6 ms, one engine's 4,000 appends a second to a shard starve too, as the
  longer way is believed only slowly. The credit should answer to the shard's own queue, or compare shards.
- At the peak with only 3 s of the log kept, one overloaded group held appends for longer than that, and 38 were told `trimmed`. The benchmark now counts those as errors, and not as wrong.
- Start-up's noise passed for a slow node, and moved the lead or some primaries in the first two seconds of most runs. [See why](slow-nodes.md#at-start-up).
- 0.2.0 carried 521,000 of 2M offered in this shape, probably because its engines don't prefer their own rack's relay.

## The final series, and what the skeleton says is left
Cluster F had the noisiest hosts so far: an idle round trip of 1.7 to 4.3 ms, and a tenth of each machine's busy time stolen. Three runs of 60 s at bfa166e gave 653k, 637k and 591k at 18 × 24.
The first one's trace accounts for its step of 60.9 ms:

| | ms |
| --- | --- |
| a read: 1.05 to the relay, 4.52 to the replica, 3.88 back, 1.36 to the engine, 1.00 for the fence or a second fetch | 11.8, and 29.5 for 2.5 |
| an append: 8.06 until written, 3.71 copied, 1.47 synced, 4.65 cut, 2.81 committed, 3.93 at the relay, 1.35 done | 26.0 |
| 2% of appends span shards, and take 25 ms more | 0.5 |
| the remainder: 3.5 trips between function and engine, at 1.4 ms | 4.9 |

The skeleton ran just before each. In thousands of steps a second:

| skeleton | before run 1 | 2 | 3 |
| --- | --- | --- | --- |
| 18 × 24, counting f+1 reports as the product does | 607 | 622 | |
| the same, and sequencers tell relays what they have accepted | 567 | 713 | |
| the same, with 3.4 ms for the way between function and engine | 587 | | |
| 18 × 24, one report for each shard | 910 | 743 | 851 |
| the same, without doors | 874 | | |
| 18 × 12, one report | 917 | 815 | 968 |
| 12 × 12, one report | 757 | 1,010 | 1,070 |

So the product is at 55 to 71% of the best. The best rows differ from it in three ways. They have no engines, whose legs are 13 ms of the step. Twelve storage nodes can't carry real work: 24 are 75% busy.
And one follower reports for its group, straight to the leader. That spares the leader's tunnel, which the first row fills. The product's riding reports spare it too, but take 4.65 ms where a hop takes about 3.
Sequencers that tell relays directly lost once and won once, which is noise, so that stays unbuilt. Half the storage nodes gave the skeleton 1 to 14%, which bounds what one connection for two processes could gain.

Also tried on real machines, with no gain beyond noise, at 3 × 6: pinning the relay, raising its priority, running engines at idle priority, and three threads in the generator.
The guests' kernels pack waking tasks onto few cores, so a rack's engines wait for each other while a core is free.

**The peak and the scans are bound by the network here.** One plain TCP stream into a rack carried 192 MB/s. A rack already receives about 100 MB/s at 2M (estimated from what storage sends). 30 racks and 66 storage nodes did 3.8M in a flood.
At 2M a storage loop's profile is 13% sockets, 11% page faults, 9% AES and 7% links. The faults are first touches of the ring of recent records, and were not removed.

**Marks alone don't serve a hot tag.** I had removed its fetches' lower cost as a special case. Then 191,000 of 200,000 reads a second were served, at a p99 of 3 s. The missing 4% were one rack's share.
A story showed how that can be: behind a relay that always has a queue, every credit falls to four requests, and only the hot tag needs more. With the lower cost back, two runs on the next cluster served all, at a p99 of 203 and 273 ms.
The run of the older build between them broke off, so the comparison is across clusters. In the noisier run the main load's appends waited for up to 8 s, and 5,300 were told `trimmed`; I didn't find which shard's they were.

**Retries after a lost leader.** With the clients' default of a second, hardly any function retries during an election. With 200 ms at 2M there were 2.5M retries in 20 s, and with 100 ms in a closed loop of 40,000 there were 185,000.
Both times the rate was back within 300 ms, and the history had no breach.

## Fixed costs of an engine
Its HTTP thread and its acceptor woke 300 times a second to date requests, which was 10,000 wakings a second in a rack. They now look only after a trim, or while HTTP is in use.
Its tag cache is now 8 MiB, touched at boot, and not 64. In three alternating pairs on each of four 8-core machines, that changed neither the rate nor the CPU beyond noise.

## Wrong guesses
- That the rack was the gap. It is the largest user of CPU, but with it gone the product still had only half of the skeleton's rate on E.
  The gap is about a millisecond at each of a dozen hops, and two syncs that the skeleton doesn't have.
- That packets were the frames that I had planned. Counting them by connection showed that half of a storage node's were for the 2% of appends with links.
- That a machine has the cores that it shows. The tunnel's work on the host is charged to it, so 3-core storage nodes were throttled at 2.15.
