# Answers, and places under a limit

Public bug reports of other systems, tried against this one, showed four faults with one cause: the dispatcher learned what a run did from an HTTP answer, which gateways rewrite. Recorded fault runs also showed limits exceeded after crashes and freezes.
Figures from real processes are measured on a busy machine, once. Gateways are mocks, apart from nginx.

| scene | 0.5.0 | now |
| --- | --- | --- |
| nginx replaces error pages, after two crashes in a step | The workflow never went on. | It ends in 2 calls. |
| the same, for a halted workflow | It wasn't listed. | It is listed, and can be freed. |
| A gateway says 503 at its timeout, under a limit of 2. | 7 calls at once | 2 |
| A gateway says 500 when it throttles 600 workflows. | 1,253 failure records, 31 s | none, 21 s |
| A patched canary gets one call in ten. | Some of 20 workflows were left after 20 s. | All end in 1.3 s. |
| 200 HTTPS functions come and go. | 1,053 open files, 263 MiB | 58 files, 8 MiB |

## Where the handler speaks
| option | verdict |
| --- | --- |
| A header on every answer | Error pages replace the headers too. |
| The handler appends its own failure to the log. | It can't when the log is what fails, and it doesn't know which failures in a row the dispatcher leaves out. |
| **A 200 whose body names the call** | Gateways pass it on. The call asks for it, so neither side needs a cluster version. The price is that a platform's own error rate no longer shows failed runs. |

## What an unmarked error means
The first design treated every error without a trace in the history as a 503: repeat at once, and shrink the window. Reasoning found three harms before it was built.

- A replay that kills its process leaves no claim either, and would have taken fifteen instances down in a row. So such a workflow backs off as after a failure, and only the record waits.
- A balancer with one dead instance in three fails a third of the calls at any load, and the window would fall to one, as TCP's does on a lossy link. The table below has the cures.
- The SDKs of 0.5.0 answer a bug with a plain 500, so one bad deploy would have throttled the healthy workflows. So a function whose last success was unmarked keeps the old pace.

These runs are simulated, with two dispatchers and six to eight seeds. Each scene needs the time in its heading at best.

| an error with no trace | a platform with ten instances (20 s) | one instance in three is dead (9 s) |
| --- | --- | --- |
| always shrinks the window | 21 s | 215 to 221 s |
| is tolerated once for each call that was served | 29 to 70 s: one dispatcher shuts the other out | 12 s |
| the same, and its retry goes behind the backlog | up to 71 s, and more failures | not run |
| **is tolerated while fewer calls are open than 85% of those lately served together** | 21 to 22 s | 16 s (one seed) |

Slowing down only once the history had been read was a mistake too. That half millisecond gave healthy workflows failures on a platform that says 503, in 19 of 40 simulated runs against none.

That design had a fault. If 600 workflows got a 502 on every call, as when their data crashes the function, the function counted as down, and got one call a second. Later starts waited behind them all.
This is how long those waited (simulated, one seed):

| such errors slow the function down | with no other calls | beside long calls | beside 8 signals a second |
| --- | --- | --- | --- |
| always | over 60 s | over 60 s | 42 s |
| until no call has been served for 1.5 s | 5 s | 5 s | 42 s |
| **until no retry has been served for 1.5 s** | 5 s | 5 s | 4 s |

Healthy workflows' successes say nothing about why others fail, but a retry that gets through does. The price (reasoned) is that a full platform which says 500, and whose calls last longer than that, gives workflows failure records, as it did in 0.5.0.

Statuses thus still decide how fast to call, but never what a run did.

## Only the run frees a place
Keeping a place while a claim is open had been tried before, and stalled the limit, since nothing closes a dropped step's claim. A claim now names its call, and the run appends `freed/CALL` only if no outcome will show the end. Ordinary steps append nothing more.
A broken connection used to free the place, since it mostly means a dead process. It no longer does: a proxy's reset looks the same, and a dead process's request may still be at the carrier. So a deploy that kills limited steps idles their places for one timeout.

Revoking every call that a gateway has given up had also been tried, and starved a function whose calls all began late. A wait that doubles with the workflow's refusals doesn't mend that, because the late run's suspension resets the count (reasoned). The wait now belongs to the function, and grows when a revoked call's run turns up.

A canary needs a count of calls for each workflow, and a table's rows have no bits left. So chance ends a row of repeats, one time in 64, and a function gets at most 200 a second from each dispatcher.

## The search for a lost dispatcher's calls
`RandomLimits` runs real claims and revocations in the simulator, and counts the functions that run at once. These are its failing seeds (simulated):

| code | freezes | restarts | also drops and forced ends |
| --- | --- | --- | --- |
| 0.5.0 | 1 of 200 | 34 of 100 | 50 of 100 |
| with the five known gaps and the pool mended; from here on the last column has gateways too | 0 of 300 | 39 of 300 | 6 of 300 |
| now, on new seeds | 0 of 200 | 0 of 200 | 0 of 200 |

The five known gaps were workflows that had ended, by force or after a drop, one that the successor had called again, an engine that returns first, and a partition that moves during the search. The runs then showed these:

- **The freeze.** The guess had been that the waking dispatcher uses a stale permit. It was the other one. It takes the frozen one's place while the gate is shut, and a pool never took a granted place back. When the sleeper returned with its call, the search ended, and both had the place. That is why the extra call came 0.15 s after the waking.
- **A fix bred one.** Once newcomers searched too, a dispatcher took its own farewell heartbeat, which names one other member, for that of a lone dispatcher, whose bids are all there are.
- **An old list hid a new call,** since lists were told apart by workflow and limit. They are now compared by their open claims.
- **Twins under one suspension** counted as one call.
- **Too high a guess at one dispatcher's places made too low a guess at the next one's.** A guess now rests only on what the others have stated.

