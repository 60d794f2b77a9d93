# Why the checkers passed wrong answers

Testers found 32 wrong answers and false outcomes in a4a6fed. The project's three checkers had passed all but one: `metalog check`, the simulator that feeds it, and the second checker in `tests/outside`.
A model that wrote none of them looked for the reason of each. Some had been excused, and most were never provoked.

"Seed N" is the first random run that fails with the fix taken out, by the entries at the end of `mutations.toml` (simulated, at ae0d9f6). "Second checker" counts its breaches in one run of 60 s on the programs and the SDK
of a4a6fed (measured). For that run its releasing appends sent no `upto`, which that release lacks.

| bug | why it passed | now |
| --- | --- | --- |
| [second-release-brings-back-trimmed-records](bugs/lifetime/second-release-brings-back-trimmed-records.md) | Missing call. Two holds and two releases around one trim to the tail seldom met on one tag, and the second checker holds a tag once. | Tags go through holds, releases and trims in any order, with a read after each. Seed 74. |
| [overtaken-release-is-acknowledged-and-ignored](bugs/lifetime/overtaken-release-is-acknowledged-and-ignored.md) | Excuse. Any hold that overlapped a release explained why records stayed, also one after its `upto`. | The release stands below such a hold. Seed 36. |
| [overtaken-release-before-gets-a-false-conflict](bugs/lifetime/overtaken-release-before-gets-a-false-conflict.md) | Excuse. A release's `conflict` was written as `not_applied`, which needs no reason. | It needs a hold that began later. Seed 2. |
| [repeat-during-release-makes-second-record](bugs/lifetime/repeat-during-release-makes-second-record.md) | Excuse. A second record was right if the first might be gone by the call's *end*. | Histories have the date, and the first must have been gone at the start. Seed 1169. |
| [client-repeats-after-trimmed](bugs/lifetime/client-repeats-after-trimmed.md) | The same excuse, and the simulator has no client library. | Still only its own test. A recorder reads its clock before the client does, so it can't tell whether a trim came between. |
| [new-id-refused-after-release](bugs/lifetime/new-id-refused-after-release.md), [checkpointing-workflow-hits-a-false-trimmed](bugs/workflows/checkpointing-workflow-hits-a-false-trimmed.md) | Missing call: two IDs with one hash take about 80,000 on a tag. And any `trimmed` was right once the tag had lost a record. | The audit uses such a pair. A final `trimmed` needs an earlier attempt with that ID. Seed 11. |
| [regular-release-before-never-frees-ids](bugs/lifetime/regular-release-before-never-frees-ids.md) | The same excuse. | A trim must free the ID. Seed 1, and second checker: 1. |
| [new-http-append-after-a-trim-is-refused](bugs/lifetime/new-http-append-after-a-trim-is-refused.md) | The same excuse, and old IDs were seldom sent just after a trim. | The second checker wants a trim or a release during the call. Its runs of a4a6fed didn't meet this bug. |
| [lagging-engine-calls-a-new-append-trimmed](bugs/lifetime/lagging-engine-calls-a-new-append-trimmed.md), [short-delay-on-a-full-disk-fails-as-trimmed](bugs/lifetime/short-delay-on-a-full-disk-fails-as-trimmed.md) | Their outcome was `unknown`, which a history doesn't judge. | The second checker judges it as above. The simulator still can't, as told below. The first has a story. |
| [repeat-told-trimmed-while-record-is-kept](bugs/lifetime/repeat-told-trimmed-while-record-is-kept.md) | It didn't pass: about one seed in 100,000 failed, and was left unexplained. | Unchanged. None of 2,000 seeds meets it, and its story does. |
| [empty-page-says-more](bugs/records/empty-page-says-more.md) | Missing call: nobody read a tag with a limit of 0, and `more` wasn't judged then. | Both do. Seed 8, and second checker: 156. |
| [appended-record-passes-for-a-tombstone](bugs/erasures/appended-record-passes-for-a-tombstone.md) | Missing call: the ID `$erased`. | Both send it. Seed 3, and second checker: 120. |
| [paged-read-ends-early](bugs/records/paged-read-ends-early.md) | Missing call. Both paged by hand and at once, and judged each page alone. | The second checker leaves an SDK's reading open while trims pass it: 47. |
| [delayed-http-append-makes-second-record](bugs/clients/delayed-http-append-makes-second-record.md) | Missing call. Each HTTP request counted as a call of its own. | The second checker sends old attempts again with their `since`. a4a6fed has no such date, so it can't be tried there. |
| [http-releasing-append-refused-by-idle-engines](bugs/clients/http-releasing-append-refused-by-idle-engines.md) | A 503 is never a breach, and no engine was idle. The simulator sent only the undated form. | It sends both. A [late one that ends a later hold](bugs/lifetime/late-releasing-append-ends-later-hold.md) fails seed 74. The 503 has only its own test. |
| [erased-data-back-from-old-segment](bugs/erasures/erased-data-back-from-old-segment.md) | Missing fault. Whole disks are put back, and never one file. | Only its stories. |
| [check-accuses-a-correct-cluster](bugs/records/check-accuses-a-correct-cluster.md) | Every run began with an empty log. | Planted histories with a past. |
| [wait-for-a-purge-fails-for-good](bugs/erasures/wait-for-a-purge-fails-for-good.md), [erase-wait-fails-as-not-applied](bugs/erasures/erase-wait-fails-as-not-applied.md), [plain-erase-fails-after-restore](bugs/backups/plain-erase-fails-after-restore.md) | Missing calls. No recorded client waits for a purge under faults, or lives through a restore. | Only their own tests. |
| [built-append-forgets-its-date](bugs/lifetime/built-append-forgets-its-date.md), [forked-child-says-not-applied](bugs/workflows/forked-child-says-not-applied.md), [gather-raises-not-applied-after-appending](bugs/workflows/gather-raises-not-applied-after-appending.md), [python-sends-a-cancelled-append](bugs/cancels/python-sends-a-cancelled-append.md), [idle-follower-dies-when-its-engine-restarts](bugs/ordering/idle-follower-dies-when-its-engine-restarts.md) | Missing calls. No checker sends a built request twice, forks, gathers, cancels, or follows a quiet tag. | Only their own tests. |
| [quoted-key-matches-an-id-with-quotes](bugs/state/quoted-key-matches-an-id-with-quotes.md), [cpp-read-by-empty-id-gives-a-record](bugs/clients/cpp-read-by-empty-id-gives-a-record.md) | Missing calls: no ID has quotes or is empty. A test even demanded the first. | Only their own tests. |
| [cli-append-fails-after-it-landed](bugs/clients/cli-append-fails-after-it-landed.md), [cli-doubt-is-not-at-the-end](bugs/workflows/cli-doubt-is-not-at-the-end.md), [erase-outlasts-its-timeout](bugs/erasures/erase-outlasts-its-timeout.md) | No checker uses the command line, or judges how long a call takes. | Only their own tests. |

