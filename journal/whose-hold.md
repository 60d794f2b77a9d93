# Whose hold it is

## The problem
A shard knew a workflow's tag by its `input`, and the dispatchers' census knew an erased one by the ID `workflow/start`. A checkpoint gives both records up.
So [a plain `result` could end a workflow](bugs/workflows/plain-result-ends-a-trimmed-workflow.md), and [an erased one stayed held](bugs/erasures/erased-workflow-in-a-long-step-stays-held.md).

## What was built
A hold has a *holder*: a program, a workflow, or a started workflow. The engine derives it from the records that ask for the hold, and the primary writes it into the hold's entry in the log.
It only rises while the tag keeps its records, so a program's own `hold=True` on a workflow's tag takes nothing away. It costs no byte in the log, and eight for each tag in the held file.

A result says that it is the workflow's own, by a kind of release that only the SDKs send. To any other append of the ID `result` the engine adds a *guard*: a general condition, which names IDs and a text.
The shard refuses the append if the tag has a holder, or if the input or the record that last asked for the hold has that text. That covers unheld workflows, and holds from before the upgrade. So storage knows nothing of workflows' JSON.

The census needed no change. It asks for the start by its ID, and if a started workflow's oldest record is erased, the shard answers with that one.

## Other options
All were judged on paper.

| option | why not |
| --- | --- |
| The SDKs' holds carry a flag too. | It needs a new field in three clients, and older SDKs' workflows would lose the guard that they have. |
| Read the record that last asked for the hold, and store nothing. | Any holding append displaces it, and after an erasure a user's ID `checkpoint` looks like a workflow's. |
| One bit. | The census would then end workflows that the cluster doesn't run. |
| A real result is told by a field of its data. | A program that copies another workflow's result would end this one. |
| Clients of 0.3.0 may still end a workflow with a plain release. | Their plain appends are the same bytes, so the bug would stay for them. |

## Limits
A hold from before the upgrade names no holder. Its next checkpoint marks it as a workflow's, though not as started, so the census keeps its search for other notes.
An SDK of 0.3.0 can't end a workflow. Its run fails, and the new SDK's next run writes the result.

## The rules in detail, as of 0.6.0

The index keeps each tag's newest trimmed number as its *marker*, until the tag is forgotten. A workflow's `input` is also indexed under a second key, so a tag that has a marker and nothing under that key has never run. Replicas stop doing so at the first forgetting, and never do if the first cluster version has ordered a record.
