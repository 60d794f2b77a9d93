# What a workflow costs in the SDKs

## The problem
The target was twice 0.3.0's workflows a second through each SDK, and eight times Restate's. [Claims](cancels-and-claims.md#claims) had meanwhile raised a workflow of five steps from 7 appends to 12.
It also takes one read of its history, one blocking read for its result, and one HTTP call. **Both targets are missed in these runs.**

All figures are measured. But for [the last section](#on-a-quiet-machine), that was on four cores of a machine whose load average was over 100. Its speed changed threefold within a minute, so most comparisons ran both versions at the same time, with `bench/peers/workflows.py`.

## TypeScript
The function's process took two thirds of all CPU, the servers a quarter, and the callers the rest. The dispatcher and its HTTP calls were a quarter of the servers' part, so they were left alone.
No function of the SDK took over 3%. A workflow allocated about 120 KB, and the time went to cache misses and to the collector.

| change | the function's CPU for a workflow, µs, before and after |
| --- | --- |
| A plain step needs no promise or turn of its own. A run doesn't parse the scalar that it has just written. Keys are hashed in one call, the call's body is read by events, and short lists aren't grown. | 717, 607 |
| Those together with fewer objects for each append | 571, 472 |
| The client copies its Map of operations now and then. | 526, 497; 556, 534; 597, 576 |
| No promise hook. This wasn't kept, since a recorded failure would end the process. | 515, 499; 499, 447 |

The collector's own log showed the third. A third of the young generation survived each collection, though little of it was in use. V8 links each old table of a Map to the next, so one promoted table kept all later operations alive.

Before that third change, the function took 520 µs where 0.3.0's took 911, and one process ran 1.9 times as many workflows. But the servers take a fifth more, for the claims.
When all share four cores, the CPU of all three is therefore only 1.4 times lower than 0.3.0's, and 4.5 to 5.3 times lower than Restate's.

## Python
Claims had made asyncio's runs 1.7 times as dear as 0.3.0's: 1,440 µs against 853, with the client answered from memory. A run made 4,300 Python calls, and none took over 2%.

| change | against 0.3.0 |
| --- | --- |
| A run parses nothing that it has written, hashes each key once, and makes an inbox only for a signal. | 1.34 |
| It leaves no reference cycles. The collector had taken a fifth of the time. | 1.03 |

Behind uvicorn, the two releases then seemed to run at the same rate, which the quiet machine didn't confirm. Twice 0.3.0's rate would need a native extension, or half the appends.

## Halving the appends
| option | why not |
| --- | --- |
| Give the outcome to the workflow early, and append it with the next claim. | A step that has returned could be called again. |
| Let the outcome claim whatever step comes next, without its name. | Renamed code couldn't tell that a call is open. |
| Let it claim the step that came next in earlier workflows. | After a wrong guess and a crash, unchanged code would halt. |

## Many children
With 30,000 children, asyncio's lock woke the starts that shared a read one in each round of the event loop, which held them up for 26 s. They now wake together, and a run has at most 512 starts under way.

| one process for the parent and all children | before | after |
| --- | --- | --- |
| asyncio | 74 to 90 s, 613 to 652 MB | 59 s, 285 MB |
| Node 24 | 19 s, 717 MB | 15 s, 525 MB |

Node's live heap is about 100 MB, and the rest is what V8 lets it grow to. With `--max-old-space-size=250` it takes 394 MB. Two slower runs of 38 s took about 600 MB, although they kept no finished operations, so that wasn't kept either.

## On a quiet machine
These are three runs each, by turns, on four cores of a 32-core EPYC, at 2c2a2b8d. The runs with many children went on beside the first turns, on other cores.

| | workflows a second | the servers' CPU, µs a workflow | the functions' CPU |
| --- | --- | --- | --- |
| TypeScript | 5,408, 7,105, 7,189 | 216, 152, 150 | 428, 331, 323 |
| TypeScript, 0.3.0 | 5,886, 5,368, 4,920 | 154, 152, 177 | 466, 528, 563 |
| Restate | 1,515, 1,638, 1,516 | | |
| Python | 1,358, 1,550, 1,609 | 358, 342, 339 | 2,116, 1,832, 1,762 |
| Python, 0.3.0 | 1,605, 1,813, 1,683 | 273, 233, 264 | 1,786, 1,590, 1,707 |

By the medians, TypeScript has 1.32 times 0.3.0's rate and 4.7 times Restate's. **It hasn't regained [the 37% that guessing cost](cost-of-correctness.md#with-nearly-all-the-fixes),** which would take 1.59 times.
An append for each claim [costs 14%](cancels-and-claims.md#claims), which is most of the gap, and every way to save it gave up a guarantee.

**Python is 8% slower than 0.3.0.** Its functions take 7% more CPU, and the servers 30% more.

| 30,000 children | one process | three |
| --- | --- | --- |
| Python | 38.3 s, 284 MB | 17.6 s, 274 MB |
| TypeScript | 8.0 s, 653 MB | 4.6 s, 507 MB |

The target was a minute and 500 MB, so Node misses that for memory unless its heap is capped.
