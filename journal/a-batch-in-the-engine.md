# A batch in the engine, and why slots stayed

## The problem
After [bundles](bundles-and-no-cache.md) an engine ran 12,200 instructions a step, and cost about three times what `bench/floor`'s does. The floor keeps one entry for each
batch to a shard. Ours keeps a slot for each request, with a timer, a loan and a place in its client's list. The plan was to go the floor's way.

**That was not built.** An engine now costs 0.58 times what it did at 2cda94a, and twice the floor's. A throwaway showed that batches would close a fifth to a half of that gap.

## How it was measured
Two builds' engines ran in one cluster and on one core, and `perf` split their time. The second is charged up to 7% more user time, so the smaller changes were run both ways round.
Generators were [paired](cpu-of-the-client.md) likewise. Instructions are callgrind's. Compilers ran on the machine's other cores. All figures are measured.

## What each change gains
| engine | instructions a step | user time |
| --- | --- | --- |
| before | 12,200 | |
| Slots are filled in place. A turn's stamp and timeout are worked out once. A client's list has one item for 64 slots. Early answers aren't encoded again. | 9,850 | −14 to −16% |
| Each of the five paths is flattened into one function. | 9,000 | 0 to −5% more |
| The front of a loop's heap gets huge pages. | | −4% |

| client and generator | CPU |
| --- | --- |
| The engine's changes to the codec and to the checks of names | 0 |
| Slots are found without a table of pointers, and the usual answer's path is flattened. | −4% |
| Encoding is inlined, calls aren't copied, and reading a depot's newest record takes no lock. | −4% more |
| Huge pages | −2 to −5% |

On a quiet 32-core VM, by turns with 2cda94a, engines took 3.5 to 3.9 µs a step against 5.8 to 7.3, in three runs each and before the huge pages. There, huge pages for 32 MiB of each
heap, by glibc's tunables, took 5 to 15% off the engines and 0 to 9% off storage in six pairs. A busy engine's memory rose from 22 to 27 MB.

**Copies of structs were the surprise.** g++ copies a struct with 16-byte loads. If its fields were just written one by one, the load must wait until those stores, and all before them, have
reached the cache. So every such copy exposed the misses of the slot before. One line, `loan = {...}`, had 2.6% of an engine's time, and a test of a message's type that returned an empty `optional` had 1.8%.

## The bound on batches
The throwaway kept the slots and dropped all that a batch could share: credits, timers, lists, the choice of replica, merging and metrics. It ran 6,100 instructions a step
apart from copying, against 8,100, and took **14 to 27% less user time**, which is 0.3 to 0.7 µs of 3.6. A real batch would have to do some of that work again, and would gain a little from smaller items.

| | gains | costs |
| --- | --- | --- |
| An entry for each shard and turn | at most that, about 4% of a step's server CPU | At 200 shards, or among 600 engines, a batch has one or two requests, and is one more level. Credits and the clients' turns would count batches. |
| An entry for each client and turn | less, since credits and routes go by shard | One request at a paused shard keeps its whole batch. |
| The first, with a head and fixed items on the wire, and pages in the client's form | the bound, and most of the rows "bundles" and "judging" below (estimated) | Storage and relays change too, and a relay must take batches apart and join them again. |

The third is the way to the floor's cost on one machine. It was left, since it gains nothing where engines are most of the CPU: in a large cluster.

## Beside the floor
One engine and one generator thread, each on a core of its own, with 6,000 functions. The product did 383,000 to 415,000 steps/s, and the floor 542,000 to 591,000. Figures are µs a step, the
mean of three runs each by turns. Inlined code is counted by its source file.

| engine | product | floor | what the difference buys |
| --- | --- | --- | --- |
| kernel and copying | 0.77 | 0.71 | |
| hashing | 0.03 | 0.07 | The floor also sums each record here. |
| slots, timers, memory accounts | 0.22 | | A deadline for each request, bounded memory, tenants' shares, and the end of a lost client's requests. |
| the steps of a read and of an append | 0.21 | 0.23 | The floor's figure is all of its own code. |
| bundles | 0.20 | | Items that a relay can pass on one by one, and fewer bytes when each has another replica. |
| routing and merging | 0.16 | | Going past a slow replica, relays, and one fetch for many readers of a tag. |
| decoding and checking requests | 0.13 | | The released protocol, rights and limits. |
| judging answers | 0.10 | | Answers from followers, and safety under trims, erasures and open links. |
| credits | 0.05 | | An overload waits in the engine. |
| early answers | 0.03 | | An answer that waits for its fence holds up no other. |
| the loop, the feed, metrics, allocation | 0.14 | 0.01 | |
| all | 2.04 | 1.02 | |

| generator | product | floor | what the difference buys |
| --- | --- | --- | --- |
| kernel and copying | 0.45 | 0.39 | |
| making and checking data, and the job | 0.64 | 0.70 | The floor's figure has its client in it. |
| the client library | 0.67 | | Timeouts, retries, failing over, dates, and a callback for each call. |
| the clock | 0.19 | 0.01 | Each answer's latency has its own reading. |
| the rest | 0.09 | 0.01 | |
| all | 2.03 | 1.10 | |

## What didn't pay, or wasn't tried
- **Compiler flags** against those copies and against `rep stos` (`-fno-tree-slp-vectorize -mstringop-strategy=libcall`): 0 for the engine, −1% for the generator.
- **`glibc.malloc.hugetlb=1` alone** gains nothing, as [before](cpu-of-the-client.md). A thread's heap seems to get huge pages only if `top_pad` is set too.
- **Rings for clients** weren't built. They would save part of the kernel's row, but a client that sleeps must still be woken, and that is its largest item.
- **Cold turns.** Twelve engines behind a relay, at 3,000 steps/s each, took 45 µs a step. The kernel had 60% of it, and half of that was going to sleep and waking. They took 1.6 turns for each fence round,
  so a turn for each frame is what is left to gain there.
- In a calm closed loop, about one request in eight waits for credit (estimated from the profile). Why wasn't looked into.

## The other paths
[Their table](figures-of-0.3.0.md#kinds-of-step) has none slower than at 2cda94a. These were compared too:

| | method | 2cda94a | now |
| --- | --- | --- | --- |
| at 30,000 steps/s, median append; read, ms | quiet VM, six runs each | 2.13–2.65; 0.54–0.60 | 2.03–2.52; **0.59–0.61** |
| the append with `--cores 32`, which gave six storage loops and then nine | three runs | 2.49–2.88 | **2.95–3.15** |
| Node, 1,000 tasks, 1,000 a second | three runs | 248–283 | 217–275 |
| Python, 1,000 tasks, 1,000 a second | three runs, while the host slowed | 87–107 | 59–103 |
| the Python client's µs a call | both at once on one core | 16.5–17.5 | 16.6–17.9 |
| HTTP, 500 connections: appends; `latest`, 1,000 a second | both clusters at once on five cores | 19–24; 29–31 | 19–26; 33–35 |
| HTTP, one connection: median `latest` | the same | | **6 to 8% longer** |
| with holds, 1,000 steps/s | the same, on six | 36–38 | 58–65 |
| idle, % of a core: sequencer; storage node; engine | the same | 1.4; 0.8; 0.2 | 1.5; 0.8; 0.2 |

The slower reads are the tag cache's loss, to judge by storage's CPU for each. The slower append goes with the shape, since the default one has no gap. Neither was mended.
