# A workflow stays with its version

A trial as a new user showed what keeps a team from deploying. A reverted canary stranded the workflows that had taken its step, and one forgotten `patched` left two kinds of workflow that no code could serve.
Platforms give each deploy a URL of its own, so the dispatcher can keep a workflow on the code that began it.

## Where the version is kept
| option | verdict |
| --- | --- |
| Nowhere: it follows from the ID, the start's number and the registry's past. | It costs no append. But a census knows only a checkpoint's number, old shares could never be dropped, and `show` would need the admin's registry. |
| The starter writes it. | A tenant's token can't read the registry, and the SDKs of 0.5.0 wouldn't. |
| The run writes it with its first record. | A call that times out before that may be repeated in other code. The SDKs of 0.5.0 wouldn't write it either. |
| **The dispatcher appends a note before the first call.** | One more append for each workflow, and none under a prefix without versions. A move is the same note. |

The note's condition also tells a new workflow from one that began before the first version. If anything has come since the start, the dispatcher reads the history. So no date is needed, and the first version causes no wave of appends: an old workflow gets its note when it next wakes.

At first, such a workflow stayed only while a function without a version could serve it. Once that was removed, it went on in the new code, in mid-history. Now it waits. Only one that has been handed over counts as new.

The note names no prefix, and the longest one that has this version serves it. So a workflow keeps its code if a longer prefix is added.

## Checkpoints
A checkpoint is no note, and a run goes straight on into the next round. The first design had the dispatcher append a note after a suspension between rounds, which needed a flag in the table, and a second record to carry the version past the trim.
Now the call names the version that a new workflow would get, and the run writes that into its checkpoint. Then one rule does the rest: a run that finds another version than its call's suspends, and names it.
That also stops a late call after a move, and mends a table that is wrong for any reason, so the two can't disagree in a loop.

## Shares
A deploy script or a starting instance may register a version again. If that gave it all new workflows, an old instance's restart would be a rollback. So only a new version takes all by default.
Canaries take their parts of the hash first, so one whose share grows keeps its IDs.

Each version has its own queues and throttle, so a dead one slows no other. The price is that `concurrency` is for each version. Heartbeats name only prefixes.

## Ten releases
`tests/sdk/test_releases.py --seconds 4 --rate 100` ran twice, on six cores of a 32-core EPYC, with three killed functions and two killed engines. These are the p99s of the times from a signal to the next step's record, in ms (measured). The target was three times the calm one.

| | calm | all releases | of those: no crash | an engine's crash | a function's crash |
| --- | --- | --- | --- | --- | --- |
| with versions | 49, 46 | 282, 221 | 66, 60 | 61, 55 | 505, 398 |
| with one URL, behind a balancer in Python | 105, 123 | 403, 448 | 366, 442 | 333, 548 | 474, 382 |

**The target is missed over all releases,** with five to six times the calm p99 for versions. It is met there but for a function's crash. The test gives a version one process, so its wakes wait until Python has started again, which took 240 to 400 ms on a busy machine. Importing the SDK is 95 ms of that. With one URL it is missed without a crash too, which wasn't traced.

Two other causes are gone. A restarted dispatcher waited up to 500 ms for the others' next heartbeat, and they now answer its first at once. And the test sent its last signals in one burst.
An engine that stays down still costs its workflows the 2.5 s of a takeover.

On four cores of a busy machine, a workflow of three steps took 30 ms from its start to its result, 33 ms with one version, and 32 ms with seventy. Those are medians of 300 each, one at a time and interleaved. The cost in throughput is unmeasured.

## Where this meets other features
| feature | what happens |
| --- | --- |
| trims and holds | The note is part of the held history. A checkpoint repeats the version. That of an SDK of 0.5.0 doesn't, so then only the table has it, and lists take it from there. |
| erasures | The note goes with the history. A saved table has the version's name, which is an admin's. |
| restores | Versions are paused with all functions. A workflow that was lost draws the same version, while the shares are unchanged. |
| upgrades | Registering a version needs cluster version 3, as do the tables' new rows. |
| quotas | The dispatcher appends the first note, as it does a failure's. A move uses the caller's token. |
| late attempts | A move leaves a workflow alone whose version has changed since the call's `upto`. |
| limits | They go by the ID's prefix, so they hold across versions. A search waits for the longest timeout among them. |
| removal | A count can miss a workflow that a run is just handing to that version. It then waits, and the list shows the version as removed. |

