# Where else each bug could be

Each tester's report on a4a6fed named other places that might have the same mistake, and ended with leads. A model that wrote none of the fixes went through them afterwards.
"Closed" means that the named fix covers it, by reading that fix's account and, where it left doubt, the code. "Run" means that it was tried again on real processes.
What is marked open is a delay, a refusal or a cost. Anything worse that remains links to its account.

## Lost data, rights and crashes
| the place | outcome |
| --- | --- |
| Pulls, repairs, `Replicate`, markers, held pages and links from an old history; a pull in the moment before an old node halts | Closed by [the stamp](bugs/backups.md#old-storage-node-feeds-a-restored-replica). |
| Votes and terms from another history; halting on one sequencer's word; advice to empty folders | Closed by [lineages](bugs/backups.md#old-hosts-overwrite-a-restored-cluster). |
| Any old membership whose disks are all old or removed | Closed by [the consent of all](consent-of-all.md). |
| HTTP trims, releases, cancels and `if_last` in an engine that slept through a restore | Closed: [it halts](bugs/backups.md#paused-engine-erases-the-restored-history). |
| A failed read of a run, the drafts, a batch at the boot or the anchor; real damage to every index manifest | Closed by [one rule for bad files](bugs/lifetime.md#one-failed-read-discards-a-trimmed-log), and [for the anchor](bugs/workflows.md#left-out-node-without-its-anchor-serves-the-lost-history). |
| Four failed reads of a held file count as lost bytes | Can't lose data: a rewrite ends only once it has read or borrowed every record. Run: with 4, 40 or all reads failing on all three replicas, no answer was wrong, and all 200 records were there afterwards. |
| A failed write-back, and a folder's name | Closed: [one](bugs/disks.md#failed-write-back-counts-as-synced), [two](bugs/disks.md#folders-name-is-never-synced). Neither loss was shown on real processes. |
| Size retention after a drain, a removal, a rebuild or any long catch-up, or with two replicas | Closed by [shares](bugs/lifetime.md#size-retention-deletes-when-replicas-move). |
| Ageing while disks hang or logs load | [Closed](bugs/lifetime.md#age-retention-deletes-while-storage-is-unreachable). |
| A late trim with `forget`; a late member command | A trim [deletes only what it names](bugs/clients.md#delayed-http-command-takes-later-records). The other is [closed](bugs/cancels.md#late-member-command-undoes-a-later-one). |
| `trimmed_before` escapes the mark | [Closed](bugs/lifetime.md#held-numbers-escape-the-mark). |
| A release, trim or cancel covers what comes during the call; `gather` dates late | [No fix exists](bugs/erasures.md#sdk-erase-takes-later-record) without `upto`. `gather` is closed there. |
| A handler's exception in `_receive`, in `AsyncClient`, or as a `ValueError` | [Closed](bugs/workflows.md#python-signal-corrupts-data). |
| Every option with `=`, and `++` in every positional | [Closed](bugs/clients.md#cli-empty-id-swallows-next-word). |
| `--shards 010`, and empty paths | [Closed](bugs/clients.md#command-line-takes-a-slip-for-a-value). |
| Key zero, a note tag's key, a key with flipped bits, and lookups that ignore the record's tag | [Closed](bugs/security.md#token-reaches-tags-outside-its-prefix). |
| A listing's cursor is another tenant's key | Run, and **[fixed now](bugs/security.md#held-cursor-shows-other-tenants-tags)**. |
| Many IDs with one 32-bit hash | Open, and not run. They are compared in full, so it could only slow a loop down. |
| Forged parents in TypeScript and the census | Closed: [the SDKs](bugs/security.md#forged-parent-writes-to-another-tenant-through-a-handler), [the server](bugs/security.md#forged-parent-in-a-forced-cancel). |
| Forged heartbeats and `gone/` records | [Closed](bugs/security.md#signal-token-ends-workflows). |
| Failure notes and saved tables shown to a listing token | [Closed](bugs/security.md#listing-token-reads-other-tenants-data). IDs and states are what that right is for. |
| Retired keys in TypeScript; a call's own `prefix` | Closed: [one](bugs/security.md#handler-accepts-retired-key), [two](bugs/dispatcher.md#handler-believes-the-calls-prefix). |
| A function's key outlasts its token | [It stays](bugs/security.md#function-key-outlasts-its-token), and reaches no record. |
| Chunks and trailers in the other direction | [Closed](bugs/cancels.md#chunked-request-aborts-any-node). |
| Deep JSON and half characters in `show`, notes, standings and the census | [Closed](bugs/cancels.md#forced-cancel-with-a-deep-note). |
| Garbled seeds; low limits on files | Closed: [one](bugs/cancels.md#garbled-holds-abort-storage), [two](bugs/cancels.md#low-file-limit-aborts-a-node). |
| A raw admin request adds a member with 255 loops, or an odd name or address | Fixed now: the leader checks names and loops as the configuration does (`BadCommands.AreRefusedWithAReason`). An address is checked only for its length. |
| Any move of replicas under an old build; a damaged label | [Closed](bugs/upgrades.md#upgrade-after-a-member-add-never-serves) for shards that have left. Open, by reading: several unlabelled folders that still have a moved shard's entries can wait for each other. |

## Workflows
| the place | outcome |
| --- | --- |
| Branches that wait at a lock, a queue or a pool | [Closed](bugs/cancels.md#queued-branches-charge-after-the-cancel) for asyncio's locks. The rest must mark their steps, and TypeScript has [a known issue](bugs/cancels.md#typescript-settled-limiter-charges-after-the-cancel). |
| Twins from a timeout or a second `run` | Closed: [one](bugs/cancels.md#charge-lands-after-its-refund), [two](bugs/cancels.md#handed-over-workflow-refunds-before-its-charge). |
| Any step that raises `Cancelled`; the server's repeated cancel | Closed: [one](bugs/cancels.md#cancelled-from-a-step-skips-the-refund), [two](bugs/cancels.md#repeated-cancel-refunds-twice). |
| Refunds that a branch or a cancel ends | Closed: [one](bugs/cancels.md#first-cancelled-ends-other-branches-refunds), [two](bugs/cancels.md#cancel-ends-a-refund-with-another-cause). |
| Users' classes named `WaitTimeout` or `ChildCancelled` | [Closed](bugs/cancels.md#own-error-named-cancelled). Two of a user's own with one name are one in TypeScript, where the manual says that errors go by name. |
| Sleeps, starts and steps inside a step | Closed: [one](bugs/workflows.md#name-used-inside-a-step-skips-the-charge), [two](bugs/dispatcher.md#retry-of-a-step-that-sleeps). |
| An old run's result, or its note to a parent, in the next workflow | [Closed](bugs/workflows.md#frozen-run-writes-its-step-into-the-next-workflow). [So it is with `hold=False`](bugs/workflows.md#unheld-run-writes-into-the-next-workflow). |
| Step keys repeat in a second life | [A known issue](bugs/state.md#reused-id-repeats-step-keys). |
| The deploy that deletes a `patched` call | Can't do harm. Run: the older code stops with a mismatch and calls nothing, and the newer finishes. |
| Late or odd copies of signals; outcomes during a long turn | Closed: [one](bugs/workflows.md#one-odd-signal), [two](bugs/workflows.md#long-turn-halts-an-asyncio-workflow). |
| `$erased` with data, in the dispatcher and both SDKs | [Closed](bugs/erasures.md#appended-record-passes-for-a-tombstone). |
| A tag with an early record isn't listed as `unstarted` | [Closed](bugs/workflows.md#list-leaves-out-self-run-workflows). |
| The SDKs' search for a history, on a busy tag | Run, and **[fixed now](bugs/cancels.md#busy-tag-keeps-a-cancel-from-ending)**. |
| Signals starve a start | Run, and **[fixed now](bugs/workflows.md#steady-signals-starve-a-start)**, also for the command line, HTTP and a hand-over. |
| A plain `input` is listed as running | Run, and **[fixed now](bugs/workflows.md#plain-input-passes-for-a-workflow)**. |
| Doubts that `adopt` or a forced cancel drops, over HTTP too | [Closed](bugs/cancels.md#forced-cancel-fails-with-no-doubt-after-the-refund). |
| Engines that disagree on `concurrency` during a rolling restart; beats after each trim | Open, and not run. They are delays of seconds, and a few records. |

## Wrong answers
| the place | outcome |
| --- | --- |
| A built request forgets its doubt; queued appends at a fork; cancelled calls that are still sent | Closed: [one](bugs/lifetime.md#built-append-forgets-its-date), [two](bugs/workflows.md#forked-child-says-not-applied), [three](bugs/cancels.md#python-sends-a-cancelled-append). |
| Doubts of `member` and `workflows` commands, and their output | Closed: [one](bugs/erasures.md#erase-wait-fails-as-not-applied), [two](bugs/clients.md#cli-append-fails-after-it-landed), [three](bugs/operations.md#status-succeeds-without-output). |
| `may_be_late` drops an outcome | Can't happen: it now answers only a trim, before anything is sent. |
| Timeouts of trims, releases and workflow commands | Closed: [one](bugs/erasures.md#erase-outlasts-its-timeout), [two](bugs/workflows.md#workflow-requests-outlast-their-timeout). |
| Backward reads and followers across a forgetting | Closed: [one](bugs/records.md#paged-read-ends-early), [two](bugs/lifetime.md#follower-skips-a-forgotten-stretch). |
| A repeat beside `release --before`; IDs that a later hold refuses again | Closed: [one](bugs/lifetime.md#repeat-during-release-makes-second-record), [two](bugs/lifetime.md#regular-release-before-never-frees-ids). |
| The 32-bit hash, for an append that crosses a plain trim | [It stays](bugs/lifetime.md#new-id-refused-after-release), as a refusal at odds of one in 2^32 that a new call cures. |
| An early `trimmed` on a rebuilt replica, or for a released tag | [Closed](bugs/records.md#young-append-is-called-too-old), but for a rebuilt replica and a full disk, which the contract names. |
| A stale tail makes a refusal `unknown` | That is the safe side. |
| Old held files, drafts and spare segments after a purge | [Closed](bugs/erasures.md#erased-data-back-from-old-segment). A draft is used only for an open segment, and a purge closes that. |
| Polls for a purge, and an erase beside `replaced-N` | Closed: [one](bugs/erasures.md#wait-for-a-purge-fails-for-good), [two](bugs/backups.md#plain-erase-fails-after-restore). |
| A dead sequencer's clock | [Closed](bugs/ordering.md#wrong-clock-sets-the-time-while-a-sequencer-is-down). |
| A backup folder after 1,024 starts of the sequencers | By reading: adding to it is refused, and the folder stays whole. The message spoke of a restore, and now names the cause. That has no test. |
| A projection of a quiet prefix restarts from its last record, which a retention has passed | Open: it gets `trimmed`, which is true of its range. `follow` gives no position between records. |
| An erase of a tag that gets 16,384 records while the call is on its way | Open, and not run: it is refused, and erases nothing. |

## Outages and health
| the place | outcome |
| --- | --- |
| Full nodes that hold up adds and drains, or count as redundancy | Closed: [one](bugs/operations.md#replacing-a-full-node-never-ends), [two](bugs/ordering.md#full-replica-counts-as-redundancy). |
| Replacing in small or pinned clusters; the local file's other writers | Closed: [one](bugs/operations.md#replace-is-refused-in-a-small-cluster), [two](bugs/operations.md#replacing-a-pinned-node-fails), [three](bugs/operations.md#two-member-commands-lose-a-node). |
| One truncation point after a lost index; a scrub that restarts; a damaged held file with no room | Closed: [one](bugs/lifetime.md#size-retention-stops-after-restart), [two](bugs/lifetime.md#scrub-forgets-damage), [three](bugs/lifetime.md#held-file-that-does-not-fit-is-copied-for-ever). |
| Two emptied disks, or f = 3, that wait for each other | [Closed](bugs/disks.md#two-old-disks-wait-for-each-other). |
| A hung heir; hung storage disks, or an engine that reaches only the leader, in `/healthz`; cuts between storage nodes | Closed: [one](bugs/disks.md#hung-disk-blocks-elections), [two](bugs/lifetime.md#age-retention-deletes-while-storage-is-unreachable), [three](bugs/ordering.md#relay-that-reaches-only-the-leader-stops-reads), [four](bugs/ordering.md#safe-to-stop-beside-cut-followers). |
| Waiting scans, large reads and `hold_if_new` behind a dead shard or engine | Closed: [one](bugs/dispatcher.md#blocking-read-sleeps-on-a-cut-off-engine), [two](bugs/disks.md#stalled-scans-block-large-reads), [three](bugs/disks.md#third-shard-blocks-conditional-appends). |
| With several endpoints, no attempt gets more than four silence limits | Open, by reading. A read that needs over 4 s at every engine takes a larger `silence_limit`. |
| Each purge closes the open segment | Open. Run: 40 erasures with a wait left 47 more files, which only a trim frees. |
| `metalog down` refuses a file with a mistake | Fixed now: it stops the nodes by their pid files, and then names the line (`Commands.DownStopsTheNodesThoughTheFileHasAMistake`). |
| Networks that drop only large packets | Open, and not run. |
