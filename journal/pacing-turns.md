# A busy loop paces its turns by its own working time

## The problem
A turn costs a wake-up, and a read and a write for each connection, whatever they carry. A loop that answers at once
spends its spare time on ever smaller turns: without pacing, the servers used about 6 cores at 20,000 steps/s and hardly
more at 100,000. In a profile at 100,000 steps/s, with pacing on, `send` and `recv` were still 31% of the servers' CPU.
But a fixed tick would add its length to each hop of an idle cluster's reads.

All figures here are measured, on a 32-core VM that other work kept at a load of 45 to 190. So the times are high and
noisy, and only the counts and the large differences mean much. The cluster had 3 sequencers, 3 storage nodes and 4 engines.
Each is the median of three alternating runs of `metalog bench`, with the range where it matters.

## Options
Judged on paper:
- **By the rate of turns or messages.** A threshold that suits one role and machine is wrong for the next, and a single
  client on a fast machine crosses it.
- **A pause after each turn**, and not a period. Turns then grow without bound near saturation. With a period, a
  saturated loop never waits.

Built: a loop that works more than a quarter of the time starts one turn a period. It sleeps off the sockets, so senders
have no one to wake. At 100,000 steps/s:

| period | server CPU a step, µs | read p50, ms |
| --- | --- | --- |
| none | 57 (33–73) | 1.1 |
| 200 µs | 45 (44–49) | 1.2 |
| 400 µs, the default | 40 (35–42) | 1.4 |
| 800 µs | 34 (33–37) | 2.3 |

## A wrong guess
I expected one client that waits for each answer to stay under a quarter, since a turn should take 15 µs. On this VM a
turn after a sleep takes 40 to 120 µs, and the loops' own counters showed pauses that had nothing to gather. So a loop
now also counts what each pause brings, and below four messages on average it tries only one every 25 ms. Commit
5774c1e is the version without that.

| pauses a step, over all nodes | working time alone | and what pauses gather |
| --- | --- | --- |
| 1 function | 1.63 (0.24–3.08) | 0.19 (0.07–0.28) |
| 4 functions | 2.48 (2.13–2.56) | 0.17 (0.11–0.21) |
| 100,000 steps/s | 0.12 (0.10–0.15) | 0.11 (0.04–0.12) |

One function's read p50 went from 0.32 to 0.28 ms, against 0.29 with no pacing, which is within the noise.

## Cheaper sockets
`cluster.local_transport = "unix"` spares nodes of one machine the TCP stack. One series gave 53 to 57 µs a step against
38 to 64 for TCP, and another 43 (30–45) against 40 (35–42): no difference that this machine could show. It is off by
default, also because firewall rules and traffic shaping wouldn't reach it. A quiet machine
[later showed](disk-and-socket-plumbing.md) a saving of 18%.

TLS works on buffers and not on the socket, so that a turn stays one read and one write. Between nodes it cost no
measurable CPU at 100,000 steps/s: 40 (39–51) µs against 40 (35–42). One function's read p50 was 0.43 ms against 0.30.
