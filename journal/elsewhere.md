# Where else each bug could be

Each tester's report on a4a6fed named other places that might have the same mistake, and ended with leads. A model that wrote none of the fixes went through them afterwards.
"Closed" means that the named fix covers it, by reading that fix's account and, where it left doubt, the code. "Run" means that it was tried again on real processes.
What is marked open is a delay, a refusal or a cost. Anything worse that remains links to its account.

## Lost data, rights and crashes
| the place | outcome |
| --- | --- |
| Pulls, repairs, `Replicate`, markers, held pages and links from an old history; a pull in the moment before an old node halts | Closed by [the stamp](bugs/backups/old-storage-node-feeds-a-restored-replica.md). |
| Votes and terms from another history; halting on one sequencer's word; advice to empty folders | Closed by [lineages](bugs/backups/old-hosts-overwrite-a-restored-cluster.md). |
| Any old membership whose disks are all old or removed | Closed by [the consent of all](consent-of-all.md). |
| HTTP trims, releases, cancels and `if_last` in an engine that slept through a restore | Closed: [it halts](bugs/backups/paused-engine-erases-the-restored-history.md). |
| A failed read of a run, the drafts, a batch at the boot or the anchor; real damage to every index manifest | Closed by [one rule for bad files](bugs/lifetime/one-failed-read-discards-a-trimmed-log.md), and [for the anchor](bugs/workflows/left-out-node-without-its-anchor-serves-the-lost-history.md). |
| Four failed reads of a held file count as lost bytes | Can't lose data: a rewrite ends only once it has read or borrowed every record. Run: with 4, 40 or all reads failing on all three replicas, no answer was wrong, and all 200 records were there afterwards. |
| A failed write-back, and a folder's name | Closed: [one](bugs/disks/failed-write-back-counts-as-synced.md), [two](bugs/disks/folders-name-is-never-synced.md). Neither loss was shown on real processes. |
| Size retention after a drain, a removal, a rebuild or any long catch-up, or with two replicas | Closed by [shares](bugs/lifetime/size-retention-deletes-when-replicas-move.md). |
| Ageing while disks hang or logs load | [Closed](bugs/lifetime/age-retention-deletes-while-storage-is-unreachable.md). |
| A late trim with `forget`; a late member command | A trim [deletes only what it names](bugs/clients/delayed-http-command-takes-later-records.md). The other is [closed](bugs/cancels/late-member-command-undoes-a-later-one.md). |
| `trimmed_before` escapes the mark | [Closed](bugs/lifetime/held-numbers-escape-the-mark.md). |
| A release, trim or cancel covers what comes during the call; `gather` dates late | [No fix exists](bugs/erasures/sdk-erase-takes-later-record.md) without `upto`. `gather` is closed there. |
| A handler's exception in `_receive`, in `AsyncClient`, or as a `ValueError` | [Closed](bugs/workflows/python-signal-corrupts-data.md). |
| Every option with `=`, and `++` in every positional | [Closed](bugs/clients/cli-empty-id-swallows-next-word.md). |
| `--shards 010`, and empty paths | [Closed](bugs/clients/command-line-takes-a-slip-for-a-value.md). |
| Key zero, a note tag's key, a key with flipped bits, and lookups that ignore the record's tag | [Closed](bugs/security/token-reaches-tags-outside-its-prefix.md). |
| A listing's cursor is another tenant's key | Run, and **[fixed now](bugs/security/held-cursor-shows-other-tenants-tags.md)**. |
| Many IDs with one 32-bit hash | Open, and not run. They are compared in full, so it could only slow a loop down. |
| Forged parents in TypeScript and the census | Closed: [the SDKs](bugs/security/forged-parent-writes-to-another-tenant-through-a-handler.md), [the server](bugs/security/forged-parent-in-a-forced-cancel.md). |
| Forged heartbeats and `gone/` records | [Closed](bugs/security/signal-token-ends-workflows.md). |
| Failure notes and saved tables shown to a listing token | [Closed](bugs/security/listing-token-reads-other-tenants-data.md). IDs and states are what that right is for. |
| Retired keys in TypeScript; a call's own `prefix` | Closed: [one](bugs/security/handler-accepts-retired-key.md), [two](bugs/dispatcher/handler-believes-the-calls-prefix.md). |
| A function's key outlasts its token | [It stays](bugs/security/function-key-outlasts-its-token.md), and reaches no record. |
| Chunks and trailers in the other direction | [Closed](bugs/cancels/chunked-request-aborts-any-node.md). |
| Deep JSON and half characters in `show`, notes, standings and the census | [Closed](bugs/cancels/forced-cancel-with-a-deep-note.md). |
| Garbled seeds; low limits on files | Closed: [one](bugs/cancels/garbled-holds-abort-storage.md), [two](bugs/cancels/low-file-limit-aborts-a-node.md). |
| A raw admin request adds a member with 255 loops, or an odd name or address | Fixed now: the leader checks names and loops as the configuration does (`BadCommands.AreRefusedWithAReason`). An address is checked only for its length. |
| Any move of replicas under an old build; a damaged label | [Closed](bugs/upgrades/upgrade-after-a-member-add-never-serves.md) for shards that have left. Open, by reading: several unlabelled folders that still have a moved shard's entries can wait for each other. |

