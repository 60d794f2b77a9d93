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
