# Fair calls

Trials of 0.3.0 showed five faults of the dispatcher's one queue and fixed shares. The figures are measured, in single runs on a busy machine, unless they say simulated.

| trial | 0.3.0 | now |
| --- | --- | --- |
| A signal, a cancel and a timer behind 10,000 starts of 0.2 s | 31 s | 0.1 s |
| A new workflow's wait in a storm of timers | about the whole storm | 73 ms in a storm of 300,000 that took 23 s, against 40 ms before it |
| A signal after a call whose answer was lost | the function's timeout | 2 s |
| 20 s of work on a platform that refuses calls | 55 s | 21.0 s (simulated) |
| A step with three attempts that kills its process, beside 20 healthy ones | it never ends | 3 calls, and all 20 succeed |
| One function with `concurrency = 1` | one dispatcher for the whole cluster | no effect on the others |

## Queues
Each function has six queues that take turns, and fair keys take turns within each. The plan had weights of 2:1:1, but a queue that is nearly empty is served at once with any weights, so they were left out.
Leaving due timers in their heap would save memory, but the heap knows no fair keys. They are moved to their queue 256 at a time, so that notes and answers are served meanwhile.

## Sharing a function's places
| option | verdict |
| --- | --- |
| A held tag for each pool, changed with `if_last` | Not built. It needs a further follower, a hold and releases for each function. |
| Transfers between dispatchers, as running totals | Not built. A dispatcher that restarts under its name has lost its totals. |
| **Claims in the heartbeats** | All dispatchers already follow those, in one order, so the log decides who gets a free place. A calm cluster appends nothing more. |

Reasoning found three traps before any test ran:

- If a claim counted at face value, two dispatchers that ask for the same free places would both back off, again and again. So a claim has both what its writer holds and what it asks for, and all work out what it got.
- Plain max-min shares starve a third dispatcher while a first holds more than its share in long calls, since the second is then below its own share and gives nothing. So what the others hold is a floor.
- A dispatcher is dropped after five of another's heartbeats. Early ones would have made that milliseconds, so they don't count.

The simulator checks the limit across all dispatchers at every call. It held in 162 random runs with crashes and joins. It can't hold while a dispatcher that was dropped still has calls open.
Keeping a dead dispatcher's places for one timeout would narrow that, but would stop a function with one place for a minute at each takeover.

## Refusals
These runs are simulated. Three dispatchers have 1,000 workflows, which need 20 s at best. Each cell has the seconds, the refusals, and the failures that were counted against workflows.

| rule | 10 instances | 50 calls a second |
| --- | --- | --- |
| A refused workflow goes to the front, and its fifth refusal is a failure. | 21.4, 157, 15 | 19.8, 1,678, 182 |
| It goes to the back. Its 16th refusal is a failure, and so is any while all are refused. | 21.0, 162, 9 | 20.4, 2,015, 12 |
| The same, and the window doesn't grow right after a pause. | 21.0, 157, 2; but 12 failures in a later run | 20.7, 1,054, 16 |
| **The same, and pauses stay at 125 ms for the first 1.5 s.** These are the worst of 12 seeds. | 21.2, 235, 0 | 19.8, 1,232, 3 |

The front of the queue looked right, since it keeps the order. But the same workflow is then every probe, and is blamed for the platform. Plain doubling of the pause let two dispatchers shut a third out, which then took the platform for down.
The window also doubles with each second that has no refusal, because with calls of minutes their answers alone would take an hour to open it after a deploy.

## Suspects
The plan was to count calls that got no handler's answer. But a gateway that says 502 during an outage would then make every workflow a suspect, and they would all be called one at a time afterwards.
Open claims tell the two apart: a function that is down makes none. So the run decides, and answers 409 unless its call is alone. The dispatcher keeps no count, and a takeover loses nothing.

The price is that the neighbours of a crashing step go through one at a time: 20 steps of 3 s took 64 s.

## Beside a large backlog
`bench/machine/backlog.py` times a signal until its workflow's result, with the TypeScript SDK. These are single measured runs with two dispatchers, on three cores of a machine whose load average was about 100:

| | calm p99 | p99 in the trial | the tables' bytes for each |
| --- | --- | --- | --- |
| 50,000 cold timers end at once | 48 ms | 59 ms, during 24 s | 87 |
| a dispatcher is killed, with 300,000 waiting | 33 ms | 2.6 s | 90 |

A million timers haven't been run. With 10,000 and a function of one process that they saturate, the p99 rose from 23 to 276 ms, since a woken workflow gets the next place but then waits inside the function.

## Takeovers
The target is 3 s with ten million waiting. Even 20,000 took 3.2 s (measured), because an idle cluster let up to three periods pass before its first heartbeat. It now looks at the notes twice a second, and beats within 100 ms of a find.
A takeover of small tables then takes under 2.8 s whenever the dispatcher dies (simulated).

| to hide the loading of large tables | verdict |
| --- | --- |
| Drop a dispatcher after three heartbeats, not five. | Every stall of a second would make twins, and exceed the limits. |
| Keep a copy of each table in a second dispatcher. | It doubles the memory and the reading of notes. |
| **Begin to load after three, and to call after five.** | It gains a second, and a false alarm costs only that reading. |

With ten million among four dispatchers, the tables took 89 bytes for each, with IDs of 45 bytes, and the engines 933 MiB. The slowest signal took 5.2 s, and with one million 1.9 s. These are single measured runs with one copy of the log,
in which the three successors shared four busy cores with everything else.

## The rules in detail, as of 0.6.0

A function's `concurrency` is a pool of *places*, which the dispatchers divide by demand through *bids* in their heartbeats in the log.
A dispatcher with many bids states only those that have changed since its last heartbeat, which it names. One that has missed that asks for all of them, and takes no further place until then.

A step that keeps crashing or blocking its process also ends the runs beside it. The cluster then calls those workflows one at a time, so that the others get through, and doubles that number while the calls end well.
A deploy looks like such a crash. If a step's last attempt follows one that was cut off, it is made alone, so give steps at least three `attempts` if many run at once. On AWS Lambda it needn't wait, unless calls share a process there too, as on Managed Instances.