## Workflows
| the place | outcome |
| --- | --- |
| Branches that wait at a lock, a queue or a pool | [Closed](bugs/cancels/queued-branches-charge-after-the-cancel.md) for asyncio's locks. The rest must mark their steps, and TypeScript has [a known issue](bugs/cancels/typescript-settled-limiter-charges-after-the-cancel.md). |
| Twins from a timeout or a second `run` | Closed: [one](bugs/cancels/charge-lands-after-its-refund.md), [two](bugs/cancels/handed-over-workflow-refunds-before-its-charge.md). |
| Any step that raises `Cancelled`; the server's repeated cancel | Closed: [one](bugs/cancels/cancelled-from-a-step-skips-the-refund.md), [two](bugs/cancels/repeated-cancel-refunds-twice.md). |
| Refunds that a branch or a cancel ends | Closed: [one](bugs/cancels/first-cancelled-ends-other-branches-refunds.md), [two](bugs/cancels/cancel-ends-a-refund-with-another-cause.md). |
| Users' classes named `WaitTimeout` or `ChildCancelled` | [Closed](bugs/cancels/own-error-named-cancelled.md). Two of a user's own with one name are one in TypeScript, where the manual says that errors go by name. |
| Sleeps, starts and steps inside a step | Closed: [one](bugs/workflows/name-used-inside-a-step-skips-the-charge.md), [two](bugs/dispatcher/retry-of-a-step-that-sleeps.md). |
| An old run's result, or its note to a parent, in the next workflow | [Closed](bugs/workflows/frozen-run-writes-its-step-into-the-next-workflow.md). [So it is with `hold=False`](bugs/workflows/unheld-run-writes-into-the-next-workflow.md). |
| Step keys repeat in a second life | [A known issue](bugs/state/reused-id-repeats-step-keys.md). |
| The deploy that deletes a `patched` call | Can't do harm. Run: the older code stops with a mismatch and calls nothing, and the newer finishes. |
| Late or odd copies of signals; outcomes during a long turn | Closed: [one](bugs/workflows/one-odd-signal.md), [two](bugs/workflows/long-turn-halts-an-asyncio-workflow.md). |
| `$erased` with data, in the dispatcher and both SDKs | [Closed](bugs/erasures/appended-record-passes-for-a-tombstone.md). |
| A tag with an early record isn't listed as `unstarted` | [Closed](bugs/workflows/list-leaves-out-self-run-workflows.md). |
| The SDKs' search for a history, on a busy tag | Run, and **[fixed now](bugs/cancels/busy-tag-keeps-a-cancel-from-ending.md)**. |
| Signals starve a start | Run, and **[fixed now](bugs/workflows/steady-signals-starve-a-start.md)**, also for the command line, HTTP and a hand-over. |
| A plain `input` is listed as running | Run, and **[fixed now](bugs/workflows/plain-input-passes-for-a-workflow.md)**. |
| Doubts that `adopt` or a forced cancel drops, over HTTP too | [Closed](bugs/cancels/forced-cancel-fails-with-no-doubt-after-the-refund.md). |
| Engines that disagree on `concurrency` during a rolling restart; beats after each trim | Open, and not run. They are delays of seconds, and a few records. |

