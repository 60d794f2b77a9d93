# Steps in a row take a shortcut

## The problem
A workflow of five empty steps took three to four times the function's CPU of a bare handler that writes the same records. The target was twice the steps for a core, in both SDKs.
[An earlier attempt](cost-of-a-workflow.md) had found the profile flat.

A step that simply follows another went through all that races, cancels and twins need: nine maps, a heap, and three turns of the replay.

## The shortcut
While nothing else is pending, a step is claimed, called and recorded by its usual code, but its records are only set aside. Anything else makes the run *leave*: it adds those records to the history, and the replay goes through the steps as a later run would.
So there is no second set of rules, and the same records are written. Each append still has its condition, which shows that nothing has come between.

| the run leaves when | |
| --- | --- |
| the code does anything but begin one step, or return a plain value | a wait, a patch, an inner step, a second branch, a checkpoint, or a result that a parent or an untaken signal concerns |
| the log has news | Any refused or duplicate append, and any read. A signal during a step thus costs one more refused append than before, at most. |
| a step fails, lacks a place, or is late | |

It isn't taken after a cancel, with an open timer, by the first step after a wait or a patch, or for `apply`.

| option | verdict |
| --- | --- |
| A second, smaller engine for sequential workflows | It would be faster still, but every rule of claims would exist twice in each SDK. |
| Always leaving before the result | It is simpler, but going through five steps costs Python about a third of what it had saved (reasoned from the profile). |
| No promise hook in Node | It gains 4% (measured). A recorded failure would end the process, as before. |
| One connection for all of Python's threads | It wouldn't help. Threads cost the servers 4,900 to 5,700 µs for a workflow, and asyncio with only four in flight costs them as much (measured). That is the price of rounds that have nothing to batch. |

## Where the time goes
**The target is missed.** These are medians of three runs of `bench/peers/workflows.py --processes 1 --in-flight 256`, at 15bd59a33 (measured). Each had four cores of a 32-core EPYC, and eight ran at once.
0.5.0's SDK used the same servers. The limit is the bare handler, which answers the same HTTP call and makes the same read and appends.

| for a workflow | the function's CPU, µs: 0.5.0, now, the limit | the servers' | workflows a second | p50, p99 in ms |
| --- | --- | --- | --- | --- |
| TypeScript | 464, 396, 189 | 384 | 2,715 | 93, 129 |
| asyncio | 2,711, 1,955, 771 | 711 | 511 | 513, 627 |
| threads | 5,853, 5,656 | 5,351 | 202 | 721, 10,878 |

So TypeScript has gained 1.17 times and is at 2.1 times the limit, and asyncio 1.39 and 2.5. With three processes on four cores, they gained 1.25 and 1.39 times.
On a busy machine, with the function pinned to one core, TypeScript had seemed to gain 1.4 times. The safety rules since 0.5.0 had cost Python 6% more instructions, and TypeScript nothing measurable.

By its CPU, the function's process is busy all the time, so a workflow mostly waits for that. The last ones under threads, whose p99 was between 1 and 15 s with either SDK, weren't traced.
The servers of that commit paused too long on shared cores, which may have lowered all rates.

| Python's instructions for a workflow, in thousands, with the client answered from memory | |
| --- | --- |
| 0.5.0 | 4,626 |
| before the shortcut | 4,889 |
| with it | 3,678 |
| with fewer objects and calls for each step too | 3,180 |
| the same, without the collector | 2,891 |
| the bare handler | 1,202 |

## What stands in the way
These figures are measured, on the busy machine.

- **Memory.** TypeScript's workflow code takes 65 to 80 µs with few workflows in flight, and 160 to 200 µs with 256. A run's objects have left the processor's caches before its next append is answered. Only a far smaller run would help, which is the second engine.
- **V8's pretenuring.** Objects that survive a few appends make V8 allocate all from that literal in the old generation, where they keep young ones alive. The SDK's hottest are now instances of classes, which it doesn't treat so. The rest are mostly Node's own, for HTTP.
  On the quiet machine, `--no-allocation-site-pretenuring` saved a tenth of the CPU, but lowered the rate as much, so it isn't advised.
- **Python's collector** takes about 18%, since a run has 230 tracked objects. Its thresholds belong to the application.
- **The floor.** Twice 0.5.0's steps would leave TypeScript's SDK 43 µs above the bare handler, where it has 207.