Reading found four more: a search went on after a failed read or append, a stopping dispatcher dropped its bids though its list had failed, one that was dropped and came back within a page kept its tables' age, and the caller sent a call with places twice.

On real processes, 14 recorded runs with 329 freezes, kills and restarts then showed no breach. Before, 3 of 12 runs with freezes had one.

The simpler rule, to shut a limit for one timeout after any loss, stays rejected: each crash would stop a carrier's work for a minute. But the search has now had fifteen faults, so that is the rule to take if it has many more.

## A second reader's finds
A model that wrote none of this put misbehaving gateways before a limit of 2. Late deliveries, error pages and plain retries did no harm, but three things did:

- A proxy sent each call to two instances at once. The copy that lost the claim claimed again, and 4 calls ran together. It now ends with no report and no suspension.
- A proxy's second try reached an instance that lacked the function. Its report freed the place, and 8 to 10 calls ran together. A failure from before the history is read now leaves the place to the history.
- A gateway compressed each 200, so no report was understood, and a suspect was stranded as before. Calls now ask for no compression, and every second retry after an unmarked success asks for a status in place of a report.

With those mended, one hedged run in 35 still had 3 calls at once. The likely cause, by reading, was a claim that was appended after the other copy's suspension, and a suspension now takes a run's unused places.

A copy that read the history, and failed before the other had claimed, still freed the place. One rule now covers all such failures: a report frees places only if the run has a record that shuts a copy out. Otherwise the dispatcher revokes them first.
Revoking before each repeat for other code would add 64 records a minute to a workflow that no code fits, so such a repeat keeps its number, and is one more copy.

Reading the code for that rule found two more ways past a limit. A claim gave its condition up after three conflicts, and could then follow its own revocation. And under a step's eighth claim neither copy left a record, so both called.
That now takes `placed/CALL`. So a limited step that keeps failing adds a record for each call, which the backoff bounds.

## Calls whose records are gone
| a search meets a history that has lost recent records, and | verdict |
| --- | --- |
| lists a call at the limit that the table had for it | An erasure also takes the suspension among the notes, so a successor never learns the limit. |
| keeps the lost dispatcher's limits shut for one timeout | Right, but every dispatcher that starts searches. A service that erases each workflow after its end would stop at every restart. |
| **does that only if some heartbeat says that a dispatcher has lately been lost** | Chosen. A newcomer inherits the doubt from the last heartbeat. Below cluster version 3 there is always doubt. |

A crash once shut a limit for 70 s. That fits this wait, with a timeout of 60 s and a takeover, but it wasn't reproduced.

With erasures in `RandomLimits`, 4 of about 70 seeds still failed, since a gateway's own 200 freed the place of an erased workflow's call. Only the timeout does now.
One of 300 more showed an older fault. A dispatcher that was stopped before it had read the last heartbeat wrote a farewell that named no members, and its next boot took that for the word of a lone one.

## A limit that isn't set
| option | verdict |
| --- | --- |
| Warn, and let the step through. | The carrier is still flooded. |
| Fail the run. | A failure's backoff replaces the workflow's timers. |
| Hold it only if its prefix has some other limit. | It misses a misspelt prefix, and one new limit would stop other steps. |
| **It waits as at a full limit.** | Signals, timers and cancels go on, and setting the limit frees it at once. Two of the project's own tests had relied on unset names, so other programs will have too. |

## A function's key
It depended only on the secret, so it outlived the token that had fetched it.

| option | verdict |
| --- | --- |
| Signatures that a handler can check but not make | Python's standard library has none. |
| Have every call show its voucher, which no token can fetch. | Whoever has hosted the function has seen that too. |
| A key for each period of the wall clock | One engine's wrong clock would stop the calls. |
| **A key for each ten minutes of the log's time** | Handlers already accept any of several keys, and fetch them every few seconds, so those of 0.5.0 need no change. |

An idle log's time stands still, so an engine adds the time since it saw the last cut. One that starts beside an idle log accepts the keys of that cut's time for up to 15 minutes more.

## Where this meets other features
| feature | what happens |
| --- | --- |
| trims and erasures | If a call's records are gone and its answer is lost, its place stays taken until the timeout. After a crash, the limits stay shut for that long. A saved table keeps an ended workflow's ID for one timeout. |
| holds | `freed/` may follow the result, and holds nothing. |
| restores | The dispatcher begins anew, and searches. A call's number is random, so no restored claim has it. |
| upgrades | Saved departures, keys' periods and errands' full reports wait for cluster version 3. An old dispatcher asks for no report, and an old handler's claims name no call, so they count until its success. |
| quotas | `freed/` counts against the function's tenant. If it is refused, the report still frees the place. |
| late attempts | `freed/` has its run's date, and a revocation has a condition. |

## The rules in detail, as of 0.6.0

A dispatcher that is stopped lists its open calls with places in `$workflows/orphans`. The others leave those places alone, and don't call those workflows, until the runs are over or the calls would have timed out. The tag is held for that long.

If a dispatcher is lost, or its heartbeats show a new boot, the limits for which it had bids give no places until its successors have listed its calls there, and have revoked the others. One that starts, or doesn't know those bids, searches at every limit. A search begins again whenever partitions move.
It reads the histories of the workflows that wait for these limits, or that were active or left a limit within a timeout. From cluster version 3 on, a saved table lists those that left one, since they may have ended.
If an erasure or a trim has taken recent records of such a workflow, the limits stay shut until its calls would have timed out. A dispatcher that merely starts skips that wait if all heartbeats say that none has lately been lost.

A dispatcher gives a place only while its own last heartbeat is too recent for the others to have dropped it. If one that was dropped comes back with open calls, the others give up the idle places that they have taken over.
