# A limit that isn't reached lends its places

## The problem
A step with a `limit` suspended its run, and the dispatcher called the workflow again with a place. That run ended after the step, so that the place came back.
Five such steps took six calls and six replays, and 3.4 to 3.8 times the function's CPU, though the limit was never near (measured). The target was 1.3 times.

## The options
Only the last was built, so the rest is reasoning.

| option | verdict |
| --- | --- |
| The run asks in the log, and waits for a record that grants the place. | It is exact, and serves keys. But a step would take three appends and two reads in place of two appends. |
| The run asks over its HTTP call, or asks an engine. | Gateways pass no interim answers, and engines reach each other only through the log. |
| A run keeps the place that it was given for its later steps. | Each workflow still suspends once, and most have only one limited step. |
| Calls get places in advance, and a takeover revokes those in each history. | Every running workflow would need an append after a crash, and every ended one an entry in the saved table, for a step that it has dropped. The search has had fifteen faults already. |
| **Calls get places in advance, and nothing ever takes one back.** | Chosen. What is in doubt stays taken for a timeout, so loans get at most half of a limit. |

The last needs no search, no revocation and no record in a history. Its price is that a limit which was mostly idle may have only half of its places for about a timeout after a fault.
Loans also leave a quarter of the places unwanted, so only a rise in demand by that much can be held up by them.
A call that comes with a place borrows another only while at most half of the limit is wanted. Such calls used up all that could be spared, and new workflows then had to suspend too.

## The rules
- A report names the limits that its run's steps wanted. For ten seconds, that function's calls then get one place of each, if it can be spared. A handler that names none gets none.
- A run uses the place for one step after another, for five seconds of the log's time from the lending. Parallel steps give it up and ask, since it would make them take turns.
- A loan comes back only with a report that says `repaid`. Otherwise it stays taken for the timeout and those five seconds.
- Before it lends, a dispatcher states in a held tag how many places it may lend. The others leave so many alone once it is gone.
- Under a rate, loans take their starts from a stock of half a batch, and a report gives the unused ones back. So a rate below 20 a second lends nothing. Its further calls cost little.
- Nothing says which key a run will need, so `customer/KEY` still suspends.

## The log ends a loan
At first a run went by its own wall clock, and [a late call could pass a limit](bugs/dispatcher/lagging-function-uses-a-dead-engines-loans.md).

| option | verdict |
| --- | --- |
| The append of a claim has a deadline. | A record gets its time from its cut, after the primary has accepted it. |
| An append's answer has the record's time. | It would save the read, but needs a new message in the engine and in both SDKs. |
| The dispatcher lists its borrowers in the log, and a successor revokes each. | Every call would wait for an append, and it is one more search. |
| A run reads only its first claim, and then goes by its monotonic clock. | That clock may stop while a machine is suspended. |
| **A run reads each claim under a loan, and calls the step only if its time is at most `lent_until`.** | Chosen. |

Times never decrease along the log. So once a dispatcher has read a heartbeat that is past `lent_until`, no claim in time can follow. It frees an unrepaid loan only after one that is a timeout later still.
Its own estimate of the log's time won't do, since a log whose clock is ahead leaves an outage out. A step under a loan thus counts for at least a timeout from its claim's time, as one with a given place does after a crash.
Idle dispatchers make no heartbeats, so one that awaits such a time makes one. Without that, the tag stayed held in 10 of 30 seeds.
The run's monotonic clock only saves it from claims that would be late.

A late claim is closed as `uncalled`, and the run asks for a place. It uses up no attempt. Like a crash between a claim and its call, it does leave the step in doubt, so a later `TerminalError` or cancel runs its undo without a value.
Whether an undo runs must be the same in every replay, and the SDKs of 0.5.0 count every claim.

