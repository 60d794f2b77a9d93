# Changed code, ended workflows and backlogs of signals

Figures are measured on a machine with a load average near 90, once each unless they say otherwise. An option without one was weighed on paper.

## Changed code
Steps were matched by name alone. A renamed charge ran again under a new key, and a check that was put before a recorded charge ran after it.

| option | verdict |
| --- | --- |
| number the operations, and compare them in order | Python starts branches breadth first and JavaScript depth first, so unchanged code would stop in the other language. |
| a version in the input | People forget to raise it, and it would stop workflows that the change doesn't touch. |
| a run with no outcome left to give must have begun every operation that has a record | Chosen. It needs no order, since such a run has gone as far as any other. |

A replay skips the steps inside a step, and in old histories those look just like removed ones. So only a record that says it is outside a step can stop a run by itself.
That left every workflow unguarded that was waiting during the upgrade. But a suspension shows that a run had nothing to do at that point, so code that now has a step there has changed.
The last release compares a sent signal's fields with its own, and takes null for a missing one, which is why a signal says it in a field's name. The name has the round, or a slow twin's signal could stop the next one for good.

The first version skipped the check while a wait's verdict was still to be recorded, so that adding a timeout to a past wait would stop nothing. The property test then
showed changed code recording that verdict, in 3 seeds of 80. Now the check always runs, and a wait that some run has passed without a deadline needs no verdict.

Two recorded steps that merely swap places stop nothing, since neither runs again. A step that is renamed while its function runs has no record. Recording each step's
beginning would show that, and would double every step's appends.

A workflow of five steps takes 389 to 436 µs of CPU in Node, against 377 to 454 before, and 833 to 1,034 under asyncio, against 1,045 to 1,076 (three runs each by turns, on cores of their own).

## Patches
| where the answer is kept | verdict |
| --- | --- |
| a record, appended at once, that old code must reach | The call could never be deleted. |
| the same, which old code ignores | The new step fails, the deploy is rolled back, and the old step runs. The next deploy finds the patch and the old step, and is stuck. |
| a record that goes with the run's next | Chosen. It costs no round trip, and binds only a workflow that new code has done something to. |

A plain wait has no record, so a suspension also counts as having passed the point. At first one of the next round did too, if a slow twin read it with the checkpoint. One seed in 125 showed that.

Under asyncio, every other method is awaited. A coroutine is true, so a forgotten `await` would patch every workflow. The answer is an object that is right either way.

## Signals that come too late
A sender can't find that out by reading: a token may be allowed only to signal, and the result may be trimmed. So the shard refuses them. The SDKs give false, as `start` and `cancel`
do. Raising would have failed programs whose signal to a finished workflow is harmless.

The list of untaken signals is a record of its own, since a result may fill its record. A result with a condition would make the list exact, but a steady sender could put it off for ever. So the list says how far it goes.

## Erased receivers
A sent signal's tombstone has no ID, and was matched by counting. That had two faults. A child's start left a tombstone too, which the next new signal took for its own, so that one was never sent and nobody knew.
And branches that signal one receiver begin in another order in each language, so a replay swapped their positions, and a race had another winner. Signals of one turn now go in the order of their IDs.
A record of our own for each signal would be simpler, and would cost each another round trip.

It was reported that erasing a sender turns its signals into tombstones for their receivers. That could not be reproduced, with or without holds, trims and a restart: the receiver is the home tag. The property test now erases senders too.

## Backlogs
A checkpoint listed the numbers of its untaken signals, which passed 1 MiB at 150,000. Each round read them all again, and one stray signal kept everything after it.

| option | verdict |
| --- | --- |
| copy them into the checkpoint | Quadratic, and one signal can fill a record. |
| ranges of numbers, or a bitmap | Work for the whole backlog at each checkpoint. Two interleaved events break every range. |
| read the backlog only as waits need it | The replay would have to do I/O, and a wait for an absent event would still read it all. |
| where they begin, and each event's last taken one; copy them forward once half of what they keep is dead | Chosen. A run also hands them to its next round in memory. |

| seconds of CPU to take them, 1,000 to a round | 20,000 | 40,000 | 150,000 | 300,000 |
| --- | --- | --- | --- | --- |
| Python, before | 2.2 | 6.4 | stuck | stuck |
| Python, after | 1.1 | 1.5 | 7.3 | 18.3 |
| Node, before | 2.5 | 5.9 | stuck | stuck |
| Node, after | 2.2 | 3.0 | 9.2 | 20.7 |

Each signal was copied 1.0 to 1.4 times, mostly because each checkpoint's 190 KB of IDs counts as dead. Each *call* still reads the whole backlog once, so a workflow that sleeps after every signal of a long backlog is slow.

## After a restore
A restore ends a client, and so it ended every handler. Resetting the client would let its user's old numbers, and runs that are under way, into the new history. So later runs get a second client.

## Handlers
They were read against PEP 3333, ASGI and RFC 9110, and then called by a cluster behind FastAPI (as a route and as a mount), uvicorn, Hypercorn, gunicorn (also in chunks), Flask, Express (with no parser, the JSON one and the raw one) and serverless-http.
A mount redirects a URL without its last slash before any of our code runs. A route doesn't, but takes a plain function for an endpoint, so the ASGI application is an object.
A body that a framework has parsed is written out again. That is safe, since the signature shows whether the bytes are the same.

## The property test
It now has checkpoints, patches, attempts, changed code, trims, repeated signals, and erased children, senders and receivers. Within 12 seeds it caught each of seven planted bugs: no check of the code, a patch that ignores branches,
a checkpoint without its repeats or without what was taken, a child's cancel passed on, signals in the order of their beginning, and an erased child ignored. It missed the last until children were made to live longer.

## The rules in detail, as of 0.6.0

If a workflow returns right after a wait with `timeout=0` has timed out, its result is appended only if no such signal has come since. Otherwise the run takes the timeout back and replays, up to 100 times. So such a workflow needs no `close_signals`.
