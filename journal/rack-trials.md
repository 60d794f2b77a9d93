# A step on 18 racks

## The question
With one engine in each of 18 racks, what do 40,000 functions get beside 0.3.0, and which waits on a step's way can go? The aim was 1.75 times 0.3.0 with 600 engines.
The simulator had not predicted real machines here, and fewer machines would hide the leader's load, so this took the whole shape.

All figures are measured, with TLS and 200 shards, on virtual machines whose traffic passes through tunnels: 18 racks of 8 cores, 24 storage nodes of 4, and sequencers of 4. The idle round trip was 1.4 to 2.6 ms,
and the hosts took 0.3 to 0.9 of a core from each machine. A rack's generator runs on its engine's machine, with 34 TLS connections that stand for hosts.

## Where the time goes
The means of the traced legs, in ms, at 486627c0 with three sequencers:

| | 40,000 functions | 4,000 | 40,000, overlapped |
| --- | --- | --- | --- |
| steps a second | 1.00M | 0.12M | 1.34M |
| a read: to the replica; back; waiting for the fence | 3.4; 2.4; 0.6 | 1.9; 1.5; 1.5 | 6.3; 3.5; 1.0 |
| an append: written; copied; synced | 5.2; 2.3; 1.0 | 3.1; 1.2; 0.7 | 7.9; 2.9; 1.2 |
| then cut; committed; back at the engine | 4.6; 1.9; 2.8 | 4.3; 2.9; 2.6 | 6.0; 2.4; 4.1 |
| the rest, mostly between function and engine | 6.1 | 5.4 | 5.0 |
| the step | 39.7 | 32.5 | 29.5 |

**At a tenth of the load a step still takes 32.5 ms, and the aim needs 24.** A bare datagram's round trip took 2.1 to 2.8 ms at the median, and about 12 at p99. A step has 12.7 hops between machines, which makes 17 ms
at the median before any frame, turn or sync. So no saving of CPU reaches the aim on this network. Engines and storage loops were 80 to 90% busy, but 57% at a tenth of the load, since most of their cost is for each write.

## Settings, changed within a run
Two runs of one build differ by a tenth, which hides most gains. So a throwaway build had all nodes take the next variant each second, by the wall clock and in a changing order.
Each figure is the mean of 6 to 10 such seconds, against the defaults in the same run. Its standard error is 2 to 4%.

| variant | serial | overlapped |
| --- | --- | --- |
| **all loops poll, and don't sleep** | **+10%** | |
| only storage loops; only sequencers | +2%; +1% | |
| **links ride through the engines** | +1% | |
| that, with twice the frames among replicas | +1% | **+6%** |
| links ride, and appends go straight to their primaries | −2%, with half the frames | +12% |
| appends go straight, alone | −3% | |
| links ride, and reports go straight to the leader in 24, 48 or 72 frames | +2%; not run; −6% | +7% with 48 |
| reports go straight in 48 frames, alone | −5% | |
| twice the fences | −7% | |
| twice the cuts in flight | −2% | |
| both, with a shorter pause between cuts | −3% | +2% |
| half the frames to gateways | −3% | |
| the engine takes a turn every 0.8 ms; 1.5 ms | −4%; −10% | |
| a storage loop takes one every 0.6 ms; 1 ms | −2%; −6% | |

Whatever gives the leader more frames loses what it saves. Polling gains because every hop otherwise waits for an idle virtual core to be woken.
So a loop with distant peers now polls while it is over a quarter busy, which the following sequencers about are. It backs off when a look loses the core. That rule replaced the throwaway's, which always polled.
Links now ride too. Gateways stay, since going past them helps only the overlapped step, and triples an engine's peers.

## Whole runs
These took 5 s each, so a tenth is noise.

| | M steps a second | servers' µs a step |
| --- | --- | --- |
| 0.3.0 with 600 engines and five sequencers | 0.94, 0.93 | 90, 92 |
| an engine in each rack | 1.00, 1.02, 0.98, 1.06 | 35 to 37 |
| with five sequencers, over 35 s of small variants | 0.98 | 36 |
| with a relay beside it | 0.97 | 45 |
| its functions on Unix sockets | 1.17 | 28 |
| two loops in each engine; in each storage node | 0.88; 0.87 | 49; 50 |
| 24 shards | 1.01 | 34 |
| records of 32 bytes | 0.88 | 38 |
| CUBIC in place of the machines' BBR | 1.03, 0.94 | 36 |