## Where this meets other features
| feature | what happens |
| --- | --- |
| a dead engine | The tag's entry counts until it expires, at most ten seconds more than a timeout after the crash. No gate gives a place until the tag has been read. |
| a frozen function, or a gateway's queue | [The log's time of the claim decides](#the-log-ends-a-loan), and a recorded failure ends a loan too. |
| a stopped engine | Its last entry has only the loans that are open. Their workflows aren't held up. |
| a frozen engine | It lends only while the others can't have dropped it. They count its entry while it is away, and its bids once it is back. |
| takeovers | A loan belongs to its call, and stays with its dispatcher when the partition moves. |
| revocations | They concern only the places that a suspension has asked for. A claim under a loan has `loan` and no `place`, so a search takes it for an ordinary step's. |
| late attempts | A claim under a loan always has a condition. A suspension after `lent_at` ends the loan, since a report may have repaid it. So does an input or a checkpoint after it that the run hasn't written. An entry that lands late has a lower serial, and counts for nothing. |
| a proxy that repeats a call | The first copy to claim has the loans. The other goes on as a twin without any, and repays nothing. |
| a gateway's error, or a killed function | The loan is written off, and the workflow is retried as if it had no limit. That function gets no loans until a run has named the limit again, so an outage costs only those that were open. |
| trims, holds and erasures | No history is needed. The tag is held for as long as an entry counts. |
| restores | The entries of the last moments may be lost, as are claims. |
| quotas | A run appends nothing more. If the entry can't be appended, nothing is lent. |
| upgrades | Loans need cluster version 3, since a dispatcher of 0.5.0 wouldn't read the tag. A handler of 0.5.0 that gets one behind a shared URL ignores it, and it is written off. |
| errands | They get none. |
| a changed limit | Open loans go on for up to five seconds. |

## Figures
Five limited steps take one call and eleven appends, as five plain ones do, and five further reads of one record, which need no quorum.
With those reads, three runs by turns on a very busy machine gave 1.27 to 1.36 times the function's CPU in TypeScript, and 1.10 to 1.42 under asyncio. So the target of 1.3 is at best just met, and no quiet machine has confirmed that.
The runs of one process could share a read, since a later record's time bounds all earlier ones. That is untried.

The following figures are from before those reads. They are medians of three runs of `bench/peers/workflows.py --only limited`, as [for the shortcut](shortcuts.md#where-the-time-goes), with a limit of 10,000 (measured).

| the function's CPU for five steps, µs | no limit | a limit | ratio | the ratio with 0.5.0's SDK |
| --- | --- | --- | --- | --- |
| TypeScript | 396 | 406 | 1.03 | 3.2 |
| asyncio | 1,955 | 2,124 | 1.09 | 3.4 |

The servers' ratios are 1.04 and 1.07. With 256 in flight on a busy machine, a limit of 400 cost 1.6 to 1.7 times, since only 200 can be lent. One of 260 lends nothing, and costs about what it did in 0.5.0.
A burst that fills a limit stops its loans for ten seconds.

## Checks
`RandomLoans` keeps a limit a third full, and floods it whenever it freezes, restarts or stops a dispatcher. Its third kind adds gateways, dropped steps, forced ends and erasures. No step was over the limit in 180 seeds of each kind (simulated).
Four planted faults were each found by it or by the stories: ignoring a lost dispatcher's entry, not holding the tag, freeing a loan that wasn't repaid, and leaving out the five seconds.

## The rules in detail, as of 0.6.0

Each `NAME/KEY` has the limit `NAME` to itself, unless you set one for just that key. Of several prefixes, the longest counts. An engine has calls open for about 10,000 keys at most, and further keys wait.

A workflow waits for its turn without a process, which costs up to two more calls of its function. A busy limit that is far from full mostly costs none, since it lends places to calls beforehand. Keys and rates below 20 a second lend none. Each retry of the step waits too. A step whose limit isn't set, or has been removed, waits until it is set, so a misspelt name lets nothing through. `show` gives the name, and the engine logs a warning. A workflow that you run yourself isn't limited.

A step that the workflow has dropped, or whose workflow was ended by force, keeps its place until its function ends. The workflow doesn't wait for that. Python cancels a dropped step's coroutine, and the place stays taken while work that it awaited from `asyncio.to_thread` or `run_in_executor` goes on.

A limit isn't a [lock](../docs/state.md#locks): a call no longer counts once it has outlasted the function's timeout. Until then it counts, whatever a gateway answers, and also if an engine stops or dies. So if a function's process is killed during a limited step, that place waits for the timeout, and its workflow may too. Lent places also stay taken for about that long after a crash, but they are at most half of a limit. A lower limit takes five seconds to bind them. Keep your functions' clocks within a few seconds of the engines': one that is ahead uses no lent places, and a new process whose clock lags could use one that has expired. If an engine crashes just after workflows under a limit's prefix have been erased or trimmed, nothing shows their calls, so its limits give no places for up to one timeout.
A rate can have bursts of a tenth of a second's worth, or of one call, for each engine.
