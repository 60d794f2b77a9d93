# Which path a workflow is on

`context.patched` said false whenever a run had gone past the call without recording the patch. That takes such a run for old code. But code with only the *new* path doesn't ask either, and two ordinary deploys have it:

- **After the call is deleted,** as the manual advises. While both releases serve, the older one sent a new workflow down the deleted path, if the newer one had ended its run just there.
- **Before the call is added.** A team forgets `patched`, gets `HistoryMismatch`, and follows its advice. Every workflow that had begun meanwhile then stopped with the same advice, and no code could serve both kinds.

## Options
| option | result |
| --- | --- |
| A third release that keeps the call, like Temporal's `deprecatePatch` | It is sound, but it does nothing for the forgotten call, or for a team that follows the manual of 0.5.0. |
| True whenever the new path fits the history | A patch that changes only what a step does, such as its currency, would turn true in old workflows. |
| A fingerprint of the code in each claim | It tells two releases apart, but not which is the newer. |
| **False, unless only the new path fits** | It needs no new record, and mends workflows that are stranded already. |

The SDKs already replayed a round without a belief that the history contradicts. "This workflow took the old path" is now one more, and is doubted only after all others, so every history that fitted before gets the same answers from its records.

Trying the other deploys showed that records aren't enough:

- A run that has only left its steps to the next, or waits for a limit, has done nothing on either path. Its suspension no longer counts as having passed. A crash at that point never did.
- A wait for a signal has no record. If the new path begins with one, the old path fitted, and its step was called. So the last suspension is compared too. A deploy may change a wait, so this only chooses between the paths, and stops nothing.
- The first version let an error of the tried path end the run. But a new path may well fail on an old workflow's input, so a deploy that only changed a wait would have stranded it. Such an error now counts only if the history fits up to there.
- A cancel checks failing code against the history. If a bad deploy crashed on just one path, the other one then fitted, and a charge in dollars was refunded in cents. So a failure is evidence only if the code has already passed a record by.

## What is left
Two cases can't be fixed, so they are among the manual's limits, and `test_workflow_replays.py` tries the safe way of each.

- Both paths have made the same records and waits so far. The history may be from before the patch, which needs false, or from after its deletion, which needs true. Steps' functions are opaque, so the bytes are equal. A fingerprint of the code doesn't help, since a revert and a deletion are both later releases that never ask. A refusal would halt every patch that changes only what a step does.
- The history has the step `a`, from code that never asked, and today's code has `a` on its new path and `b` on its old. Either `a` was the old path, and a deploy has renamed it while the workflow slept, which needs a halt. Or `a` was deployed without the call, which needs true.

The second case used to cover workflows that had already been told false. Such a run now appends `old/NAME`, and no later one infers the new path. That costs one record for each patch that a workflow lacks. An SDK of 0.5.0 ignores it, and never infers either.
The price is a halt in one scene: the forgotten call is added, and the release without it goes on serving until the paths part.

Each doubt costs one more read and replay of the round. That happens once, since the patch is then recorded. A workflow that fits neither path pays it at every call, with at most 32 such replays.

The patch's record is the one that 0.5.0 knows, so that SDK follows an inferred answer, and restarts copy it. Trims, holds, erasures and quotas see nothing new. A restore that loses the record loses only the shortcut.
