# Shared memory between a client and its engine

## The problem
With a connection for each function a step cost several times what it costs on shared connections, and three quarters of an engine's time went on `send`, `recv` and `epoll`.
Rings in shared memory had been estimated to save 0.8 µs a step on shared connections too.

All figures are measured, on a 32-core VM with nothing else in it: `--cores 32`, three runs of 1.5 s of each variant in turn. CPU is that of servers and generator together.

## What a throwaway showed
| variant | 20,000 functions on shared connections: 1,000 steps/s; µs a step | 4,000 functions with a connection each |
| --- | --- | --- |
| sockets | 827–893, and 762 in a first run; 20.7–21.4 | 103–108; 140–147 |
| requests through 4 KiB | 918–971; 20.1–21.0 | **142–149; 95–103** |
| requests through 256 KiB | 896–1,015; 19.1–20.5 | |
| requests and answers through shared memory | 932–1,034; 18.9–20.0 | 125–142; 104–115 |
| rings between the servers instead | 949–1,041; 17.4–18.3 | |

- **Shared connections gain about 5%,** which is near the noise, and only with large buffers both ways. The row of 4 KiB is their control, since most of their writes don't fit,
  and sockets always ran first. In a profile on a busy machine the generator's `send` and `recv` took 0.6 µs a step. If the engine's side costs the same, 6% is the most
  that can be gained, and the bytes must still be copied, since a client could change them after they were checked. That wasn't built.
- **Answers lose with a connection each.** A function sleeps while it waits, and waking it through the socket costs as much as sending the answer there. An `eventfd` would be cheaper, but a client
  that shares it can make the engine's write block.
- **Rings between servers** save 14 to 17% of the servers' CPU at the peak, 24% at 60,000 steps/s on 12 engines, and about 0.07 ms of a lone append. They weren't built,
  since the nodes of a real cluster are on different machines.

## The design
So there is no ring, only an *inbox* of one page for requests, and the socket stays in use.

| question | answer | instead of |
| --- | --- | --- |
| Who wakes the engine? | Nobody. The inbox is open only while the engine is busy and the client has lately sent something. Otherwise requests take the socket, as before. | a bell, which costs as much as a small request; a shared bitmap, in which one client could clear another's bit |
| What if it is full? | The socket. One word holds both the inbox's size and how much of the socket has been read, so the order is kept. | waiting for room, which needs a bell the other way |
| Who makes the memory? | The engine, sealed against resizing. | the client, whose descriptor could block the engine in `close` |
| When? | After a connection's 32nd read, for at most 16,384 connections in a process. | at once: most short connections would never earn it back |

The engine takes the bytes with one exchange and never waits or retries, so a client that dies, pauses or scribbles harms only its own stream.
It empties every open inbox in each turn, so the date of its last look at the sockets holds for them too.

## The finished inbox
Eight generator threads, with the engine's use of inboxes off and on.

| load | off | on |
| --- | --- | --- |
| 4,000 connections, closed loop: 1,000 steps/s; µs a step | 221–234; 90–94 | 270–320; 63–73 |
| 4,000 connections, 80,000 steps/s: mean step, ms; µs a step | 6.0–6.9; 207–209 | 5.4–6.0; 197–202 |
| shared connections, closed loop: 1,000 steps/s | 965–1,045 | 1,042–1,060 |
| shared connections, 60,000 steps/s on 12 engines: mean step, ms | 4.7 | 4.5–5.0 |

The Python and TypeScript clients don't use it: neither can compare and swap in a mapped file without native code.

## Rings between loops
Once user code had become cheaper, sockets were a quarter of storage's CPU on one machine, so the rings between servers were built after all (`src/common/wire/rings.h`).
A relay keeps its sockets, since a machine stands for a rack in the benchmarks.

| question | answer | instead of |
| --- | --- | --- |
| Where do they fit in? | In place of the socket's bytes, below TLS and framing. | messages parsed in place, which saves one copy within the cache, and trusts memory that the peer can change |
| When does a stream move? | Its writer stores how many bytes it has put in the socket. If either side can't map the file, nothing moves. | a message, which TLS would hide from the layer that needs it |
| Who wakes a reader? | The writer sends a byte through the socket, and only if the reader has said that it sleeps. The socket also still shows a peer's death. | an `eventfd` or a futex |
| What does a loop with hundreds of peers look at? | The rings that had input in the last 3 ms. The others ring. | all of them in every turn |
| How much memory? | 512 KiB each way, of which only the largest burst is touched: an empty ring starts again at its front. | |

Measured on the quiet VM with `--cores 32`, in single runs of 3 s, with the first version:

| | sockets | rings |
| --- | --- | --- |
| servers' µs a step at 1M steps/s | 13.6 | 12.3 |
| at the peak, in two pairs | 13.8, 11.6 | 11.6, 12.2 |
| storage's system calls, interrupts and copies in the first pair's profiles, beside an equal cost of fetches | 2.43 | 1.45 |

The host's noise is as large as the gain, so the profiles are the better evidence. That version took a cache miss for the other side's position at every write, and waited for each write before the next.
Now it looks once in 32 KiB, and waits once in a turn. That wasn't measured by itself. An idle sequencer takes 1.5% of a core, and a storage node 0.5%.
