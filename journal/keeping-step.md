# Where a read waits in a large cluster

## The problem, and how it was known
On separate machines a read took 11 ms, and we blamed the network. Then the same 60 engines ran on one machine, with a round trip
of 0.1 ms, and a read still took 5 ms. Five paced loops lie on its way, and each holds it for half a period. A function's next read is worse
off: it reaches the engine just after a turn, and waits a whole period.

## Options
Only a relay has to gather. Storage answers each frame with one frame however soon it does so, and an engine can take its time
from its relay's frames. Measured with 60 engines, 6 storage nodes and 3 relays at 200,000 steps/s, with TLS, in network
namespaces on a 32-core machine. Two runs of each, in turn. The first and the last row are the design of commit 0760218.

| engines | pace: relays, storage | read p50; p99, ms | append p50, ms | a relay's writes/s, and its core | µs a step |
| --- | --- | --- | --- | --- | --- |
| on their own timer | 1 ms, 1 ms | 4.8–5.4; 15–17 | 9.7–10.9 | 24,000–25,000, 0.82–0.87 | 69–77 |
| in step | 1 ms, 1 ms | 4.8–6.5; 10–18 | 10.2–13.5 | 18,000–21,000, 0.90–0.97 | 79–81 |
| in step | 1 ms, 500 µs | 4.6–4.9; 10 | 9.2–9.7 | 20,000–22,000, 0.96–0.97 | 85 |
| **in step** | **2 ms, 500 µs** | 5.0; 11–16 | 10.4–10.5 | 13,500, 0.72–0.73 | 67 |
| in step | 2 ms, 1 ms | 5.6–6.0; 11–14 | 10.7–11.9 | 13,300, 0.69–0.73 | 61–65 |
| on their own timer | 2 ms, 2 ms | 8.3; 14 | 16.1–16.3 | 13,700, 0.50–0.52 | 45–46 |

The chosen row has the latency of the first with 45% fewer writes at the relays, which were the bottleneck on separate machines. It saves
no CPU: an engine takes two turns in each period, and a turn costs it about 67 µs whatever it carries. The last row is a third cheaper and
three fifths slower. On separate machines the old design was not run beside it. There the new one read in 15 ms at the median, where
the old had once taken 11 on other machines of the same kind, and neither is near the limit. With a round trip near the period, a message that just
misses a turn waits a whole one, so the gain is shown only for a fast network.

## Wrong guesses
- **That keeping step would help at 1 ms.** The relays were saturated, and an engine that waits on its socket has to be woken, which
  on one machine the relay pays for: 23% of its time in a profile.
- **That BBR was to blame.** It is these machines' default, and it spaces a connection's packets. Choosing Reno changed nothing on loopback
  (read p50 4.2–4.9 ms against 4.3–4.7). Nor did it over a tunnel that delayed packets by 1 ms each way, with a frame of 30 kB each
  millisecond (round trip p99 2.38 ms with either). It was dropped.
- **That hints pay at 180 engines.** Through a relay a fetch returns with the fence, so a hint saves no time. With hints an engine cost 70 µs
  a step and without them 49 to 52, while storage cost about the same (slowed clocks, two runs each, a busy machine). `metalog config` now has
  engines behind relays drop hints from about 40 engines on.

## Keeping step by frames
Frames later replaced those periods, and a rack's round trip is so short that frames then followed each other as fast as its cores allowed. On real machines 45% of a relay's time went on waking its engines,
and an engine cost 28 to 72 µs a step.

Now a relay with many engines writes to each no more often than to one storage loop, and the engine answers that frame with what it has gathered. It then sleeps on the relay's socket alone, until its own next frame may leave,
and for 2 ms at most. That needs no test for a steady relay: whatever the engine took in sooner would only have waited for that frame, and a lone caller's frames never wait.

| instead of | why not |
| --- | --- |
| an engine that sleeps for a fixed time | It [lost before](way-of-a-step.md#inside-the-rack-12-ms-of-a-step): the relay's answers then wait half a period more. |
| an engine that keeps its inboxes open and waits on all sockets, as a throwaway did | Clients without an inbox still wake it, and it must estimate the relay's pace. |

Measured on one rack of 25 engines and a generator on five cores, 3 ms from its storage, with TLS. Other work loaded the machine. Runs of 4 s in turn, two of each, and three at the peak:

| load | before | in step |
| --- | --- | --- |
| 40,000 steps/s: an engine's wakings for each step | 2.0 | 0.9 |
| the same: µs a step in engines; in the relay | 72–77; 17–18 | 57–62; 20–21 |
| the same: mean step, ms | 24–30 | 26–27 |
| 1,700 functions: steps/s | 60k, 49k | 51k, 63k |
| 10,000 functions: steps/s | 119k, 83k, 79k | 148k, 91k, 55k |
| one function: mean step, ms | 20.0, 21.5 | 22.8, 20.6 |

So engines cost a fifth less at the same latency, and the relay a little more. No gain in the rate was shown. Two earlier pairs with 1,700 functions, on a far busier machine, both lost: 19k against 35k, and 11k against 15k.
