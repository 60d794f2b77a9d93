# The SDKs and the workflow library

Unless a figure is given, an option was weighed on paper and not built. Figures are measured, on a 32-core machine
whose load average was 60 to 100.

## One protocol core for blocking and asyncio Python
| option | verdict |
| --- | --- |
| the blocking client hands calls to a thread that runs an event loop | Two wake-ups for each call, and a thread doesn't survive a fork. |
| threads take turns polling one shared connection | Needs a lock around the core, and a hand-over protocol. |
| each call borrows an idle session and polls it on its own thread | Chosen. No thread and no lock. It costs a connection for each overlapping call. |

One call at a time can't reach 50,000 a second, so requests are also values, which `gather` pipelines. Workflow logic
is written once as coroutines, which never suspend under the blocking client.

A request is encoded for the socket only once the connection is established. The C++ client once reported
`not_applied` for a request that still sat in the buffer of a stalled TLS handshake, and then sent it.

## A burst of retries
The first version sent every call at once. With two endpoints an attempt has one second, and 100,000 asyncio appends
to one tag, started together, took longer than that. Their retries then crowded the answers out: 26,256 succeeded within
the timeout. With a window of 4,096 in flight, all did, in 6.2 s. Node finished 150,000 in 2.5 s without one, so only
Python has it. The cost is that a paused shard's
calls can fill the window and delay other shards' calls.

## Sequence numbers in TypeScript
A `number` would be exact for 142 years at 2M records a second, and goes into JSON. But an argument past 2^53 would
already be rounded when the SDK saw it. So results are `bigint`, and a `number` is taken only if it is safe.

npm looks for a git dependency's manifest at the root, so the root has a second one that points into
`clients/typescript`. It also holds the linters.

## Recording a step
An append with the step's name as its ID makes twins agree, but only while the winner's record is kept. A slow twin
could append after a trim, win again, and go on with another result.

| option | round trips | verdict |
| --- | --- | --- |
| append alone | 1 | wrong after a trim |
| append, then read what is new | 2 | right |
| append with `if_last`, and repeat on a conflict | 1 | a tag that gets many signals could starve |
| `if_last` once, and on a conflict the second option | 1 as a rule | chosen |

Removing the condition fails the conformance case for trimmed histories, in both languages.

## What runs can't disagree on
- Steps are matched by name, not by position, so concurrent steps and changed code need no version marks. Counting
  repeats of a name would depend on scheduling, so a repeat is an error.
- Events are taken in log order, so a plain wait records nothing. With a timeout, the verdict is recorded. [workflow-replay.md](workflow-replay.md) has the rest.
- A workflow's signal is one record, at home on the receiver and carrying the sender's tag. So sending and
  remembering are atomic, and replay must match by home tag as well as ID.
- A passing failure isn't recorded, so that a later run can succeed. Code that caught it would take a branch that no
  other run takes, so it fails the rest of that run.