## The excuses

| excuse | now |
| --- | --- |
| The audit's reader might get an earlier call's record, or be told of its trim. | Gone. The audit dates its append as a client does, so there is one record, and the reader gets that or nothing. |
| Two answers could disagree about a trim or a release that nobody had acknowledged, such as a retention's. | Gone. Once a strong read has shown a record to be lost, no later call may find it. |
| A held tag's `trimmed_before` may lie below the log's. | It must, since that is the tag's floor. But it may no longer fall. |
| A call that is told `duplicate` may have made an earlier record, which a trim took (`outlived_by_trim`, and its twin). | It stays, since that answer is true and the promises allow it. But another call must have made the later record. A planted history had one call make both, as its *right* form. |
| Each append of unknown outcome could explain a missing number. | Not if its record is in the history already. |
| With a dispatcher's record in a history, trimmed numbers may be missing. | It stays. No client sees the dispatchers' appends, so a trim can take one unread. The simulator's random runs have no dispatchers, and never use it. |

The new calls also showed that `metalog check` accused a correct cluster: a read with a limit of 0 may meet an erased record.

## Tried in vain
We also demanded that a new ID gets a final `trimmed` with the outcome `unknown` only if the trim passed the true tail at the call's start. About 3% of the seeds failed. Their shards keep trimmed IDs for 20 records or none, and an engine
that lags knows only an older tail, so its doubt is honest. The rule now covers only refusals without doubt.

## The mutations
Two of the 102 no longer matched the source, and ten are new. All 112 were run near ae0d9f6 (simulated): those twelve on up to 2,000 seeds, the others on up to 300, and then on the stories, less the slowest. A seed caught 59, and a story 51. Two survived, and have stories now, which fail with them.

| mutation | why it survived | story |
| --- | --- | --- |
| `a-shift-trusts-an-abandoned-pass` | It takes a pass that runs out of room halfway, and a large record that holds the next ones back while the file shifts. Held records are then lost. | `OnlyHeldCopy.OutlastsAShiftAfterAPassWasGivenUp` |
| `a-replica-reports-before-it-syncs` | A guard that came later hides it unless two batches await their syncs. Seed 402 catches it, where seed 19 once did. | `Syncs.OneBatchsSyncDoesNotCountForTheNext` |