## A workflow belongs to a prefix and a version
The claim above, that a workflow keeps its code if a longer prefix is added, was false if that prefix used the same name. The rejected options are reasoned, and weren't built.

| option | verdict |
| --- | --- |
| Refuse a name that a nested prefix has. | A repository that deploys both prefixes under its commit's name could no longer deploy. |
| Put the prefix into the note. | Checkpoints, suspensions, calls and saved tables would need it too. That takes new SDKs and a cluster version. |
| **Give the later namesake another name inside.** | It is `NAME+.N`, where N is its prefix's length. To every format, old engine and old SDK, that is just another version. Only what users type and read is translated. |

A removed version's workflows may still wait, so the registry remembers the last 200 names. That also tells a version that is back from a new one, and a repeated move from a misspelt one.

## When a workflow takes another version
A new workflow, a round after a checkpoint and a restart's copy now have one rule: the dispatcher decides by the history just before the first call, and appends a note.

A call's `next_version` stays, since the SDKs of 0.6.0 move by nothing else, but it is only a proposal. The table marks a workflow whose suspension names a version, and the dispatcher reads its round if a new workflow would get another.
Emptying the table's version would have needed no mark, but the lists' copies would then miscount it. The mark isn't saved. So if a table is saved in just that moment and its dispatcher dies, the successor goes by the proposal.

Suspending at every checkpoint would be exact, and would cost each a call. A run now suspends only if its call is over a second old, which is about as long as a change of the registry takes to reach a dispatcher.

A copy is checked once it is in the log, since a handler replays nothing else. Checking the failed original would refuse code that has renamed the very step that failed. So a restart can't be refused for a misfit, and a copy whose version is gone reports that as its failure.
A replay stops where it would first do anything, and skips inner steps. So a copy with a step in doubt that is later, or inside another, keeps its version unasked.

| feature | what happens |
| --- | --- |
| trims, holds and erasures | The notes are part of the held history. The removed names go with a registry that is empty. |
| restores | No workflow is given a paused version. |
| upgrades | An engine of 0.6.0 shows a namesake's inner name, and forgets the removed names if it changes the registry. |
| quotas | The dispatcher appends the notes and makes the checks. |
| late attempts | A note has a condition for three tries. A round that has a note gets no other, so a move stands. |
| slow disks, dead shards | Each shard has its own places for these jobs. |
| many engines | Each reads the removed names with the registry, twice a second. After a takeover, each workflow that has yet to suspend and isn't on the current version costs one read. |

## The rules in detail, as of 0.6.0

The SDKs have `register(..., version=, share=)`, `set_share`, `functions`, `move`, `move_all` and `unregister(..., version=, force=)`. `show` and lists give a workflow's `version`, and lists can filter by it.

- A new version gets all new workflows, unless you give it a share. Registering it again keeps its share. A share is drawn from the workflow's ID, so a child may get another version than its parent.
- A function that was registered without a version counts as the version `none`, and keeps the workflows that it has begun.
- A move calls the workflow in the new version, once a run that is under way has ended. If its history doesn't fit, it stops with `HistoryMismatch` before any effect, and is `retrying`. Move those back with `--state retrying`. Only the names of steps and waits are compared, and not what they do or undo.
- If an engine fails during a move with a filter, the answer may omit workflows that it has moved.
- After a [checkpoint](../docs/workflows.md#long-lives), a workflow goes on with the version that a new one would get, which must understand the state. A restart's copy keeps its version.
- A version that has unfinished workflows is removed only by force. They then wait until you move them or register it again.
- Each version has its own `concurrency`. Limits hold across them.
