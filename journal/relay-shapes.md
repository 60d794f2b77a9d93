# What limits a cluster on separate machines

This is about release 0.1.0. [The full size](full-size.md) goes on from here.

## The network, and not the nodes
The first run at 60 engines carried 200,000 steps/s with a read p99 of 55 ms, though no loop was much over half busy.
The limit was the machines' tunnels: single threads that used as much CPU as the relays they served. A datagram probe
(`bench/scale/echo.py`) then showed the round trip growing from 2.1 ms to between 3 and 6 under load. So the
lever is the number of packets. Measured, in single runs:

| pace | relay's writes/s | datagram p50, p99 from an engine | read p50, p99 | CPU a step |
| --- | --- | --- | --- | --- |
| 400 µs, once a quarter busy | 24,500 | not yet probed | 16, 55 ms | 70 µs |
| 1 ms, once 2% busy | 19,400 | not yet probed | 13, 30 ms | 60 µs |
| 2 ms, once 2% busy | 13,100 | 2.3, 5.4 ms | 14, 30 ms | 53 µs |
| 1 ms, engines use no relay | 18,600 on a storage node | 3.1, 11.2 ms | 24, 147 ms | 61 µs |

An engine with 3,333 steps/s is never a quarter busy, so it never paced: hence `cluster.pace_from_percent`. The
later rows also allow 8 cuts in flight, one each millisecond. At 2 ms appends took 7 ms longer, so `metalog config`
writes 1 ms. I had guessed that going without relays would win at this size, since it saves a round trip. In the
simulator, where writes are free, it does (a step of 28 ms against 42). On machines it lost by far.

A relay on each engine's own machine would save a round trip too. It wasn't tried, because the benchmark's engines
stand for separate hosts and may share nothing.

## Found by size alone
- **Nodes never came back to their relays.** The simulator at 1,800 engines showed 4% of the fetches going
  directly. A node that had once gone to the leader returned only when a relay was level with it, and with cuts
  always in flight a relay never is. Now the relay must only be as far as the node was when it asked. My first story
  for this passed without the fix, since two cuts in flight leave gaps. With eight it failed, and also showed that
  fenced fetches were being hedged too early. With the fix, none of the 1,800 engines goes directly.
- **A storm of handshakes.** With 600 engines started at once on one busy machine, the cluster took
  over two minutes to come up, with 19,000 failed dials in the first 45 s. Each engine moved on to the next relay after 30 ms, so all 18,000 pairs were shaking hands, and each
  gave up after 3 s and queued again. The host's OpenSSL preferred P-384, which is slow. Choosing X25519 in its
  place was tried and taken out: it overrides the operator's policy and only moves the cliff. Slowing the search
  for a spare and skipping dialers that had hung up left it down after 35 s, with 2,700 failed dials to sequencers. Giving a repeated
  dial 30 s as well brought it up in under 25 s. A story now covers the slower search. No test covers the 30 s.
- **Uneven relays.** By hash, 30 relays get 20 ± 4.4 engines each (computed), and the fullest sets the p99. Engines
  now compare their first two choices. With 120 engines, each of 6 relays ends within 2 of the mean (simulated).

## Not settled then
The mesh between relays and storage nodes grows with the square of the size. Letting each relay serve only half
of the storage nodes, and each engine use two relays, would save about a fifth of the writes at 600 engines
(computed) and double the engines' own. That wasn't worth building blind. [Doors](doors.md) were built later.

## The first runs, with 20 shards and 60 engines
Measured on 15 virtual machines of 4 cores (AMD EPYC): 6 with ten engines and a load generator each, 3 sequencers,
3 storage nodes of two loops, and 3 relays. TLS was on between machines, except where the table says so. Each row is one
run of 4 to 10 s, in an open loop at 200,000 steps/s. Such machines' speeds vary by up to a factor of 2.

The idle round trip was 2.0 to 2.4 ms, which makes the limits about 19 ms for appends and 9.5 ms for reads.

| run | append p50, p99 | read p50, p99 | mean step | µs a step: engines | storage | relays | sequencers | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the settings that `metalog config` writes | 21, 37 ms | 11, 29 ms | 52 ms | 30.4 | 14.9 | 6.8 | 2.6 | **54.7** |
| without hints, as a larger cluster runs | 24, 36 ms | 13, 28 ms | 58 ms | 26.3 | 15.9 | 6.9 | 2.8 | 51.9 |
| without hints or TLS | 22, 36 ms | 11, 24 ms | 53 ms | 23.4 | 14.1 | 4.3 | 2.5 | 44.3 |
| a pace of 2 ms † | 29, 39 ms | 14, 30 ms | 67 ms | 27.0 | 17.4 | 5.8 | 2.7 | 52.9 |
| one machine's settings (pace 400 µs) † | 28, 63 ms | 16, 55 ms | 76 ms | 40.6 | 17.6 | 8.2 | 3.2 | 69.7 |
| engines use no relay † | 65, 193 ms | 24, 147 ms | 153 ms | 34.6 | 20.4 | 1.1 | 4.7 | 60.7 |

† An earlier build, whose relays didn't yet fence hot tags' fetches. All the builds are older than today's.

The figures are the nodes' own CPU: 11 cores in the first row. The machines were busy for 28 cores in all, because
their traffic passes through tunnels in user space, and the generators need some too. TLS costs about 17%.

**Why the limits are missed.** Through relays a read takes two round trips, or three on a busy shared tag, and an append
four and a half. Under this load a bare datagram to a relay's machine took 3 to 5 ms there and back, and 7 to 10 ms at
p99. So the network alone uses up the limits. At 5,000 steps/s (†) appends were within theirs, at 17 ms, and reads were not,
at 12.5 ms. A mean step of 52 ms also means that 200,000 steps/s keep 10,400 functions busy, not 4,000.

A run with one machine down was not made on these machines.

## The shapes, simulated before there were doors
Simulated, by `build/bin/traffic_sim --engines 600 --shards 200 --storage 48 --relays 30`, with `--relays 0`,
`--relay-use` and `--hinted-records-per-read` for the shapes. It runs the real roles at 3,333 steps/s for each engine, with
a turn each millisecond and no limit on CPU. Its reads are all of the latest record. There is a relay for each 20 engines,
and a storage node for each 12.

| socket writes, and bytes, for a step | 60 engines | 180 engines | 600 engines |
| --- | --- | --- | --- |
| no relays | 4.2, 1,900 | 5.5, 2,400 | 6.2, 4,100 |
| relays for reports, cuts and fences | 3.0, 1,900 | 4.4, 2,400 | 5.2, 4,200 |
| relays for everything | 0.9, 2,800 | 1.2, 3,300 | 2.2, 5,100 |
| relays for everything, and no hints | 0.9, 3,800 | 1.2, 3,900 | 2.2, 4,200 |

| at 600 engines, writes a second | leading sequencer | a storage node | a relay | an engine |
| --- | --- | --- | --- | --- |
| no relays | over 600,000 | 94,000 | | 10,000 |
| relays for reports, cuts and fences | about 30,000 | 97,000 | 25,000 | 8,400 |
| relays for everything, and no hints | about 30,000 | 34,000 | 73,000 | 900 |

The measured relays made 21,000 writes a second on half a core, and their tunnels were then queueing. So only the last
shape is within reach, and it is the default. Engines [drop hints](../docs/protocol/engines.md#hints) by themselves past about
160 engines.
