# Frames that follow the round trip

## The problem, and how it was known
In 0.2.0 each loop took one turn in a fixed period, and `metalog config` chose the periods by the cluster's shape. With 600 engines an append
passed ten such loops and took 27 ms, where a bare round trip under the same load took 1.2 to 2.3. Nine settings and shapes gave 0.55M to 0.97M
steps/s from 40,000 functions, and a program that only sends a step's messages did 2.1M. Faster paces lost, because a machine has a budget of
packets: near 20,000 writes a second its round trip climbs from 2 ms to 5, and at 40,000 it is 13. The simulator ran none of the pacing.

## Options
| option | verdict |
| --- | --- |
| At most two unacknowledged frames on a connection | Not built. One-way flows (reports, batches) would need acknowledgements, which are packets, and a lost one stalls the connection. Two frames each for 72 peers is also far more than a leader's machine carries. |
| A budget of time for writes, from their measured cost | Not built. On one machine it wants a share of about 15%, and a relay behind tunnels needs 70% (computed from 5 and 30 µs a write). A write's cost in the process also says nothing of the receiver's machine. |
| Flush when the waiting messages' total delay equals a write's cost | Not built: it holds a lone message longest. |
| **A rate from the round trip** | Built. Each frame carries a stamp, and a connection sends a few frames in each round trip. Nothing waits for an acknowledgement, and the gap still grows with any queue on the way. |

One rule then gave the gaps that I had worked out by hand for each pair of roles: a loop has 48 frames in flight toward each role, shared among the
busy peers of whichever end has more, and at most 4 for one peer. Equal shares among "busy" peers later proved wrong, and
[the runs on many machines](way-of-a-step.md) replaced them by square roots, with 36 in all and 12 for reports.

Answers are clocked by their requests and wait for nothing. What a server sends unasked shares the connection's rate with them, so it rides with
the next answer. That replaced held claims, and made cuts ride on fences' answers, with no code in the roles.

## The sleep between turns
Frames don't save CPU where the round trip is 0.1 ms. 0.2.0 slept when a loop was a quarter busy, and then needed trial pauses to notice a lone caller, who
can keep a loop that busy. The period is now 1 µs for each message of the last 2 ms, up to 400 µs. A lone caller's 20,000 messages a second give 40 µs,
which is less than its turn. It reads no clock, so the simulator runs it.

## Measured
One 32-core machine, alternating with e21aa9e, three runs of 3 s each, Unix sockets on both sides:

| load | e21aa9e | frames |
| --- | --- | --- |
| one function: append p50; read p50, ms | 1.06–1.18; 0.15–0.16 | 1.15–1.21; 0.16–0.18 |
| 60,000 steps/s, 12 engines, 6 storage nodes | 4.3–4.5; 1.0–1.1, at 165–178 µs a step | 3.3–3.4; 0.62, at 208–210 µs |
| 500,000 steps/s | 4.7–5.0; 1.8–1.9, at 15.8–17.8 µs | 4.7–5.0; 2.0–2.1, at 17.1–17.7 µs |
| 20,000 functions, steps/s | 879–890k | 822–925k |

At commit b9bb3e4, with the later work on storage, 8 engines, 6 storage loops and each release's own transport, three alternating runs of 3 or 4 s:

| load | e21aa9e | b9bb3e4 |
| --- | --- | --- |
| a default cluster at 200 steps/s: append p50; read p50, ms | 1.36–1.44; 0.26–0.29 | 1.28–1.38; 0.22–0.24 |
| 500,000 steps/s: append p99; read p99, ms | 10.0–11.0; 4.7–8.0, at 23.1–23.9 µs | 8.1–18.9; 3.3–14.8, at 22.0–22.6 µs |
| 20,000 functions, steps/s | 828–897k, at 14.6–16.1 µs | 879–927k, at 15.9–17.0 µs |

So on one machine it is no gain at high load, and at moderate load it buys a third of the latency with a quarter more CPU.
[The way of a step](way-of-a-step.md) has the runs on many machines.

## Wrong guesses
- **That the leader could take what its window allowed.** A window finds the point of saturation, not the one below it. With reports and fences at 40 frames each, the
  leader's round trip was 5 ms at 62,000 steps/s, against 2.1 for a bare datagram elsewhere, and a read waited 7 ms for its fence. Its tunnel carries about 45,000
  packets a second in all, TCP's own acknowledgements included. Reports now get 16 frames, and otherwise ride.
- **That relays should write to their engines once for each fence.** It cut a relay's local writes from 29,000 a second to 17,000, and throughput by 3% (725k to 704k
  steps/s, one run each). The relay stayed as busy, since its turns only got shorter. It was dropped.
- **That the leader should send to only two followers.** It saves an eighth of its packets, but a commit then waits for the slower of those two: 3.8 ms against 3.2.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Frames
A *frame* is one write to another loop. It ends with a stamp, from which both ends learn the round trip, queues included.

```
relay    ──■───────■───────■───────■──▶   a few frames in each round trip; requests gather between them
            ╲       ╲       ╲
storage  ────●───────●───────●────────▶   each is answered at once, and claims and reports ride along
```

- A connection has a few frames in flight. A message leaves at once unless that many are, and otherwise gathers for the next.
- All of a loop's connections to one role share a bound too, at either end, each by the square root of its messages. So a leader with 30
  relays gets fewer frames from each than one with 3, and a trickle of links doesn't slow replication.
- A frame from a role that this node serves is answered in the same turn. What is sent there unasked, such as a claim or a cut, rides with
  the next answer, and leaves by itself if nobody asks.
- Work that is needed once for each frame waits for it: a fence round, a cut, a report.
- A loop that receives many messages also sleeps between turns, for under half a millisecond. One that serves a single caller doesn't,
  nor one whose peers are so far that their frames gather for longer.
- An engine keeps step with its relay. A relay with many engines writes to each no more often than to a storage loop. A busy engine answers
  that frame with its requests, and sleeps until the next.

When a machine runs short of packets or CPU, all its round trips grow. Each stamp tells the peer how often the sender can take a frame, so they all send fewer and larger ones,
down to five a second. One peer that is slow or far changes only its own connection.

### Timeouts
A message that may have been lost is repeated only once its answer is overdue, and then at doubling intervals.

| an answer from | is overdue after |
| --- | --- |
| a neighbour: missing entries, a page of another replica's log, a link | twice the connection's round trip and gap between frames, and the time for the peer's own work |
| further away: a fence, a fetch, an append's claim | about twice what that role's answers have lately taken |

So a repeat comes within a few milliseconds where answers are quick, and not at all where they are only slow. A repeat waits for its frame like any other message.
