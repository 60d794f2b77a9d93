# One rule for late attempts of API calls

## The problem
[Appends](dating-appends.md) and [erasures](late-calls.md) had dates. The API's other routes that change something were left to themselves, and so was each SDK method.
Testers held attempts up on real processes, and found eight bugs: a wiped balance, 11 charges for 6 calls, a removed schedule, and leases that were shortened or given to nobody.
docs/protocol/late-calls.md has the rule as it stands.

## How a client learns what to send
All were judged on paper.

| option | verdict |
| --- | --- |
| Each client has a table of the routes' kinds. | Three copies of it, and a new route is unsafe in old clients. |
| Read the tail before every call. | One more round trip for each `apply`, `take` and `ack`. |
| Always send the cached trim point, and let the engine ask for more with `conflict` and `retry`. | Chosen. The same refusal serves when the target has changed, so a client has one rule. |

The command line is upgraded with its host, and so meets older engines. They refuse unknown parameters, and the greeting doesn't tell their release. So the clients recognise that one refusal, and go on without a date.

## Leases
A late `acquire` can't be refused just because the lock has changed since its date, since a busy lock always has. Keeping the last holders' IDs in the value would need a new format, and a bound.
So each new lease appends an empty record with a digest of the call's ID and `upto`, and the log refuses the second. That needs no read.
A caller whose first attempt lost its answer meets the same refusal, takes a new `upto`, and gets other jobs, as it did before.

## What went wrong on the way
- The clients first took every `trimmed` of a call for a new trim point. One that named an erasure's number then made all their appends `invalid`. Only a refusal with `retry` is of the date.
- A schedule first counted as changed by the scheduler's own records. By reading, a distant operator could then not have paused a long catch-up. Those records now name the last one that a caller made.
- A turn doesn't help `clear` on a busy key, since the admin's token has objects of its own. A longer request for priority works across tokens and engines.

## What it costs
By count, and not measured: a client that makes only API calls asks for a date once a second. A call that replaces takes one more round trip. Each lease of a dated call adds an empty record to its round's batch.
A late `clear` holds up its key's writers for half a second.

## What remains
- A `take` or `acquire` whose call has failed as `unknown` may still get its first lease, if something keeps its connection open. That can't be told from a lost answer.
- A quota has no sequence number, and a client takes an error's `seq` for one. So over `api`, the caller must give `if_version`, as the command line does.

## The rules in detail, as of 0.6.0

If an attempt fails as `conflict` with `retry`, the client sends it again at once, with the error's `seq` as `upto`. Its caller is still waiting, so nothing up to that number is later than the call.
A late attempt has nobody to do that for it. A call that replaces gets its first `upto` in this way, which costs one round trip. That `seq` doesn't count for the client's mark.

A request that replaces, and has neither `since` nor `upto`, counts as new for half a second after its arrival. After that, its `upto` is the engine's tail at the end of that time.
So it is safe against a paused or cut-off engine, but not against a delay on its way there.

A key's commit and a queue's round serve several calls with one append, which carries the oldest of their dates. If the log refuses it, each caller of a key gets a turn of its own, and each consumer is asked for a new date, also those whose turn has yet to come.
Only those that still wait come back.

A busy key changes before any further attempt of `state/clear` can arrive. So a refused attempt appends a request for priority, to which other writers give way for half a second.
