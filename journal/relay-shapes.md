# What limits a cluster on separate machines

The tables are in [docs/scale.md](../docs/scale.md). This is how they came about.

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

## Not settled
The mesh between relays and storage nodes grows with the square of the size. Letting each relay serve only half
of the storage nodes, and each engine use two relays, would save about a fifth of the writes at 600 engines
(computed) and double the engines' own. That wasn't worth building blind.