## Wrong answers
| the place | outcome |
| --- | --- |
| A built request forgets its doubt; queued appends at a fork; cancelled calls that are still sent | Closed: [one](bugs/lifetime/built-append-forgets-its-date.md), [two](bugs/workflows/forked-child-says-not-applied.md), [three](bugs/cancels/python-sends-a-cancelled-append.md). |
| Doubts of `member` and `workflows` commands, and their output | Closed: [one](bugs/erasures/erase-wait-fails-as-not-applied.md), [two](bugs/clients/cli-append-fails-after-it-landed.md), [three](bugs/operations/status-succeeds-without-output.md). |
| `may_be_late` drops an outcome | Can't happen: it now answers only a trim, before anything is sent. |
| Timeouts of trims, releases and workflow commands | Closed: [one](bugs/erasures/erase-outlasts-its-timeout.md), [two](bugs/workflows/workflow-requests-outlast-their-timeout.md). |
| Backward reads and followers across a forgetting | Closed: [one](bugs/records/paged-read-ends-early.md), [two](bugs/lifetime/follower-skips-a-forgotten-stretch.md). |
| A repeat beside `release --before`; IDs that a later hold refuses again | Closed: [one](bugs/lifetime/repeat-during-release-makes-second-record.md), [two](bugs/lifetime/regular-release-before-never-frees-ids.md). |
| The 32-bit hash, for an append that crosses a plain trim | [It stays](bugs/lifetime/new-id-refused-after-release.md), as a refusal at odds of one in 2^32 that a new call cures. |
| An early `trimmed` on a rebuilt replica, or for a released tag | [Closed](bugs/records/young-append-is-called-too-old.md), but for a rebuilt replica and a full disk, which the contract names. |
| A stale tail makes a refusal `unknown` | That is the safe side. |
| Old held files, drafts and spare segments after a purge | [Closed](bugs/erasures/erased-data-back-from-old-segment.md). A draft is used only for an open segment, and a purge closes that. |
| Polls for a purge, and an erase beside `replaced-N` | Closed: [one](bugs/erasures/wait-for-a-purge-fails-for-good.md), [two](bugs/backups/plain-erase-fails-after-restore.md). |
| A dead sequencer's clock | [Closed](bugs/ordering/wrong-clock-sets-the-time-while-a-sequencer-is-down.md). |
| A backup folder after 1,024 starts of the sequencers | By reading: adding to it is refused, and the folder stays whole. The message spoke of a restore, and now names the cause. That has no test. |
| A projection of a quiet prefix restarts from its last record, which a retention has passed | Open: it gets `trimmed`, which is true of its range. `follow` gives no position between records. |
| An erase of a tag that gets 16,384 records while the call is on its way | Open, and not run: it is refused, and erases nothing. |

## Outages and health
| the place | outcome |
| --- | --- |
| Full nodes that hold up adds and drains, or count as redundancy | Closed: [one](bugs/operations/replacing-a-full-node-never-ends.md), [two](bugs/ordering/full-replica-counts-as-redundancy.md). |
| Replacing in small or pinned clusters; the local file's other writers | Closed: [one](bugs/operations/replace-is-refused-in-a-small-cluster.md), [two](bugs/operations/replacing-a-pinned-node-fails.md), [three](bugs/operations/two-member-commands-lose-a-node.md). |
| One truncation point after a lost index; a scrub that restarts; a damaged held file with no room | Closed: [one](bugs/lifetime/size-retention-stops-after-restart.md), [two](bugs/lifetime/scrub-forgets-damage.md), [three](bugs/lifetime/held-file-that-does-not-fit-is-copied-for-ever.md). |
| Two emptied disks, or f = 3, that wait for each other | [Closed](bugs/disks/two-old-disks-wait-for-each-other.md). |
| A hung heir; hung storage disks, or an engine that reaches only the leader, in `/healthz`; cuts between storage nodes | Closed: [one](bugs/disks/hung-disk-blocks-elections.md), [two](bugs/lifetime/age-retention-deletes-while-storage-is-unreachable.md), [three](bugs/ordering/relay-that-reaches-only-the-leader-stops-reads.md), [four](bugs/ordering/safe-to-stop-beside-cut-followers.md). |
| Waiting scans, large reads and `hold_if_new` behind a dead shard or engine | Closed: [one](bugs/dispatcher/blocking-read-sleeps-on-a-cut-off-engine.md), [two](bugs/disks/stalled-scans-block-large-reads.md), [three](bugs/disks/third-shard-blocks-conditional-appends.md). |
| With several endpoints, no attempt gets more than four silence limits | Open, by reading. A read that needs over 4 s at every engine takes a larger `silence_limit`. |
| Each purge closes the open segment | Open. Run: 40 erasures with a wait left 47 more files, which only a trim frees. |
| `metalog down` refuses a file with a mistake | Fixed now: it stops the nodes by their pid files, and then names the line (`Commands.DownStopsTheNodesThoughTheFileHasAMistake`). |
| Networks that drop only large packets | Open, and not run. |
