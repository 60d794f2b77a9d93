# Replaying a workflow in the log's order

Figures are measured, on four cores of a busy machine. An option without one was weighed on paper.

## The problem
Steps were matched by name, but nothing recorded what had happened first. A replay gave outcomes in the order in which the code
asked for them, so `gather` raised another error than in the first run. A signal that came 4 s after a deadline counted as in time
if no run had been alive to see the deadline pass. The docs answered with rules: don't race, don't cancel, keep waits apart.

## Which outcome comes next
| option | verdict |
| --- | --- |
| record each race's winner, with combinators of our own | `Promise.all` and `gather` stay wrong, and they are what people write. |
| a cursor that walks the history and wakes whoever waits for each record | Needs more rules for records whose operation begins late or never, as after a change of code. |
| of the pending operations, the one that ended first in the log | Chosen. It has no cursor and no new record for steps, and old histories already have the order. |

Two timers can end before one record, with one time. The first plan broke that tie by the order in which they began. But
Python starts nested branches breadth first and JavaScript depth first, so the tie goes by the timers' own records.

## Knowing that the workflow is at rest
The next outcome must wait until the last has gone as far as it can, or a race is won by the shorter chain of awaits. In Node, a
tick that a microtask schedules runs after all microtasks. asyncio has nothing like it.

| option | verdict |
| --- | --- |
| let the loop turn some 30 times between outcomes | Silently wrong for deeper chains. With a server's 5 ms turns, 4,000 steps would take ten minutes. |
| look into `loop._ready` | Private, and uvloop has none. |
| a loop of the workflow's own, as Temporal has | Exact, but a semaphore or a future that it shares with the rest of the program "belongs to another loop". Such programs worked. |
| wrap the loop's `call_soon`, and queue the workflow's callbacks apart | Chosen. Exact, and everything stays on one loop. It changes an object that isn't ours. |

It also shows whether a cancellation followed from a recorded outcome or from one of the loop's timers. The second fails the run.

## Deadlines
A timer ends at its record's time plus its length, so no function's clock is compared with the log's. The first design had the run
append the verdict "timed out" when its alarm rang. That is wrong for a run whose loop was blocked: a signal that came in time may
be in the log, unread. So the alarm appends a neutral record, and the verdict follows from the log. It is still recorded, since a
twin of the last release knows no other way to agree.

An append's answer has no time, so while a timer is open each append is read back.

If the log's clock has been ahead, it doesn't count an outage, and a sleep across one is late by that much. Letting the caller's
clock end it too would let any fast clock end every deadline early, with no second fault needed. So the wall clock ends a timer only
while it is more than 2 s *behind* the log, which a fast clock isn't. If the outage was longer than the log's lead, the log is right again,
and the history looks just like that of a writer whose clock was slow. The sleep is then late by at most the lead.

## Counted waits and signals
Naming them would change every program. So they stay counted, and what could shift the count fails loudly. A signal is compared with
its record. A plain wait writes nothing, and a record for each would double the cost of a workflow that mostly waits, so the
counts ride on the next step. Only steps that begin alone carry them: beside another branch, adding a step moves the counts harmlessly.
Moving a recorded step across a wait looks the same as removing the wait, and is refused too.

That left the waits after the last step unchecked: without the first wait of "vote, sleep, vote", the second got the first vote. So a
timer, a signal or a wait that has to wait now writes the counts in a record beside its own. A loop that waits for one event writes none.

Several open waits for one event stay an error. Served in order, the forgotten loser of a `Promise.race` would swallow the next event.

## The end of a run
Waiting for the steps under way would record every effect, but a step that lost a race to a timer would then hang the workflow.
They are abandoned. Signals are cheap and can't hang, so they are sent.

Marking our own promises as handled wasn't enough for Node: an async function around a failed step is a promise too, and ended the
process in every replay. A listener for `unhandledRejection` would change the default for the whole program. A promise hook marks only
the workflow's. The price is that a bug in a branch that is never awaited is silent.

## Names
A function's own name would make a default, but renaming it, a minifier or the other language would then strand every running
workflow. So the name is explicit, and a workflow without one is not checked.

No check is possible there. The last release let code be renamed, and let it add, remove and rename any step, and it gave every run the first
run's input. So whatever function is run on a finished ID, a correct program exists in which it is the next version of the first one.

| evidence of another function | a correct program that it would refuse |
| --- | --- |
| another `__name__`, even with the old one still defined | `ship_v2` beside `ship`, or a wrapper |
| a replay that reaches an unrecorded step | a step was added, and a queue delivers a finished workflow again |
| no step in common | its one step was renamed |
| another input | an input with a timestamp |

A workflow that the cluster calls needs no name, since its ID's prefix chooses the function.

## A tag that is forgotten under a paused run
Holds don't cure it: a twin can finish and release the workflow, and `hold=False` has none. A forgotten tag reads as if nothing
had come, so a run that woke up took the next signal for the first. Now each read begins one record earlier. A blocking
read can't, so it only says that there is news, and a wait that ends costs one more round trip.

## Wide fan-outs
Each step's append had its own condition, so all but one failed, and each loser read the history. Now a run has one writer, which
appends whatever is ready as a batch. 4,000 steps take 0.5 s in Python, where they timed out.

## What it costs
CPU time in the function's process, old and new by turns, three times each, at a load average of about 28. A workflow has five
steps in a row, and 256 run at once. Profiles show no one place that most of the increase goes to.

| | before | after |
| --- | --- | --- |
| a workflow, asyncio | 252–293 µs | 562–1,110 µs |
| a workflow, Node 20 | 226–280 µs | 637–697 µs |
| a workflow, Node 24 | 210–236 µs | 376–446 µs |
| replaying a step, asyncio | 10–11 µs | 43–46 µs |
| a turn of an unrelated task, asyncio | 2.9–3.7 µs | 4.3–4.4 µs |
| an unrelated `await`, Node 20 | 54–84 ns | 257–517 ns |
| an unrelated `await`, Node 24 | 90–145 ns | 115–135 ns |

[Later work](workflow-handlers.md#what-the-sdks-cost) took some of that back. Under asyncio a step now has a task for its function and one for its append. Before Node 24, `AsyncLocalStorage`, which tells
whether a call comes from inside a step, hooks every promise of the process.

## The property test
It passed its first run, so bugs were planted, one at a time. It caught all six within its first two seeds: a single round of callbacks
for each outcome, no wait for Node's microtasks, a late signal taken, the reverse order of outcomes, appends not read back under a timer, and a cancelled
operation left pending. Without them, seeds 0 to 169 pass, and a few more each under Node 18, and under Node 24 with Python 3.13 and uvloop.
In a check that was made once, the last release's SDKs finished 300 sequential workflows that the new ones had begun, alone and as their twins.
