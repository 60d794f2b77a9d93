# Four rules for the replay

Testers of 0.6.0 got wrong effects wherever a restart, a cancel, a pause or a trim met another feature. Each family now has one rule, in both SDKs.
No rule needs a new format or a cluster version. All but the marker of a start read only the round's own history, so holds, erasures, restores, quotas, late attempts, slow disks and the number of engines don't meet them.

## Restarts
A copy dropped facts that later decisions go by. A list of the steps in doubt was suggested for its input. But the input's `keys` has exactly the steps that were copied and those in doubt, and the copied ones have outcomes. So a key without a copied outcome is the doubt, also in the copies that 0.6.0 has made.

## Trims
A `trimmed` that refuses an ID lasts only as long as the ID, so retrying it ends in a second effect.

| option | verdict |
| --- | --- |
| Wait for an operator | `workflows retry` is routine, also in bulk, and would make the second effect. |
| End the step only if a write was refused | The error passes through keys, queues and the API, and only its text says what was refused. |
| Date every call in a step from its first claim | It would also cover a function that is down for longer than the ID lasts. But each client call would need to know of steps, and a step that has long failed for another reason would be refused. Not built. |
| **End the step, in doubt, at any `trimmed` that allows no retry** | Chosen. A read that is refused so can't succeed later either, except by a forgetting, which makes it wrongly empty. |

So a plain append or a `put` in a step can still count twice, if no run comes between a trim and the end of `retention.ids`. The manual says so.

## Cancels
A cancel calls a step again if another run's claim is open, since that finds out whether the step has had its effect, and takes no time. That was stretched to claims that showed nothing.

| option | verdict |
| --- | --- |
| Never call, and always wait for the open claim's timeout | After any crash, a refund would wait a minute, and a step without an undo would stay in doubt for good. |
| No shared claim | A step that fails for a month would add 86,000 records (calculated). |
| Call only if the last claim is open | Built. `repeating-proxy-lets-the-refund-overtake-the-charge` failed: a twin's charge outlasted the wait, and only a repeat under its key settles that. |
| **Call only for a recent claim that is open and unshared, and not after a pause** | Chosen. Otherwise the run awaits `quiet/KEY`, which the undo awaited anyway. |

A claim that follows a pause says `unshared`. Inferring that from the pause was rejected, since 0.6.0's eighth claim follows one too, and has served many calls.

## Sleeps
A sleep that paces a step must end after a cancel, so that the workflow gets to the wait whose handler refunds. A cooling-off sleep must not. Their histories are the same, and 0.6.0 guessed from the step's limit and age. Only the code differs: the second leads to an effect while the step is unfinished. So the end is tried.

| option | verdict |
| --- | --- |
| Give the cancel to the operation that follows | It needs no replay, but that one's handler would refund a charge that was never made. |
| A belief for each sleep | Beliefs are searched blindly, in at most 32 replays. |
| Replay at once | The run's calls that are under way would be made again, and lose an attempt. |
| **Begin nothing more, let those calls end, and replay with that sleep interrupted** | Chosen. One belief covers all histories in which 0.6.0 has gone on. |

At first a sleep was interrupted if it led to any operation. That [lost a refund](bugs/cancels/paced-parcel-loses-its-refund-beside-a-slow-step.md) whose handler was around a wait. Now only an operation that the cancel can't stop counts. So a late sleep can bring its branch to a place where it gets the cancel, and never to a new effect.

The trial shows the workflow's code an outcome that may be taken back, which [failed a property test](bugs/cancels/two-runs-disagreed-about-a-late-sleep.md). These ways round it were weighed, and none was built:

| option | verdict |
| --- | --- |
| Never take the end back, and raise `Cancelled` at the plain step | As above, it refunds a charge that was never made. |
| Never take it back, and wait for an operator | Every cancel in a cooling-off time would stall if another step is slow just then. |
| Try only beside plain steps | A sleep that paces a signal or a cancellable step would lose a refund that 0.6.0 makes. |
| Try only while the run has no call, and replay from memory | The code would still see the end. All branches would stand still during a call, and a deadline couldn't drop one that hangs. |

A sleep that is awaited together with its step, and then followed by a plain step, still leads to that step. A paced batch is the same program.

## Random orders
`random-restarts-keep-the-books` draws restarts, limits, pauses, runs of failures and cancels together.

| run | orders | with problems (measured) |
| --- | --- | --- |
| Release 0.6.0 | 150 | 18: 3 refunded twice after a restart, 8 called by their cancel, and 7 at a sleep |
| With these rules, two seeds | 750 | 0 |
| Begun under 0.6.0's SDKs | 300 | 0 |
| With the narrower rule for sleeps, and two more kinds of sleep, three seeds | 1,700 | 0 |
| The same, begun under 0.6.0's SDKs | 500 | 0 |

A first run of the last kind had 5 of 200 with problems. Those that were looked at were at a cooling-off sleep. The case now leaves a cancel unjudged if a run of the old SDK was still under way, and the same seed then had none.
It makes about three orders a second on four busy cores. It draws no moves, rollbacks or crashes.
