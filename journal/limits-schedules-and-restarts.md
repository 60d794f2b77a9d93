# Limits, schedules and restarts

Trials beside Temporal and Restate missed three things: a bound on the calls to a carrier, a nightly job, and a way to go on after a step had failed for good. A workflow that uses none of them had to pay nothing.
The options that lost were only reasoned about, unless a figure is given.

## Limits
| where the queue is | verdict |
| --- | --- |
| A semaphore in [shared state](../docs/state.md), which the step acquires | Its state has room for a few thousand waiters, and every release would have to wake a workflow. |
| One conditional record for each limit, as for the rate below | It needs its own rules for dead dispatchers and for taking turns. The functions' pools have both. |
| In the dispatchers, with a pool for each name (chosen) | A waiter is a suspended workflow, so takeovers, erasures and restores need nothing new. |

Every heartbeat has its writer's claims, and there may be a name for each customer. So a pool exists only while it is wanted, and only 64 names of one limit may be between asking and calling. A pool that is made late can't know which of the places that
another has asked for it has got, and assumes all.

A rate can't live in heartbeats, since a restarted dispatcher would forget that the last start of "one a minute" was a second ago. So it has a record. A request ID for each slot of time would need no read, but lets two starts come together at a slot's edge.
With three dispatchers, 500 starts at 100 a second take 5 s to within 8%, and no second has more than 110 (simulated, in `Limited.RatesHoldAcrossDispatchers`).

Three first ideas were wrong:

- **Admitting only idle workflows.** A workflow that gets steady signals is never idle. A permit now waits for the workflow's next call, whatever causes that.
- **Retrying a failed step like any other.** That call has no place, so it suspends, and a suspension resets the backoff. A retry now waits for its place first.
- **Calling all waiters after a takeover,** to spare the table a field. That would be a million needless calls for a million waiters.

## Schedules
| where they are | verdict |
| --- | --- |
| All in one record, like the functions | One tenant could fill it, and every edit would rewrite it. |
| Held tags that a new dispatcher lists | Listing by prefix reads the name of every held tag, so each takeover would read ten million. |
| A workflow in the tenant's own tags | Whoever may append there could make the dispatcher start anything, so the settings would need a signature. |
| A tag of the dispatchers, whose records are notes (chosen) | The tables then give timers, takeovers and lists. |

We first relied on the workflow's ID to make a repeated start harmless. That fails if the workflow is forgotten before a successor gets there, so the input carries the schedule's tag.

The dispatchers' appends count against no quota, so a tenant could have filled the disks through schedules. Starting under the tenant's name would take a connection for each tenant, and still leave out the schedule's own records. So tokens that can have a quota can't set one.

Time zones come from Abseil, which Debian has as a static library, and the machine's tzdata. Debian has no cron parser for C or C++, so the fields are parsed here. Daylight saving follows the usual cron daemon's rule.
After an outage all missed times start, since a skipped invoice run is silent and a burst isn't. `catch_up` is for jobs that only care about the latest.

## Restarts
A restart makes a new workflow, since the old one's result may have been read already. A first trial copied the records before the step, and sent a signal twice, because a signal's ID comes from the workflow's. So such histories are refused.

- The cut is at the step's *outcome*, not at its first claim. Nothing before that record can depend on the outcome, so branches that ran beside the step are kept.
- Giving finished timers the length zero isn't enough. A batch has one time, so they would all end after the copy, and a race would get another winner. Each moves to where it ended, with a negative length.
- New keys for all steps would charge twice if a call in doubt had got through, and old keys for all would bring the old refusal back. So only the steps in doubt keep theirs.
- A second reading found three holes, each shown by a test first. The steps inside an undone step were copied, so the new workflow took a refunded charge for paid. A restart from an undo that had succeeded refunded again without `force`. And a step in doubt lost its old key if a copy failed before reaching it.
- Two operators could each make a copy. So the failed workflow first gets a record that names its one successor.
- That record stuck for ever if something else took the new ID before the copy. It is now void once that tag is seen to begin with other records, since the copy needs an empty one. Copying first would have let two operators both succeed.

## A second reader's trial
A model that wrote none of this ran five customers with two places each, a rate of 20 a second, and a schedule for every second, on three engines. It killed one, froze another, and stopped the whole cluster for 4 s.
No customer had more than two calls at once, 200 starts took 9.9 s, and each of 32 seconds had exactly one workflow (measured). The one wrong answer was that `sun-sun` meant every day.
