# Finding workflows

In 0.3.0 a tenant's token could list nothing, failed workflows couldn't be listed at all, and finding one customer's read every unfinished history.

## Unfinished workflows
The plan was a catalog that follows the notes and keeps ordered indexes by state, label and time. A plain scan of a copy of the tables proved enough, and needs no memory for indexes.
The copy catches up for each request and doesn't follow, so it costs nothing between requests, and a list sees every start that was acknowledged before it.

These are measured with `bench/machine/wake.py --labels --engines 1 --threads 2`, with a million workflows on three cores of a machine whose load average was over 100.

| list over HTTP | rows | ms |
| --- | --- | --- |
| an engine's first | 100 | 2,067 |
| waiting | 100 | 57 to 82 |
| retrying | 0 | 43 to 50 |
| one label of 5,000 | 100 | 40 to 51 |
| completed | 100 | 7 to 17 |
| ended, with one label | 100 | 7 to 19 |

A signal reached its function in 3.2 ms (p99 37), and beside lists without a pause in 4.5 ms (p99 43). A table took 175 bytes for each workflow with its ID, a label and a fair key.
The scan grows with the number of unfinished workflows, so ten million would take half a second (extrapolated), and would need the indexes after all.

## Ended workflows
| option | verdict |
| --- | --- |
| Labels as further tags of the start | It slows each start, and a trim takes the entry of a long workflow. |
| Batches of IDs every 100 ms | A takeover repeats entries, so every client would have to drop repeats across pages. |
| **One record for each workflow and label, with the result's number as its request ID** | The log drops the repeats. It costs one append for a failure, and one for each label. |
| The same for every completed workflow | Not needed. Their results are dense among the notes, so a list reads those. |

Rows were first built only from whole histories. That would have hidden the workflows that matter most, since one that has outlived the retention loses its input as soon as it fails. Such a row now comes without its labels.

Children inherit the fair key, but not the labels. Otherwise cancelling a customer's workflows would also cancel the children that make their refunds.

## Registering functions
Restarting the dispatcher inside its process would have been the least code, but it repeats every open call, and each repeat uses up one of a step's attempts. So routes change in place.

A restore must pause registered functions, or a restored copy would call production. The first version compared the `life` of the client's mark. A test showed that this also changes when all sequencers restart,
which paused every function after `metalog down` and `up`. It now compares the ID of the last restore.

Named credentials in the file would let whoever registers a function send them to any URL. So a registered function gets only the headers of a file's function on the same server.

## What a second reader found
A model that wrote none of this found two bugs by reading, and saw each on a real cluster before the fix.

- **A paused function's workflows ran another function's code.** A restore left a registered function out of those in force, so one with a shorter prefix got its workflows. It now keeps its prefix while it is paused.
- **Lists and bulk cancels left workflows out.** Without a function nobody holds the notes, and the engine's copy of the tables ignored a trim of them: it listed one workflow of four. Refusing the list
  would have been simpler, but a cluster without functions is just where one wants to cancel before anything runs. So the engine goes through the held tags for as long as a partition has no saved table. Each page then costs a walk, which hasn't been timed.

## A registration holds for the next start
Engines polled the registry twice a second, so a workflow that started right after `register` could go to the function of a shorter prefix. Reading the registry for each page of notes would cost every workflow a read.
Having `register` await each dispatcher's heartbeat would rest on a clock for one that is paused. So a change is announced among each partition's notes, where the log orders it before any later start. That costs one append for each shard.

## The rules in detail, as of 0.6.0

To list workflows, an engine loads its own copy of the tables. Dispatchers also index ended workflows by outcome and label, in tags under `$workflows/`. Without dispatchers, a list reads the results among the notes instead.
A table that cluster version 1 saved lacks self-run workflows and is marked as incomplete, so lists then go through the held tags.
The self-run workflows of SDKs before 0.5.0 have no note. So after the tables' last row, a list goes through the held tags in the order of their hashes, about 16,000 for each page.
All of these give only candidates, and each row is read from the workflow's own tag with the caller's token.

By default a list has all unfinished workflows that the token may read. You can ask for the state `running`, `waiting`, `retrying`, `halted`, `completed`, `failed` or `cancelled`, or for `ended`, which is the last three together.
Ended workflows come newest first, and stay until their result is trimmed.

A workflow is idle since it last started, got a signal or a cancel, or began a wait. Failed calls and retries don't count as activity. Labels can't change, and children don't inherit them.
A workflow that you run yourself is listed as `running`, and is idle since its last record. It is left out if it has `hold=False`. To find those of old SDKs, a list's last pages go through the held tags, and may be empty. That takes some seconds for each million, so in a large cluster ask for a label, or for a state other than `running`.
An engine's first list loads a table of all unfinished workflows, which [takes memory](../docs/configuration.md#functions).