Five sequencers commit about 1 ms later than three, which didn't show in the rate. Earlier figures for this shape had one Unix socket in each rack. The 34 TLS connections cost an engine 31,000 writes a second,
and over loopback each also pays for its receiver's kernel work.

## Wrong guesses
- That the leg to the cut could be halved by dropping its hop through an engine. The wait for one of the leader's scarce frames is as long.
- That bytes, or BBR's pacing, held frames back.

## The finished build, on a second cluster
The question was what dd0efbdd gets by turns with 0.3.0, and whether its history has a breach when an engine is lost. The shape was the same, but the hosts were busier: they took up to 1.3 cores from a rack,
a bare datagram's round trip had a p99 of 13 to 28 ms, and a commit took 3.4 to 7.4 ms against 1.9. Runs took 5 s, by turns, each release with its own generator. None had a wrong answer or a failed call.

| 40,000 functions | sequencers | M steps a second | servers' µs a step |
| --- | --- | --- | --- |
| 0.3.0, with 594 engines and a relay in each rack | 5 | 0.64, 0.67, 0.64 | 115 to 118 |
| this build in that shape | 5 | 0.65, 0.72, 0.67 | 126 to 135 |
| an engine in each rack, and 612 TLS connections | 3 | 0.55, 0.73, 0.70 | 60 to 77 |
| the same | 5 | 0.65, 0.74, 0.63 | 59 to 69 |
| held | 3 | 0.73, 0.71, 0.62 | 64 to 74 |
| overlapped, one run of 60 s | 3 | 1.09 | 37 |
| later, on Unix sockets: 0.3.0, with an engine and a relay in each rack | 3 | 0.81, 0.78, 0.89 | 41 to 46 |
| and this build, with no relay | 3 | 0.79, 0.88, 0.92 | 46 to 53 |

**Both aims are missed by far.** By the medians the serial step gets 1.08 times 0.3.0, which is within the noise, and the overlapped one about half of 2M. Holds and two more sequencers cost nothing that shows.

Polling gained less here: 6% ± 5 by the rule, −2% ± 5 when loops always polled, and 2% ± 2 with 594 engines. It counts as CPU, which is probably why a step costs storage 36 to 39 µs with 594 engines, against 29 with 0.3.0.
It stays on the strength of the first cluster, and is the first thing to remove if cores matter more than a few percent of latency.

These variants gained nothing beyond a standard error of 4 to 5%, and none was kept:

| variant | serial | overlapped |
| --- | --- | --- |
| an engine writes to only 2, 4 or 8 clients in a turn, so that its turns are short | −8%; −6%; −1% | +1%; 0%; +3% |
| it writes its frames to nodes before its answers to clients | −4% | +9% |
| half the frames between engines and sequencers | −7% | |
| reports go straight to the leader | −2% | |

So on neither cluster did reports gain clearly by riding through engines, so that rule is gone. bac6c933 is the last commit that has it. Engines still pass on the reports of 0.5.0, whose storage loops would otherwise wait for their heartbeats during an upgrade.

### Faults
Each ran once, and recorded one tag in 200. **No history had a breach.** The first was a closed loop with three sequencers. The others had five, and were offered 600,000 steps a second, with at most 288,000 functions.

| fault | result |
| --- | --- |
| a rack's engine is stopped; killed; paused | No call failed. That rack's longest wait was 279; 324; 1,175 ms, against 163 in calm, so all three miss 250. Other racks kept twice calm's p99. |
| the leader is killed; paused | Steps were back at once; after 200 ms. The generator shed 2.7% of the run's steps. Cutting the leader off was left out, since the machines offered no firewall. |
| a shard is paused (with relays, since it adds three loops) | Other work kept twice calm's p99 and p99.9 in every second. With only its primary paused, its work waited 308 ms, against 386 in calm. |
| a hot tag, while a sixth of the engines pause | Other tags' worst second had 1.8 times calm's append p99, and 2.5 times its read p99. |
| 4.5M a second are offered for 16 s | 1.4M to 2.1M ended in each second, and 1,838 calls failed as `overloaded`. The generator shed the rest. The mean step was back after 1 s, but the p99 was still over twice calm's in the tenth second. |

Even before the flood only 91 to 94% of the steps were timely, so this cluster was too noisy to judge such bounds well.
