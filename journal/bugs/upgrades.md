# Bugs in upgrades

## cancel-in-a-rollback-halts

**A cancel during a rollback halts the workflow, with no refund**

**Found by:** A model that tried to break [the announcement of patched steps](cancels.md#patched-step-lands-after-old-codes-refund), at 87bb190e. That fix names it as a cost.

**Promise:** A workflow loses a patch under which nothing was recorded, and a cancel lets it compensate.

**How it shows:** A new step under a patch only failed, and its process was ended. The order was cancelled before old code had its first call. Old code then stopped with `HistoryMismatch` at every run, and never refunded, in all three SDKs.

**Cause:** 47f9f82d. After a cancel, a `begun/` binds until some run has gone on, even if no run can still be in that step. After a rollback no code has the step.

**Earlier code:** The Python SDKs of that commit's parent and of a4a6fed refund.

**Fix.** 47f9f82d is undone, since it made more harm than it ended.

**Cost.** [Its bug](cancels.md#patched-step-lands-after-old-codes-refund) is open again.

**Test.** The case of this name, which fails at 47f9f82d.

## deposed-leaders-erasures-win-before-the-finalizing

**A deposed leader's erasures can win a restore before the finalizing**

**Open.**

**Found by:** A model acting as a tester of [a fix](erasures.md#deposed-leaders-erasures-displace-a-later-one), which covers only cluster version 2.

**How it showed:** A cluster from 0.4.0 ran this release, and wasn't finalized. Its leader died with 64 uncommitted erasures, and the next one acknowledged another. After a restore on the same hosts, that one's data was back in 4 of 5 runs, with no warning. Release 0.4.0 repeats no erasures at all.

**Cause:** At version 1 no empty entry follows an erasure. So the metalog's last erasure looks uncommitted, and `weight` in `old_metalogs.cc` gives it as much as the deposed leader's.

**Attempt (built and run):** For a backup at version 1, the weight grew by the terms between the backup and the old log's last entry. The case then passed 6 of 6 runs. But a restore takes the term back, so a host with a folder from before an earlier restore outweighed the hosts that had a newer erasure. That erasure's data came back in the simulator, where it stays erased without the change. So it was taken out.

**Left to try:** Rank the hosts by restore first and by term second. A count of entries would need a fixed range for each, and a host may have lost the folders that show its earlier restores.

**Done:** At version 1, a host that lists erasures that look uncommitted says that they may be displaced. The host with the acknowledged erasure is such a host. The data can still come back.

**Test:** The case of this name is an expected failure. It needs 0.4.0, and passes when the right host wins the tie. `LaterErasuresAtTheFirstVersion.*` has the warning, and the story that the attempt broke.

## drawn-order-outlives-a-rollback

**A drawn order outlived a rollback**

**Found by:** A model acting as tester.

**How it showed:** A deploy reversed the jobs of `as_completed`. Runs drew orders until one fitted, and the old code then fitted no more. No release had this.

**Cause:** Any mismatch made a run draw an order.

**Fix:** Only a history that an earlier release began does.

**Test:** The case of this name, and `Races` in `tests/sdk/test_workflow_drops.py`.

## engine-that-missed-the-finalizing-gives-erased-data

**An engine that missed the finalizing gives erased data**

**Found by.** A model acting as tester, as what [the fix for cut-off reads](erasures.md#cut-off-read-gives-erased-data) left. Release 0.4.0 has it on every engine.

**How it shows.** An engine that joined through a seed is cut off while the upgrade is finalized, and stays so. With a replica that is cut off too, it answers a read with `upto` with erased data.

**Cause.** It still has cluster version 1, at which such a read takes no fence. Finalizing waits for the engines of the file and for those that it hears, and this one is neither.

**Tried.** The engine took the fence and the roll call at version 1 too, and the case passed. But storage nodes of 0.4.0 don't answer a roll call. So an upgraded engine beside them refused every read while the sequencers were down, where it now serves them (measured once). It also sent a new message before finalizing, which [the rule for upgrades](../../docs/formats/changing.md) forbids. It wasn't kept.

**Left to try.** A replica could tell each engine that fetches from it of the new version. That wouldn't help if the replica has missed the finalizing too.

**Test.** The case of this name, which needs 0.4.0 and is expected to fail.

**Since then.** [A later entry](../what-a-restore-keeps.md) has what settled this.

## finalize-passes-over-a-stalled-engine

**`upgrade finalize` passed over a stalled engine**

**Found by:** a model testing upgrades.

**How it showed:** An engine of the old release stalled for 4 s. The version rose, and the engine halted when it woke.

**Cause:** The leader knew engines only by their presence, which expires.

**Fix:** An engine of the leader's file that isn't heard is an obstacle, as a member is. An engine that joined through a seed is in no list, so a stalled one still can't be told from one that has gone.

**Cost:** An engine that is down for good must be taken out of the file before finalizing.

**Test:** `Finalizing.WaitsForAnEngineOfTheFileThatIsNotHeard` in tests/sequencer/files_and_status_test.cc.

## further-tag-held-before-finalizing-gets-a-record-twice

**A further tag that was held before finalizing got a record twice**

**Found by.** A model acting as a tester.

**How it showed.** Release 0.4.0 appended a record with a held further tag, and trims took it from its home tag. After the upgrade was finalized, a repeat made a second record.

**Cause.** Only the postings that were made at cluster version 2 had a hash of the home tag and the ID.

**Fix.** The held file now derives that hash from the copy itself, and indexes it under a key of its own, which release 0.4.0 never asks for. Another posting says how far that has been done.
So a replica reads once, in the background, whatever an earlier release wrote, also after a rollback.

| option | verdict |
| --- | --- |
| Rewrite the held files after finalizing. | It needs room, and repeats land until it is over. |
| Read a tag's old copies when an append names it. | A large tag's appends would wait for minutes, on each new primary. |

**Cost.** One more posting for each copy under a further tag. If the upgrade is finalized before a replica has read its held file, appends that name one of its held tags as a further tag wait for that.

**A first mistake.** That alone left the case failing. A trimmed record stays in the log for about 15 s before it is copied, and the case's window of IDs is shorter. So a replica notes in its checkpoint how far its postings may lack the hash.
While the ID point is ahead of the copying in that part of the log, the primary reads a held tag's records there, and keeps their hashes in memory. Waiting for the pass instead would never end under steady trims.

**Test.** `ReleasesAtTheFirstVersion.AloneFreeAnId*`, and `AHeldFile.*` for a file that an earlier release wrote.

## parent-misses-an-erasure-during-the-upgrade

**A parent missed its child's erasure during an upgrade**

**Found by:** A model testing upgrades.

**How it showed:** The servers were new, and the function still had the SDK of 2cda94a. A child was erased. Its parent waited for ever, also once the SDK was upgraded.

**Cause:** The dispatcher sends one `workflow/lost/` note. That SDK doesn't know it, and suspended again.

**Fix:** The note names format 3, the first that knows it. An older SDK's run fails, so the cluster calls again until a newer one answers.

**Cost:** With that SDK, a workflow that started a lost child and doesn't await it also stops until the upgrade. Reasoned.

**Test:** The case of this name, which needs the git history, and `Family.TheParentOfAnErasedChildIsToldAndTheChildIsEndedAndReleased`.

## rollback-leaves-a-free-lock-to-nobody

**A rollback left a free lock to nobody**

**Found by.** A model acting as a tester.

**How it showed.** An engine went back to 0.4.0 while a lock had 30 waiters. The lock then stayed free for 41 s, and they got it in a random order.

**Cause.** [Tickets](dispatcher.md#woken-engine-takes-a-waiters-place) were written with no gate, since the value kept its layout. Release 0.4.0 took each place for a dead waiter's.

**Fix.** Places have tickets only from cluster version 2 on. The engine's loops tell its HTTP threads the version, so no call asks the leader.

**Cost.** Until the upgrade is finalized, waiters can lose their places as in 0.4.0.

**Test.** `Waiters.HavePlainPlacesAtVersionOneAndKeepThemAfterIt`.

## upgrade-after-a-member-add-never-serves

**Folders of 0.2.0 waited for shards that had left them**

**Found by.** a model testing upgrades.

**How it showed.** A cluster of 0.2.0 that had gained a storage node never served after the upgrade. Each old node said that its folder had a shard which isn't placed there.

**Cause.** A discarded shard stayed in the log's manifest, with nothing in it. A folder without a label may be another node's, so the loop waited until that shard was whole elsewhere. Its replicas were on nodes that waited too.

**Fix.** A shard of which the folder has no entry doesn't count. The wait stays for all others, since it guards folders that were swapped.

**Cost.** None.

**Test.** `FoldersAfterAMove.UnlabelledOnesDoNotWaitForShardsThatHaveLeft`.

## upgrade-cancels-a-wait-that-had-ended

**A new `cancellable` mark stopped a wait that had ended**

**Found by:** A model acting as tester.

**How it showed:** A queued wait had got its signal after the cancel. With the mark, the replay gave it `Cancelled`, and halted.

**Cause:** Such a stop has no record, and went by today's code alone.

**Fix:** It is a belief. If the history doesn't fit, the round is replayed without it.

**Left:** If no record has followed from the wait's outcome, the mark still stops it.

**Test:** The case of this name.

## upgrade-forgets-a-charge-in-doubt

**An upgrade forgot a charge in doubt**

**Found by:** A model acting as tester.

**How it showed:** 0.3.0 was stopped in a charge, whose next call was refused. Nothing was refunded.

**Cause:** 0.3.0 wrote no claims, so the refusal looked like the only call.

**Fix:** In an old history, each step that was reached before the first claim [may have been called](../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.

## upgrade-ignores-a-give-up-below-its-hold

**Upgrade ignores a give up below its hold**

**Found by:** a model acting as a tester. This is its report.

Under 0.4.0: append, append a snapshot with `hold`, `release(before=snapshot)`. 0.4.0 files that give-up in its index at a point at or below the hold's record. The new `on_give_up` skips it (`point <= began_by`, or no hold yet), so once the index was saved, the upgrade drops the release, and no trim takes the records. A refilled replica indexes the log anew and does apply it. So in a **finalized** cluster two replicas give the records and the third gives `trimmed`. Step 5's `--workflows` run shows the same pattern by itself: "an answer names record 173, which was trimmed before the call began" (hold 328, `before=199`). Suggested fix: keep the old rule for postings that 0.4.0 filed, which needs a key of its own for the new ones.

**Fix and test:** They are those of [old-give-up-cuts-a-new-hold](lifetime.md#old-give-up-cuts-a-new-hold). The case of this name passes.

## upgrade-loses-the-undo-of-a-running-charge

**An upgrade lost the undo of a running charge**

**Found by:** A model acting as tester.

**How it showed:** 0.3.0 was stopped in a charge. The workflow then dropped it, sent a notice and failed, with no refund.

**Cause:** An old history stopped being in doubt with its first claim, of whichever step.

**Fix:** Each step that was reached before that claim [may have been called](../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.

## upgrade-stops-a-loop-over-finished-tasks

**An upgrade stopped a loop over finished tasks**

**Found by:** A model acting as tester.

**How it showed:** About 8 of 20 workflows that 0.4.0 had left inside `for task in done` no longer fitted their histories. No release had this.

**Cause:** Each run of 0.4.0 had another order in that set, until one fitted. The new order was fixed, and only `as_completed`'s coroutines could depart from it.

**Fix:** The same belief now decides the hashes of tasks and futures. If an earlier release's history doesn't fit, the run draws them.

**Test:** The case of this name, and `Races` in `tests/sdk/test_workflow_drops.py`.

## upgrade-stops-as-completed-behind-a-lock

**An upgrade stopped `as_completed` behind a lock**

**Found by:** A model acting as tester.

**How it showed:** 15 of 20 workflows that 0.4.0 had begun no longer fitted their histories. No release had this.

**Cause:** Each run of 0.4.0 began the coroutines in another order, until one fitted. The new order was fixed.

**Fix:** The given order is a belief. If the history doesn't fit it, the run draws another.

**Test:** `Races` in `tests/sdk/test_workflow_drops.py`.

## upgrade-test-applies-the-new-rule-to-old-holds

**The upgrade test applied the new rule to old holds**

**Found by.** a model that ran `tests/faults/upgrade_faults.py` from release 0.4.0.

**How it showed.** In two runs, a held tag read as `trimmed` for records that the checker thought were kept. There were 26 and 30 breaches.

**Cause.** Both runs met [0.4.0's own bug](lifetime.md#old-give-up-cuts-a-new-hold), which stays for holds that are made before the finalizing. The checker didn't know of that limit. Times are in seconds from the new hold:

| run | give-up | whole release | finalizing | first trim that cut the hold |
| --- | --- | --- | --- | --- |
| with backups | -2.4 | -5.6 | between 17.0 and 19.8 | 18.6 |
| with workflows | -14.9 | -12.6 | between 0.4 and 2.2 | 1.1 |

So such a hold can lose the given-up records to any later trim, also after the finalizing. Only a whole release and another hold renew it.

**Fix.** `metalog check --finalized-at` lets a hold that began before that time keep the tag's earlier give-ups. It excuses nothing above their point. The upgrade test gives the time at which
`upgrade finalize` returned, and only if the cluster began at the first version. Both histories pass with a time just after their hold's start, and show all their breaches with a time just before it.

**Test.** `OldHolds.*` plants a loss on each side of the line.

## upgrade-undoes-a-release-with-before

**Upgrade undoes a release with before**

**Found by:** a model acting as a tester. This is its report.

The new rule is applied backwards to 0.4.0's history. Hold, `before`, release, hold, `before` again: 0.4.0 acknowledges the last one and logs nothing, since its floor is there already. A trim makes the tag read `trimmed`. After the upgrade the second hold lowers the floor, and the trimmed record is back. A gate on `state.version()` at read time would only move this to the finalizing: holds that were ordered at version 1 must keep the old rule.

**Fix and test:** They are those of [old-give-up-cuts-a-new-hold](lifetime.md#old-give-up-cuts-a-new-hold). The case of this name passes.

## upgraded-cluster-starves-large-batches

**An upgraded cluster starved large batches**

**Found by** a model that tried to break [the fix for tags with one hash](security.md#token-reaches-tags-outside-its-prefix), which had caused it.

**How it showed.** Of six batches at once, each with 31,000 cold further tags, five or six timed out after 30 s.

**Cause.** The loop remembered as many keys as one batch has, and didn't renew those in use. So the batches pushed each other's keys out, and each began its reads again.

**Fix.** [The line](upgrades.md#upgraded-cluster-times-out-appends-to-cold-tags) finishes one batch's keys before the next one's. The loop remembers three times as many, and renews them.

**Cost.** Up to 192,000 keys, or about 12 MiB, for each storage loop of such a cluster (reasoned). The six batches take 5 to 20 s (measured, one run on a busy machine), against 0.7 s before the check existed.

**Test.** `KnownOwnersOfBatches.*` in `tests/replica/known_owners_test.cc`, which fail with one batch's room and no renewal. The case of this name goes by time, and needs a build of a4a6fed.

## upgraded-cluster-times-out-appends-to-cold-tags

**An upgraded cluster timed out appends to cold tags**

**Found by** a model that tried to break [the fix for tags with one hash](security.md#token-reaches-tags-outside-its-prefix), which had caused it.

**How it showed.** In a cluster with the forgeable hash and 800 MB in 50,000 tags, 25 to 65% of 12,500 tiny appends with four cold further tags timed out. The release before took 0.5 s for all.

**Cause.** Each tag that the primary hadn't seen cost the read of its whole last record, and all those reads began at once, so they pushed each other out of the cache. Waiting links were decoded and looked up again in every turn.

**Fix.** Keys whose text is on the disk wait in one line for each shard, with 16 loads in flight. An append or a link gets a ticket, and isn't looked at again until that is served. Only an entry's first 512 bytes are read, unless its tags go on past them.
A new tag, or one whose record is in memory, doesn't join the line.

**Cost.** The 12,500 appends take 5.5 s (measured, one run on a busy machine), which is still 11 times the old release's time. Such a cluster reads a block for each tag that its primary hasn't seen lately, and a cold tag waits behind a burst of others. The changelog says so.

**Tried in vain**, on paper. A digest of the text in the index would spare the read after a failover, but the old records have none, and every append would cost a second posting. No form of a tag shows that it is not forged.

**Test.** `ColdKeys.ABatchThatNeedsManyReadsLittleOfEach` in `tests/sim/stories/forged_keys_test.cc`. The case of this name needs a build of a4a6fed.

## upgraded-primary-keeps-its-duty-with-hung-reads

**An upgraded primary kept its duty while its reads hung**

**Found by** a model that tried to break [the fix for tags with one hash](security.md#token-reaches-tags-outside-its-prefix), which had caused it.

**How it showed.** With the forgeable hash, a primary whose reads hung timed out every append to a cold tag, and `status --check` passed.

**Cause.** A primary reports itself stuck when a ruling has waited long for the disk. The check of keys came before every lookup that starts that timer, and didn't start it.

**Fix.** [The line of keys](upgrades.md#upgraded-cluster-times-out-appends-to-cold-tags), which appends, links and erasures share, has such a timer too.

**Cost.** None.

**Test.** `ColdKeys.APrimaryWhoseReadsHangIsReplaced` in `tests/sim/stories/forged_keys_test.cc`.
