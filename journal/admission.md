# Whoever is congested says who must send less

## The problem
In 0.3.0, three times the peak from 70 clients with the default timeout left a third of the peak, and hardly any step was timely 25 s after the flood. Engines bounded requests by memory alone, so millions ran out of time in line,
and clients repeated them without a budget. [The earlier flood test](a-floods-backlog.md) missed that, since its calls never timed out.

Storage also marked all senders alike. Credits shrink and grow by factors, which doesn't converge to fair shares, so a quiet tenant's credit fell to the floor. The line for the disk knew no tenants.

## What was measured
With nine nodes and the load on six cores of a busy machine, data in memory, and three runs of each build, mostly by turns. In the flood the servers have one core, and a step is two reads and an append.
The timed cases of these names make the same scenes, but their flood comes from `metalog bench`.

| case | figure | 0.3.0 | now |
| --- | --- | --- | --- |
| `flood-outlasts-its-cause` | steps that end in the flood, of the peak † | 36, 28, 43% | 131, 122, 135% |
| | steps within a second, 5 to 25 s afterwards | 1, 0, 0% | 100, 99, 100% |
| | calls that engines refused | 11M to 17M | 220 to 1,056 |
| `quiet-tenant-starves` | the share of its load that it gets | 35, 36, 62% | 100% in each |
| | its median append, ms (calm: 1.4 to 3.6) | 4,027, 3,020, 2,751 | 16, 21, 22 |
| | the flood's own steps a second | 57k, 65k, 72k | 35k, 49k, 45k |
| `cold-reads-of-one-tenant-block-all` | its median read, ms (calm: 0.7 to 1.6) | 2,147, 3,087, 1,829 | 10, 11, 10 |
| calm, 6,000 functions | steps a second | 223k, 199k, 200k | 199k, 210k, 196k |
| calm, 40,000 functions | steps a second | 241k, 236k, 221k | 222k, 238k, 227k |
| | a step's p99, ms | 780, 789, 822 | 705, 1,376, 998 |

† The peak is that of the benchmark's heavier step. With that step in the flood too, single runs gave 87 to 100%, and calm returned after 9 s.

Each side alone, in the flood:

| | ends in the flood | timely afterwards | |
| --- | --- | --- | --- |
| new clients and old servers: the retry budget, the backlog's order, and no scan for deadlines | 37% | 28% | one run |
| old clients and new servers: bounded turns, and refusals by delay | 68 to 111% | 0% | Four runs. Three had 19 to 62 failovers, where 0.3.0 has none. The fourth ended 3 s after the flood. The cause [was found later](stalls-in-a-flood.md). |

So recovery needs the window, which takes both sides.

## The choices
| question | chosen | not chosen |
| --- | --- | --- |
| Where does the excess wait? | In its client, where waiting costs the cluster nothing. | Shedding at the engine, newest first or not. It can't tell a step's first call from its last. If each of three calls passes with the same chance, 48% of the peak ends (computed). |
| How does a client learn of it? | A notice from the engine. | Its own delays, which [failed for credits](peer-health-and-credits.md#that-reasoning-was-wrong-on-a-noisy-network). Refusals alone, which would fail callers that don't retry at every burst. |
| Which call goes first? | One that follows from an answer. Chains of calls earn that by ending. | Always: a loader that replaces each call would starve all that it has waiting. |
| And among the others? | The oldest, until it has used half of its time. | Always the newest: such a loader would get timeouts where every call could be served. |
| Who is marked? | Tenants with three quarters of the mean work, weighted by work, and [later five sixths](bugs/security/more-engines-bought-a-tenant-half-as-much-again.md). | The plain mean, which many small tenants pull down. The largest, which is chance among equals. Grants from storage, which need a message to each engine. |
| When is a client told? | When an eighth of its requests queue, and one for long. | At any long wait: one hot shard would slow all of a host's calls. |

## Wrong guesses
- **That half of the mean is fair enough.** With it, a third of the steps were late for 7 s after the flood. Probably sessions at half of the mean got less than they offered.
- **That a flood's queue is spread over the shards.** It gathered in a few of an engine's credits, with waits of 100 to 800 ms, so under an eighth of the requests waited for long. Now any wait counts toward the eighth,
  and the median step in the flood went from about 450 ms to 200.
- **That old calls may fill the window.** They kept a queue in front of the new ones. In the C++ client they now begin with a quarter of it.
- **That room for more than the new calls shows a flood's end.** A closed loop has such room for as long as its old calls are held back, and one run had a call wait for 77 s. Now the oldest get every eighth place,
  and the newest go first only while that makes the backlog shrink. The tables above are from before this change.
- **That credits by tenant are enough.** A story showed that the flood also used up the engine's one budget for repeats, and that a primary's limit refused both tenants. Budgets are by tenant now.
  A refused append waits, and keeps its credit: giving that back only sent the next one into the same refusal.
- **That every refused call should pay the retry budget.** A blocking read earns nothing while it waits. Of 5,200 from one TypeScript client, an engine with 16 MiB took 2,731, and most of the rest waited for the budget though a second engine was idle.
  Their records came 18 s late, when the wait ended. Blocking reads are now exempt, and the same records come within 1 ms (measured, one run each).

## Reconnecting
With 5,000 TLS clients at 70% of their peak, servers on two cores and all engines killed (`reconnections-outlast-a-restart`, single runs, in which the generator was saturated too):

| change, each on top of the last | connections made | median step calm after |
| --- | --- | --- |
| X25519; begun handshakes first, and the newest of the others in a crowd | 13,700 | 11 s, and in another run 18 |
| clients dial one engine at a time and stay with a crowded one; a turn reads 256 sockets of a tenant | 9,500 | 7 s, with the offered rate after 2 |

Sessions aren't resumed. That would save the engine a signature of 0.08 ms, of about 0.45 for a handshake, and nodes recognize each other by a resumed session. A key exchange takes 0.05 ms with X25519 and 1.4 with P-384 (`openssl speed`).
Clients still drop a handshake after a second of silence. The engine has then spent nothing on it, and the new try goes first.

## Slow nodes
Both figures are simulated.

- A follower whose disk was too slow was sent 53 MB to write 7.5. It now loses its right to large pages once its own disk has held it up for 20 ms, and is sent under twice what it writes. Losing that at every pause kept a sound node from catching up under load.
- A leader with 3 ms more each way kept the lead, at 13 to 15 times calm's p99. The margin for sequencers is now a third of that for storage, and the p99 is back within twice calm's after 2 s.

## What is left
- A quiet tenant still waits behind 128 loads at a disk. Its wait in a loop's queue, and the failovers in a flood, have [an entry of their own](stalls-in-a-flood.md).
- The Python and TypeScript clients don't know which call follows from which answer, so they finish fewer steps in a flood (not measured).
- A short flood leaves its backlog in order, and the SDKs' new calls wait behind it.
- With all servers on one core, a flood caused failovers with the new clients too: none in three runs, 6 in a fourth, and 42 and 58 while other programs shared that core. 0.3.0 had none in four runs, but its storage did a quarter of the work.
- A closed loop far past the peak has a long tail. With `--simple` and 40,000 functions, appends had a mean of 243 ms, a p99 of 2.6 s and a maximum of 5.7 s, against 221 ms, 0.9 s and 27 s in 0.3.0 (one run each).
