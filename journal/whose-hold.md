# Whose hold it is

## The problem
A shard knew a workflow's tag by its `input`, and the dispatchers' census knew an erased one by the ID `workflow/start`. A checkpoint gives both records up.
So [a plain `result` could end a workflow](bugs/plain-result-ends-a-trimmed-workflow.md), and [an erased one stayed held](bugs/erased-workflow-in-a-long-step-stays-held.md).

## What was built
A hold has a *holder*: a program, a workflow, or a started workflow. The primary derives it from the records that ask for the hold, and writes it into the hold's entry in the log.
It only rises while the tag keeps its records, so a program's own `hold=True` on a workflow's tag takes nothing away. It costs no byte in the log, and eight for each tag in the held file.

The census needed no change. It asks for the start by its ID, and if a started workflow's oldest record is erased, the shard answers with that one.

## Other options
All were judged on paper.

| option | why not |
| --- | --- |
| The SDKs' appends carry a flag. | It needs a new field in three clients, and older SDKs' workflows would lose the guard that they have. |
| Read the record that last asked for the hold, and store nothing. | Any holding append displaces it, and after an erasure a user's ID `checkpoint` looks like a workflow's. |
| One bit. | The census would then end workflows that the cluster doesn't run. |
| General conditions in storage, such as "this ID is absent", into which the engine translates. | Plain tags may use the ID `input`, so only its data shows a workflow without a hold. That one test is now `wire::begins_a_round`. The guess at release 0.2.0's results by their JSON is gone. |

## Limits
A hold from before the upgrade names no holder, and is judged as before. Its next checkpoint marks it as a workflow's, though not as started, so the census keeps its search for other notes.
A program that appends `result` and also releases the tag does exactly what an SDK does, and ends the workflow.
