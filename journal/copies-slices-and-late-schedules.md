# Four things that an operator wasn't told

## A restart's copy outlived an erasure
`metalog erase --wait` said that no disk had the data, while the restart's copy still had the input's card number. The cluster had made that copy, so the manual's warning about writers didn't cover it.

| option | result |
| --- | --- |
| Erase the copy too. | It ends a live workflow that the operator never named, and can't be undone. |
| Check in each client. | There are four, and older ones would go on leaking. |
| **The engine refuses, and names the copy,** as it does for a key. | Each erasure takes one or two more reads. |

`CopySearch` reads back from the tag's end to the record `restarted/`, and then checks that the copy's own `restart` record names this workflow and isn't erased. It needs no new format, so it finds the copies of every release, also after a restore.

- **Trims.** A failed workflow isn't held, and its copy is. So with a retention, the usual case is that the pointer has gone. The search then tries the default IDs, `~2`, `~3` and so on. That missed a copy with a `new_id`.
- **Forgeries.** Anyone who may append can write both records. A copy's mark must be younger than the pointer, and the search stops at a tag's own mark, so no two tags can block each other. It gives up after 256 reads.
- **A shard that is down.** An erasure of a trimmed or restarted tag now needs the shard of its possible copy too.
- **Races.** A restart that had read the history before an erasure could append its copy after it. [A held list of restarts](bugs/erasures/erasure-misses-a-restarts-copy.md) ends both gaps.

## Old self-run workflows
SDKs before 0.5.0 wrote no note for a workflow that they ran themselves, so only a walk of the held tags finds it. That [took 5 to 10 s for a million tags](bugs/workflows/lists-miss-an-old-self-run-workflow.md), and was left out past 16,000. `cancel_all` then missed such workflows in silence.

| option | result |
| --- | --- |
| Walk once, and give each a note. | An old SDK may begin another at any time, so lists would be right only eventually. |
| Keep a walk's result in each engine. | The same, and every large cluster's first list would wait for it. |
| **Walk after the last row, in slices.** | Every list is complete. No page takes longer than before, and an engine keeps nothing. |

A slice is a range of hashes, so the cursor is one number. Each shard's first page shows how dense the tags are, and so how far 64 pages will reach. A small cluster's walk fits into the page that has the last rows, and its earlier pages no longer walk at all.

The price is that reading an unfiltered list to its end takes the whole walk, also where no old SDK has ever run. A filter by label, or by a state other than `running`, skips it, since such workflows can't match. The cursor sorts after all IDs, so during an upgrade an older engine ends the list, and doesn't repeat it.

## Overdue schedules
A schedule whose zone's file had gone started nothing, and only the engine's log said so. A check for zones would miss the next cause. So the scheduler keeps each woken schedule's due time, and the oldest goes into a gauge, and past 15 s into the dispatcher's heartbeat, which `metalog status` reads anyway.
Asking for the list of schedules instead would make every `status` load the tables into an engine.

## One `show`
Both SDKs now ask the engine, which gained `steps`. This deletes less than expected, about 35 lines in each, but a new field is written once. An awaited child comes from the suspension, since only a run knows which children it still awaits.
The route used to read the dispatchers' roster first, and so would have failed with that shard. It now does so last, only for a workflow that needs a function, and within half of the timeout.

## The rules in detail, as of 0.6.0

A restart lists its copy in a held tag on the workflow's shard, and makes the copy only if it then finds the workflow unerased. An engine reads that list before it sends an erasure, and again before it answers. It refuses while a listed copy has its data or may still come. So of a restart and an erasure that overlap, at least one sees the other.
