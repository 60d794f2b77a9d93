# Runs that the cluster calls

Figures are measured, on four cores of a shared virtual machine whose speed changed by up to 2.5 times within minutes. An option without one was weighed on paper.

## When a run ends
It suspends when all that is pending is a wait, a timer or a child. The replay already knows when the workflow is at rest, so branches need nothing more.
It can't see a branch that awaits something else, such as a semaphore that other runs share. A timer for inactivity would only make that rarer, and would keep
every waiting run alive for its length. So it is a rule: outside steps, await only the context.

| how the workflow's code is left | verdict |
| --- | --- |
| TypeScript: reject its promises | Every `catch` would see a failure that isn't one. |
| TypeScript: never settle them | Chosen. It is what a crash does, which the code must survive anyway. |
| Python: drop the frames | The collector runs their `finally` blocks later, and a thread can't be dropped. |
| Python: raise a `BaseException`, once the suspension is recorded | Chosen. Nothing that the code then does is recorded. |

A loop with a bare `except` would then spin for ever, and under asyncio stop the whole process. Parking it would leak a thread at each wait. After 100 refusals, a trace
function raises the exception again inside the handler. The first version counted for the whole run and marked every frame of the stack. Reading it again showed that 200 branches
with a step in `finally` would have had it raise inside the event loop. It counts for each task now. Two such loops, one inside the other, still spin.

A run that outlasts the call's timeout gains a twin each time. So after half of it, the run calls no new step and retries none.

## Cancelling
| option | verdict |
| --- | --- |
| end all pending operations at the cancel's record | A charge that is under way could land after its refund, and its result would be lost. |
| let each branch's next operation raise | Nothing tells a branch's next step from another branch's compensation. |
| let steps under way end, and then raise in all branches together | Chosen. |

A run that has seen the cancel can't know whether a twin is calling a step. So it records "cancelled" under the step's own ID, and the first record wins, as always.

A checkpoint first carried only the fact of a cancel. The test with real handlers showed a signal that came after the cancel being taken, so a steady sender could
have put it off for ever. It carries the cancel's number now.

## Children
A child's result was first to be a signal, which a token that may only signal could have forged. It has an ID of its own. The child's start carries the parent's tag too.
Otherwise a parent that crashed just after it could find the child finished and forgotten, and start it again.

Erasing a workflow leaves tombstones in the histories of those that signalled it. Their replays found no record, sent the signal again, and were refused for ever.

## The property test
It plays the dispatcher, and calls only when the notes ask for it. It caught each of six planted bugs: a suspension with no condition (at the 15th seed), a cancel that
doesn't wait for steps (12th), a cancel in the order in which branches began (3rd), and at the first seed a step called after a cancel, an event taken after one, and a suspension without its timer.
Seeds 0 to 15 and 100 to 139 pass.

## What the SDKs cost
Times on this machine say little, so Python's figures are thousands of instructions in user space, counted by cachegrind.

| asyncio, 256 at once unless it says otherwise | 0.2.0 | before | after |
| --- | --- | --- | --- |
| an append | 53 | 68 | 59 |
| a read of the latest record | 57 | 65 | 60 |
| the same, one at a time | 116 | 156 | 146 |
| a workflow of five steps | 976 | 2,706 | 2,008 |

Plain calls had become slower with no one cause. The checks for forks, stalls, restores and trims each added one to three Python calls to every operation. The clock and the trim
point are now read once a turn. A step's task makes its own append, which saves a task and a turn. Calling a plain step's function with no task was left out: steps that do I/O gain nothing.

| Node 24, CPU of the function's process for five steps, three runs each by turns | µs | as a share of the servers' CPU |
| --- | --- | --- |
| at first | 421–454 | 0.82–0.84 |
| one write for all the callbacks of a turn, where each HTTP request had its own | 414–450 | 0.79–0.87 |
| no joined keys, and no Map that a run doesn't use | 367–413 | 0.70–0.74 |
| in a later and slower minute | 521–566 | 0.84–0.93 |
| one async function for an append in place of three, and no turn for a plain step | 494–537 | 0.79–0.84 |

The first change is within the noise. Earlier, callbacks took the place of the run's loop of promises, and its `AbortController` is made only on demand. Those weren't timed alone.
In `workflow.run` five steps now take 307–356 µs against 0.2.0's 244–276, and under Node 20, 488–511 against 265–354. The profile is flat, and a workflow still allocates 66 KB.

The worst gap was in large values, whose checks called back into the language for each item. Now they use byte methods and the native encoder, and the slow way only where it could matter.

| ms of CPU to record a step's value, best of five | 0.2.0 | before (one run) | after |
| --- | --- | --- | --- |
| Python, 120,000 numbers | 25–35 | 106 | 38–45 |
| Python, 13,000 objects | 28–43 | 118 | 42–61 |
| Node 20, 120,000 numbers | 41–45 | 73 | 26–38 |
| Node 20, 13,000 objects | 35–39 | 100 | 37–46 |

Once a Node process has run a workflow, its promise hook makes `records` take 1.5 to 2 times as long. It can't be turned off between runs, since a straggler's rejection would end the process.

`result` followed the whole history, with two reads for each record. It now makes one blocking read by ID.

## Beside Restate
Workflows a second, in each pair that was run for 15 s. The machine's speed shows in Metalog's CPU for each workflow, which was 340 µs in its fastest minutes and 1,070 in its slowest.

| Metalog's copies | function processes | Metalog / Restate, with one copy |
| --- | --- | --- |
| 1 | 3 | 3,652 / 504, 4,531 / 490, 3,788 / 577 |
| 1 | 2 | 4,036 / 653, 4,427 / 1,451, 8,208 / 1,357 |
| 1 | 3 | 8,840 / 1,308, 8,766 / 631, 2,531 / 586 |
| 1 | 3 | 4,138 / 615, 4,287 / 569, 4,048 / 559 |
| 3 | 3 | 2,870 / 614, 2,702 / 560, 2,968 / 510 |
| 3 | 3 | 2,599 / 592, 2,704 / 590, 2,886 / 613 |

The speed changed within the second and third rows. The published rows are the last of each kind. The best run of each system, with one copy, gives 6.1 times.
Restate did best with 2 to 4 partitions (623 to 759, where its default of 24 gave 458), so it gets 4.

A workflow here is seven commits in a row. Giving the last step's value to the code before it is durable would save one, but a twin's could then win. That was not built.

## The rules in detail, as of 0.6.0

Keep each step well below the function's `timeout`, which is 60 s by default. After about half of that time, or of Lambda's own limit or API Gateway's 29 s if those are shorter, a run leaves further steps to the next run.
If the replay alone outlasts the timeout, the call counts as failed, but the run goes on for as long again where the platform lets it.
A run costs one read of the history, and two appends for each new step.
