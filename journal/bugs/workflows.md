# Bugs in workflows

## abandoned-claim-spoils-every-later-patch

**An abandoned claim spoiled every later patch**

**Found by:** A model acting as tester.

**How it showed:** After `--abandon-claims`, `patched` was false even far behind a wait. No release had this.

**Cause:** The check for a twin that has passed a patch took the claim of any unreached step for proof, however old.

**Fix:** Only claims past the outcomes given count, and no abandoned ones.

**Test:** The case of this name.

## abandoning-many-claims-turns-a-patch-on-and-charges-twice

**Abandoning many claims turned a patch on**

**Found by:** A model acting as tester.

**How it showed:** An operator abandoned 40 mails, and the charge beside them was made again under a patch. No release had this.

**Cause:** A halt at 32 steps or more abandons all claims, and no abandoned claim kept a patch off.

**Fix:** Only claims that were abandoned by name stop doing so.

**Test:** The case of this name.

## abandoning-one-claim-frees-another-in-doubt

**Abandoning one claim freed another**

**Found by:** A model acting as tester.

**How it showed:** An operator abandoned a mail's claim. A later rename of the charge beside it then charged twice. No release had this.

**Cause:** The record covered all claims, also of steps that nobody was asked to check.

**Fix:** It names its steps. A halt at 32 or more still covers all, and a step whose shared claim is abandoned then claims anew.

**Test:** The case of this name.

## answering-two-senders-halts-the-workflow

**A workflow that answered two senders halted**

**Found by:** A model testing workflows on real processes.

**How it showed:** An account answered each deposit with a signal, as the manual advises for money. From the second sender on, every run ended with
`HistoryMismatch`.

**Cause:** Signals are counted for each receiver, so the first to two receivers have one ID. The record of how many waits preceded a signal was named by that ID
alone, and the second signal was checked against the first one's.

**Fix:** That record is now `counts/KEY`, whose key has the receiver. The old one is no longer checked for signals, so halted workflows go on. The prefix is new
so that earlier SDKs don't take it for an operation that they haven't reached.

**Cost:** In an older history, a change of code that moves a wait past a signal goes unnoticed. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_each_sender_gets_its_answer`, in all three SDKs.

## as-completed-with-a-limiter-never-ends

**`as_completed` with a limiter halted unchanged code**

**Found by:** A model acting as tester.

**How it showed:** Thirty jobs behind a semaphore stopped with `HistoryMismatch` after a few.

**Cause:** `as_completed` makes its tasks from `set(coroutines)`, so other jobs got the semaphore in each run.

**Fix:** A coroutine's hash can't be set. So inside a workflow, the name `set` in `asyncio.tasks` keeps coroutines in the order given. Refusing them, as the finder suggested, would have broken the programs without a limiter, which work.

**Test:** The case of this name, and `Races` in `tests/sdk/test_workflow_drops.py`.

## awaited-child-drops-accepted-signals

**An awaited child drops accepted signals**

**Found by:** A model, while it fixed [the same for other workflows](workflows.md#drained-workflow-drops-accepted-signals).

**How it showed:** A till that its parent awaited drained its deposits with `timeout=0`, and returned. Its sum left out deposits for which `signal` had returned true.

**Cause:** A child tells its parent before it appends its result, in an append that can have no condition on its own tag. Only the result turned signals away.

**Fix:** After its last polls, such a child appends `workflow/closed` on the condition that no signal has come, and the shard refuses later ones. Appending the result first was only reasoned: after a crash in between, nothing would wake the parent.

A workflow that makes a step after its last poll can still leave a signal untaken, and no default can change that. While the step runs, its history is that of a loop which polls, works and polls again, and whose signals must be accepted.

**Cost:** One more append for such a child, and one more lookup in the index for every signal. The shards refuse only from cluster version 2 on.

**Test:** The case of this name, and `test_an_awaited_child_takes_or_refuses_each_signal_too` in `tests/sdk/test_workflow_ends.py`.

## busy-held-tag-keeps-all-workflows-from-running

**A busy held tag kept all workflows from running**

**Found by:** a model testing tenants.

**How it showed:** One tenant used a held tag as a queue, and had released and trimmed its first records. When a dispatcher first started, no workflow
ran for as long as the appends went on.

**Cause:** The census reads each held tag backward. On meeting trimmed records it began again, in case a new checkpoint had caused that, until two
whole searches saw the same last record. No partition served until the census had ended.

**Fix:** The second search reads only what has come since the first. And a partition serves its notes during the census. It only waits with saving its
table, which would pass for whole.

**Cost:** A workflow that ends during a census may get one call too many, which is harmless.

**Test:** `Requests.ACensusEndsThoughAHeldTagThatHasLostRecordsNeverRests` in tests/dispatcher/requests_test.cc.

## calls-hid-that-an-earlier-one-may-still-run

**A call didn't say that an earlier one might still be running**

**Found by:** a model testing workflows, as a charge that landed after its refund.

**How it showed:** The calling engine died during a step, and the workflow was cancelled. The next run recorded the step as cancelled and refunded,
and then the first run's charge landed.

**Cause:** Only the dispatcher knows whether an earlier call ended with an answer, and it told the run nothing.

**Fix:** Each call has `overlap_ms`: what is left of one timeout since the partition was taken over, or since a call of that workflow got no answer of
its own. That is a timeout, a broken connection, or a gateway's 502 or 504. A call that is sent again because its kept connection broke says a whole
timeout. To keep that rare, a kept connection that the function has closed is no longer used.

**Cost:** A field in each call, and one `poll` system call for each reuse of a connection (reasoned). A function that runs on for more than a further
timeout is still beyond what a call can say.

**Test:** The two tests about calls in tests/dispatcher/oversights_test.cc. `AnswerParser.OnlyTheHandlerCanSayThatAFailedRunIsOver` in
tests/dispatcher/call_headers_test.cc.

## census-forgets-the-parent-of-a-checkpointed-child

**A census forgot the parent of a child that had made a checkpoint**

**Found by:** a model that tried to break the fix of forged parents.

**How it showed:** After a census, such a child was erased, and its parent waited for ever. No release had this.

**Cause:** The child's own check added it without a parent, and with its checkpoint's number as its start. The parent's check then brought the real
start, which is lower. The partition took that for an earlier workflow of the same ID, and ignored it.

**Fix:** Only a row whose start is a note from after the census began outranks the census. The census adds no row with so late a number.

**Cost:** None.

**Test:** `Forgeries.ACensusFindsTheRealParentOfAChildThatHasMadeACheckpoint` in tests/dispatcher/forgeries_test.cc.

## checkpoint-hides-a-running-workflow-from-a-list

**A checkpoint hid a running workflow from a list**

**Found by:** A model acting as tester. Release 0.4.0 has it too.

**How it showed:** Through an engine that stalled now and then, lists left out workflows that take checkpoints, and `show` failed with `trimmed`.

**Cause:** A summary reads a history backward. If a checkpoint and a trim took that round between two pages, it reported the history as gone.

**Fix:** It then begins again from the newest record, and gives up only if the records that have come since have no checkpoint, or after 16 passes.

**Test:** `Requests.ASummaryBeginsAgainIfACheckpointHasReleasedItsRound`, and the case of this name.

## checkpointing-workflow-hits-a-false-trimmed

**A workflow that checkpoints was told `trimmed` for a new step**

**Found by** a model testing records' lifetimes.

**How it showed.** After a checkpoint and a trim, a step's record was refused with `trimmed`. Every run failed there, and called the step's function again.

**Cause, fix, cost and test** are those of [new-id-refused-after-release](lifetime.md#new-id-refused-after-release): the step's ID shared its 32-bit hash with one that the checkpoint had given up. The odds grew all the workflow's life,
because [those IDs were never dropped](lifetime.md#regular-release-before-never-frees-ids).

## cli-doubt-is-not-at-the-end

**Advice for reads hid an append's doubt**

**Found by.** a model testing the clients.

**How it showed.** An append had landed, and its message ended `(it may or may not have taken effect); read on with --after 1`. Scripts are told to look at the end.

**Cause.** Every `trimmed` got that advice.

**Fix.** Only `read` and `latest` give it.

**Cost.** None.

**Test.** `test_only_a_read_is_told_where_to_read_on` in `tests/commands/test_records.py`.

## cpp-fork-while-connecting-hangs-the-child

**A child that is forked while its C++ client connects hangs**

**Found by:** A model testing the C++ client.

**Promise:** A child makes its own connections with the same `Client`, also if operations were pending.

**How it shows:** A program started its first `append_async`, and forked within 3 ms. Over TLS, 7 of 169 children hung past every timeout. With `localhost` as the endpoint, 14 of 239 timed out, and a second call does no better. With a plain address all 4,841 were answered. So were some 700 that were forked from a client that had long been in use.

**Cause:** The client's own threads hold a lock of a library at the fork, and nobody frees it in the child. A debugger showed the child's worker in OpenSSL's `CRYPTO_THREAD_write_lock`, and its lookups in glibc's lock on the resolver's configuration.

**Earlier code:** a4a6fed has it too.

**Fix:** `ForkDelay` keeps a fork apart from a lookup, the loading of the CA file, the making of a TLS session and each step of its handshake. Whichever comes second waits. No callback runs in those stretches, so a fork from one doesn't wait for itself. Each wait ends after 2 s, so none can deadlock, whatever other handlers of the fork lock. A lookup runs in a thread of its own within the stretch, since glibc takes the resolver's lock again as that thread ends (from memory of its source).

**Rejected, by reasoning:** A mutex that is held across the fork can deadlock with another library's handler. A stretch for the whole handshake would make a session's own thread wait for itself.

**What is left (reasoned):** A lookup that has taken over 2 s is no longer waited for, and takes the lock for a moment as it ends. The closing of a TLS connection isn't covered, nor is the program's own use of those libraries.

**Cost (reasoned):** A fork waits for the lookups under way, for up to 2 s while a name server is silent. A lookup starts two threads. Requests on an open connection pay nothing.

**Test:** The case of this name, which failed before, `Fork.WaitsForAThreadThatIsInALibrary` and `Fork.GoesOnBesideALookupThatNeverEnds`.

## cut-off-engine-in-step-never-gives-way

**A cut-off engine whose beats were in step never gave way**

**Found by:** the simulator's story of a half-cut engine, after an unrelated change had shifted its timing.

**How it showed:** The engine knew that it was cut off, and still kept its workflows for the whole minute.

**Cause:** It stepped down only if another had beaten since its own last beat. The other's beats always landed a millisecond before its own.

**Fix:** A beat since its last but one is enough.

**Test:** `HalfCutOff.ADispatcherStepsDownUntilItReachesAllShards`.

## drain-beside-a-branch-drops-accepted-signals

**A drain beside another branch dropped accepted signals**

**Found by:** A model acting as tester.

**How it showed:** A till drained its deposits and returned at once, but left out one that `signal` had accepted. It had left a race's loser pending, or it drained tips too.

**Cause:** A poll's timeout could be [taken back](workflows.md#drained-workflow-drops-accepted-signals) only if no other outcome had followed it. The loser's `Abandoned` counted as one, and so did a tip.

**Fix:** Neither other polls nor the waits that the function's end interrupts make a timeout stand. Any other operation that begins or ends does. Sparing steps that had begun earlier was tried, and failed the property test. Such a step may be called after the timeout, and see what followed from it.

**Test:** The case of this name, and the tests with `check_takes_late_signals` in `tests/sdk/test_workflow_ends.py`.

## drained-workflow-drops-accepted-signals

**A workflow that drained its signals still dropped some**

**Found by:** A model acting as tester.

**How it showed:** Twenty tills waited with `timeout=0` until that timed out, and returned. They left out about 36 deposits for which `signal` had returned true.

**Cause:** A signal between the last timeout and the result was only listed as untaken.

**Fix:** Nothing has followed from that timeout, so it can be taken back. The result has a condition, and if such a signal has come, the run records that and replays. Two other ways were only reasoned. Giving the timeout before it is recorded would let twins disagree about a cancel. A call that closes the inbox needs the shards' help and changed programs.

**Left:** [An awaited child](workflows.md#awaited-child-drops-accepted-signals) needed more.

**Cost:** One replay for each timeout that is taken back. Their number [has a bound](workflows.md#steady-signals-make-a-workflow-drain-its-backlog-for-ever).

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## drawn-workflow-meets-a-mismatch

**A suspended run took its twin's progress for changed code**

**Found by.** `test_dispatched_property.Dispatched.test_seed_14`, against the sanitized server on a busy machine, twice in about 85 runs. The test has failed CI too.

**Promise.** Unchanged code replays, and every run sees the same outcomes in the same order.

**How it showed.** A run under asyncio failed with `HistoryMismatch`, or replayed its round once more. The next run went on, so nothing was lost or halted, but the dispatcher recorded a false failure.

**Cause.** A run that suspends may still be following its tag. A twin went on after the suspension, and the follower read that just before the suspension's own answer came. The run then ended without giving those outcomes to the code, and yet compared the code with the whole history, as it does at a result. TypeScript and blocking Python compare only at a result or a failure.

**How it was traced.** Load alone showed it too rarely. Pauses of up to 80 ms at random, before and after each call of the run's client, gave four failures in 113 runs of the program's first two rounds. The records showed nothing wrong. A traceback of each mismatch did: all three that were taken came from the flush after a suspension.

**Fix.** A run that has suspended doesn't compare.

**Tried in vain.**

- Reading for a fault in the order of outcomes. There was none, since the history and every replay of it were right.
- Twelve times the erasures, in case tombstones were matched to the wrong sends. 74 runs passed.

**Cost.** None.

**Test.** `test_workflow_suspensions.py` holds the answer back until the follower has read the twin's step. It fails without the fix.

## dropped-branch-charges-beside-a-plain-step

**A dropped asyncio branch made a charge**

**Found by:** A model acting as tester.

**How it showed:** An order was withdrawn while a plain step printed its label. The branch's other half passed a cancellable wait, and made a cancellable charge.

**Cause:** A task's cancel was put off whole while any task under it had a plain step, so the others were never told.

**Fix:** [The tasks under it are held](../held-tasks.md) until the cancel is given.

**Test:** The case of this name, and `Drops` in `tests/sdk/test_workflow_drops.py`.

## dropped-branch-drains-a-limiter

**A branch that is dropped at the result drains a limiter of charges**

**Found by:** A model that tried to break [the hold on a result's turn](cancels.md#result-overtakes-a-marked-refund), which brought it. The release before is right (run).

**Promise:** Once a workflow has its result, only compensations go on, and a deferred step whose branch holds a lock that a handler needs.

**How it shows:** A workflow fails while 10 charges with `cancellable=True` queue at a semaphore of 2. It cancels a background task, whose `finally` block needs that semaphore. 7 queued charges are made after the failure.
A handler that joined the queue before the result did the same already, though not in the release before.

**Cause:** The handler joins the end of the queue. `admit_one_of` lets one deferred step after another go on until its turn comes, whatever their marks. It refuses them only after a cancel.

**Fix:** A step with `cancellable=True` that began in the turn of the result, or of its group's failure, or later, is never let through. Its task counts as a holder at a wait, so it is cancelled, and the handler gets the lock.
A step that began earlier may have been called already, so it still finishes.

**Tried in vain:** Barring only a step that has no record. A background task's step is called once its group is let go, so a replay held the group longer than the first run had.

**Cost:** Where such a holder [can't be cancelled](cancels.md#result-drops-a-refund-behind-a-lock), the refund is lost and the charge isn't made, as in the release before.
Unmarked steps are still let through. So a workflow still doesn't end if the dropped branch awaits what never comes, such as `Queue.join`, beside a branch that makes unmarked steps without pause.

**Test:** The case of this name, and `test_no_marked_charge_is_made_to_free_a_limiter`. Both fail without the fix. `test_a_replay_lets_a_group_go_where_the_first_run_did_beside_a_marked_step` fails with the first attempt.

## dropped-branch-fails-a-finished-workflow

**A dropped branch's repeated name keeps a finished workflow from ending**

**Found by:** A model that tried to break [the hold on a result's turn](cancels.md#result-overtakes-a-marked-refund), which brought it. The release before is right (run).

**Promise:** A workflow that the release before could finish still finishes.

**How it shows:** Two branches race, and each has a step of the same name in its `finally` block. The workflow cancels the loser and returns. Every run now fails with "uses the name twice".

**Cause:** The loser's block used to run after the run had ended, where its step was refused in silence. It now runs before, and `AsyncRun.ask` ends the run with the error, though it has a result.

**Fix:** In the result's turn, such an operation is refused as it was before: its branch gets `CancelledError`. The run goes on with the other branches' compensations.

**Tried in vain:** On paper, refusing in silence for as long as the result is held. A loop of refunds under one name would then lose all but the first, where it now fails until the code is mended.

**Cost:** The refused step is lost in silence, as in the release before. A name that is repeated in a later turn still fails the run.

**Test:** The case of this name, and `test_a_dropped_branchs_repeated_name_stops_only_that_branch`. Both fail without the fix.

## dropped-branch-goes-on-after-the-result

**A dropped TypeScript branch goes on after the result**

**Found by:** A model that tried to break [the fix for a refund in the result's turn](cancels.md#result-overtakes-a-marked-refund), which brought it. The code before that fix and the release before pass (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations", and a step's function is called once the step has begun.

**How it shows:** A workflow aborts the loser of a race, whose wait is in a helper, and returns. An unmarked fallback in the loser's `catch` block charges. If both racers pass the same `finally` block, its step's name is repeated and every run fails, also for a workflow that the release before began. And if the loser has a `finally` step, a step that the workflow began without awaiting it is never called.

**Cause:** The loser now finishes the result's turn, and takes the abort for an error. Its unmarked step holds the result, and `windDown` drops the ordinary steps that `#stop` would have called. If the wait isn't in a helper, the fallback was charged before too.

**Fix:** After the function's end only a marked operation begins in that turn, so the others neither charge nor claim a name. Steps that began before the return are called, even if a marked refund holds the result.
A replay begins the unmarked calls only if the history has a record that nothing else leads to.

**Cost:** An unmarked compensation or a signal that begins after the return is lost, as in the release before. Two racers that mark a step of one name still fail the run (reasoned).

**Test:** The case of this name, and in `tests/sdk/node_workflows.js` "after the return only a marked step begins" and two tests of replays. They fail without the fix.

## dropped-branchs-later-wait-stops-the-workflow

**A dropped branch's later wait stopped the workflow**

**Found by:** A model acting as tester.

**How it showed:** It finished its plain step and began a wait for an event that the workflow awaited by then. Every run failed with "already waiting".

**Cause:** Only an earlier wait was excused for being held.

**Fix:** A wait of a task that has been told to stop is excused too.

**Test:** The case of this name.

## dropped-loop-keeps-the-result

**A dropped TypeScript loop keeps the result, and makes steps without end**

**Found by:** A model that tried to break [the fix for a refund in the result's turn](cancels.md#result-overtakes-a-marked-refund). The release before ends after at most one step (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations."

**How it shows:** A background loop has `try { await round() } catch { await report() }`, and the workflow aborts it and returns. It makes report after report. If the loop calls the context itself, it never ended before that fix either. If a helper does, the fix brought it: 101 reports, or no end if the helper calls `throwIfAborted`.

**Cause:** Each abort enters the `catch` block, whose step is a compensation that holds the result. The bound of 100 counts only the context's own refusals, and only if nothing held the result when the function ended.
A replay can lift it too, since `holdsResult` is true once another run has gone on. A loop with an empty `catch` then left the workflow unfinished.

**Fix:** [The rule for marked operations](workflows.md#dropped-branch-goes-on-after-the-result). It also applies when a branch leaves its handler after the result and calls with an aborted signal, unless a cancel came.

**Left:** A loop whose `catch` step is marked goes on, since it looks like a long list of refunds (run). So does an unmarked one whose first report began before the return, if it calls `throwIfAborted` itself (run) or follows a cancel (reasoned).
These have no case of their own.

**Cost:** Such a branch's further refunds need the mark.

**Test:** The case of this name, and "a dropped loop reports at most once". Both fail without the fix.

## dropped-wait-takes-a-signal

**A dropped asyncio branch took a payment's signal**

**Found by:** A model acting as tester.

**How it showed:** A branch gathered a plain step and a wait, and was cancelled during the step. It took a later payment, and the workflow ended as "never paid". A workflow that waited again at once failed in every run.

**Cause:** A task's cancel was put off whole while any task under it had a plain step, so the others were never told.

**Fix:** [The tasks under it are held](../held-tasks.md) until the cancel is given. A held wait doesn't keep the workflow from waiting for its event again.

**Test:** The case of this name, and `Drops` in `tests/sdk/test_workflow_drops.py`.

## eager-tasks-hang-a-nested-step

**Eager tasks hung a step inside a step**

**Found by:** A model that followed the manual as a user.

**How it showed:** With `asyncio.eager_task_factory`, a workflow whose step calls another step never ended.

**Cause:** The outer step's task began inside the run's own callback. The inner step's wake-up found the run awake, and was lost.

**Fix:** The run makes its own tasks with `asyncio.Task`, which no factory touches.

**Cost:** A task factory doesn't see the SDK's tasks. Reasoned.

**Test:** `tests/sdk/test_workflows.py`, `test_a_step_may_hold_steps_whatever_the_loops_task_factory`. Under Python 3.11 it checks only that no factory gets
those tasks.

## failed-group-halts-unrelated-branches

**A failed TaskGroup held up branches outside it**

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** While one branch refunded and another's group had failed, a third got no timer. A step of 3 s beat its deadline of 1 s.

**Cause:** [The fix for groups](cancels.md#failed-branch-ends-anothers-refund) held a group for any compensation of the run, and paused the whole run meanwhile.

**Fix:** Each task knows the groups that it is in, as a task or as the body. A group waits only for its own compensations, and only its own operations are paused.

**Cost:** A small set for each task. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_failed_group_holds_up_only_its_own_tasks`.

## failed-group-waits-while-others-charge

**A failed TaskGroup waits while other branches make all their charges**

**Found by:** A model that tried to break [the sparing of blocked handlers](cancels.md#failed-group-drops-a-refund-behind-a-lock), which brought it. The release before is right (run).

**Promise:** A failure stops the charges that queue at a limiter. The rule does say that a holder outside is awaited, but not that the whole queue is.

**How it shows:** A group in a `gather` fails while its handler queues at a semaphore of 2, behind 6 charges with `cancellable=True`. The holders await their receipts. The failure is put off until all 6 are made.
If the holder is a background task that keeps the lock until the workflow cancels it after the group, the workflow never ends (run).

**Cause:** `awaits_outsider` keeps the handler spared, so the group doesn't raise its error, and the other branches go on.

**Fix:** The rule is taken back. A group awaits only a holder that it has cancelled, while that cleans up. A background task that was started inside the group is no such holder.

**Tried in vain:** Nothing else. No rule can tell a holder that will let go from one that awaits the group's end.

**Cost:** [A refund behind a holder outside is lost](cancels.md#failed-group-drops-a-refund-behind-an-outsider), as in the release before.

**Test:** The case of this name, and `test_a_failed_group_awaits_no_holder_that_it_hasnt_cancelled`, which replaces the story that demanded the wait. Both fail without the fix.

## failing-step-starves-a-slower-one

**A failing step starved a slower one**

**Found by:** A model acting as tester.

**How it showed:** One carrier was down, and each run's failure threw the other's answer away.

**Cause:** A failing run waited only for steps with `attempts` or failures.

**Fix:** A run that the cluster has called waits for all calls under way, until 90% of its timeout. It doesn't wait for a step that only sleeps. A run of one's own has no such bound, so it still fails at once.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## finished-dropped-step-hides-a-dead-engines-call

**A finished, dropped step hid a dead engine's call**

**Found by:** A model acting as tester of [the wider search](dispatcher.md#dead-engines-busy-or-retried-call-leaves-its-limit), which had caused it. No release had this.

**How it showed:** After an engine was killed, carriers with a limit of one had two calls at once, 25 s before the first one's timeout.

**Cause:** The search listed no more calls than a limit has places, in the order in which it found them. The claim of a dropped step that was long over could take the only entry, and expired early.

**Fix:** It keeps the calls whose timeouts end last.

**Test:** `Limited.ClaimsOfCallsThatAreOverHideNoLaterCall`, and the case of this name.

## forgetting-refuses-a-live-workflows-signal

**A forgetting has a live workflow's fresh signal refused as too old**

**Found by:** A model that tried to break [the rule for unheld runs](workflows.md#unheld-run-starves-beside-signals), at 87bb190e.

**Promise:** An attempt is too old only after a long delay, or if its workflow's tag was forgotten while the call lasted.

**How it shows:** An HTTP client took its date, a trim forgot other tags, and 0.3 s later its signal to a held, waiting workflow got 410 `trimmed`, with `retry`. So did a cancel, and an append to a plain tag that had a record `input` and a later, kept one.

**Cause:** 6047666b. `rule_on_forgotten_workflow` asks whether a forgetting has passed the tag's `input` since the date, and not whether it forgot the tag. The native clients begin such a call again by themselves, by reading.

**Earlier code:** A build from before that commit accepts all three.

**Fix and cost:** None has been tried. A tag that wasn't forgotten still has its marker of lost records.

**Test:** The case of this name, which is expected to fail.

**Fix.** The call passes if the tag's marker is valid and lies below the first forgetting that passed the input. The tag has then outlived that forgetting, since a later life's records lie past it. A second trim of the tag during the call can still bring the refusal, which allows a retry.

**Cost.** One more lookup, only for a call that a forgetting overtook (reasoned).

**Test.** The case of this name, which failed before the fix.

## fork-from-c-hangs-the-childs-client

**A fork from C hangs the child's client**

**Found by:** A model. It is among [the limits](../../docs/limits.md#clients).

**How it showed:** One thread made a program's first call over TLS, while another called the C library's `fork`. The child's call outlasted its timeout.

**Why it stays:** A fork [waits for a connecting thread](workflows.md#python-fork-during-a-handshake-hangs-the-child) only through Python's hooks.

A fix gave each connecting thread a hook in glibc too, through `ctypes` (c12d2cd2). The case passed. But `subprocess` forks from C as well, and the hooks [aborted the parent](cancels.md#subprocess-beside-handshakes-aborts-the-program) and [starved its calls](quotas.md#forks-from-c-starve-a-connecting-thread), so it was taken out. Any such hook makes other libraries' forks wait for the interpreter's lock, unless it is compiled code, which the SDK has none of. Even with the hooks, 2 of 973 children hung before their first statement (measured), probably on that lock, where no code of the SDK runs.

**Tried without hooks:** The SDK already notices a new process ID at each call, but can't free a lock inside OpenSSL. So OpenSSL was made to set itself up before any thread began: a context, the CA file and a first step of a handshake, for 2.5 ms. Of children that were forked within 5 ms of a first call, 45 of 122 had no answer after 1.5 s without that, and 39 of 521 with it (measured once, on a busy machine). It makes the hang rarer and doesn't end it, so it wasn't kept.

A child can tell that its parent was inside OpenSSL, and every one that hung was such a child. Refusing its calls would turn the hang into an error, but 218 of those 302 children were answered, and would then fail too.

**Left to try:** Such a child could leave its TLS and lookups to a new process. That wouldn't help one that hangs on the interpreter's lock.

**Without the SDK:** The same program with only `ssl.create_default_context` in its thread and its child hung in 19 of 30 children (measured once).

**Test:** The case of this name. With `--safe` its C code calls CPython's hooks, and it passes.

## forked-child-says-not-applied

**A forked child was told `not_applied` of what its parent went on to do**

**Found by.** a model testing the clients.

**How it showed.** An append waited for its date at a fork. The child got `not_applied`, and the parent appended the record.

**Cause.** The outcome went by what had been sent so far.

**Fix.** In the child, every pending call that would change the log is `unknown`, also one that is still reading the tail.

**Cost.** None.

**Test.** `test_a_forked_child_is_in_doubt_of_what_its_parent_has_yet_to_send` in `tests/sdk/test_pending_calls.py`.

## frozen-run-halts-a-workflow-whose-poll-was-taken-back

**A frozen run halted a workflow whose poll was taken back**

**Found by:** A model acting as tester. No release had this.

**How it showed:** A workflow drained two events, and its process froze between them. A twin took the first poll's timeout back. Once the frozen run had woken, every run failed with a `HistoryMismatch`.

**Cause:** A run that already sees a poll's signal writes no deadline for it. The frozen run had queued one, and appended it without its condition after one conflict. It lay past the record that took the timeout back, so the code had to reach it.

**Fix:** A wait that began after the void timeout is void with all its records, wherever they lie. A deadline that follows a last poll also keeps its condition, since the twin may have left no record of a poll that lost a race.

**Test:** `test_a_slow_twins_deadline_for_a_void_poll_halts_nothing` in `tests/sdk/test_workflow_ends.py`, and the case of this name.

## frozen-run-signals-the-next-workflow-again

**An old run signalled the next workflow of its receiver's ID**

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** One deposit was booked by Monday's till, and again by Tuesday's, which had the same ID.

**Cause:** A signal has no condition. Only its ID guarded it, and the forgetting had freed that.

**Fix:** The append is [dated from the run's last read](workflows.md#frozen-run-starts-a-forgotten-child-again).

**Cost:** [The same](workflows.md#frozen-run-starts-a-forgotten-child-again).

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_it_signals_no_later_workflow_of_that_id`.

## frozen-run-starts-a-forgotten-child-again

**An old run started a forgotten child again**

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A run was frozen before it started a parcel. Its twin started that, and the parcel was delivered and forgotten. The old run woke and started
it again, and it refunded.

**Cause:** The run decided by the history that it had read, but its append was dated when it was made, after the trim. So the shard had nothing to refuse it by.

**Fix:** A run takes a date before its first read, and every append that has no condition on its own history carries that date. The shard refuses it if a trim
may since have taken a record with that ID, or the records of a released tag. The run then takes a new date, reads on, and decides again. If its own history is
gone, that read ends it.

**Cost:** A run asks for the date first, which is one round trip unless its client has a fresh one. Reasoned. With `hold=False`, an old run's record that no
twin has written can still reach a later workflow of that ID.

**Tried in vain:** Refusing in the shard every append that is older than a forgetting of its tag. No test could tell the difference, since a released hold
already has that effect, so it was taken out.

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_it_starts_no_forgotten_child_again`.

## frozen-run-writes-its-step-into-the-next-workflow

**An old run wrote its step into the next workflow of its ID**

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A shipment to Lima completed with the label that the forgotten one had bought for Oslo.

**Cause:** After a conflict, a step goes again without a condition. That was a new call, with a new date.

**Fix:** The append is [dated from the run's last read](workflows.md#frozen-run-starts-a-forgotten-child-again). So are results, and notes to parents.

**Cost:** [The same](workflows.md#frozen-run-starts-a-forgotten-child-again).

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_it_writes_no_step_into_the_next_workflow`.

## gather-raises-not-applied-after-appending

**`gather` raised `not_applied` after it had appended**

**Found by.** a model testing the clients.

**How it showed.** The 300th request of a generator was too large. `gather` raised `too_large`, `not_applied`, and 255 of its appends were in the log.

**Cause.** It sent requests while it was still building others.

**Fix.** It builds as many as may be pending before it sends any. An error in a later part has the outcome `unknown`.

**Cost.** Up to `max_pending_bytes` more memory, and the first request leaves later (reasoned).

**Tried in vain.** Building all of them first would need memory without bound for a long generator.

**Test.** `test_a_gather_with_a_bad_request_tells_what_it_has_done` in `tests/sdk/test_pending_calls.py`.

## gather-stalls-behind-a-dead-shard

**`gather` took a timeout for each 1,024 requests to a dead shard**

**Found by.** a model testing the clients.

**How it showed.** With timeouts of 3 s, an append to a healthy shard behind 4,000 others landed after 9 s.

**Cause.** `gather` had a window of its own, in which [stuck calls](clients.md#dead-shard-stalls-async-client) and blocking reads counted.

**Fix.** It uses the session's window. That append now lands after 0.8 s (measured once).

**Cost.** See there.

**Test.** `test_nor_do_the_requests_of_a_gather` in `tests/sdk/test_pending_calls.py`.

## half-a-character-strands-the-parent

**Half a character stranded a parent**

**Found by:** a model following up earlier reports.

**How it showed:** A child's input had a text that was cut in the middle of an emoji. `cancel --force` ended the child, and its parent waited for
ever.

**Cause:** The SDKs write half a surrogate pair as an escape. The server's parser refused the whole input, so it found no parent to tell.

**Fix:** As for [the deep note](cancels.md#forced-cancel-with-a-deep-note): users' JSON is read by `json::View`, which takes half pairs.

**Cost:** None.

**Test:** `test_a_parent_hears_of_a_child_whose_input_has_half_a_character` in tests/dispatcher/test_odd_bytes.py.

## half-cut-engine-keeps-its-workflows

**An engine that was half cut off kept its workflows**

**Found by:** a model acting as a tester.

**How it showed:** One of two engines lost its links to half of the storage nodes. A quarter of all workflows hadn't run after a minute, though the other engine reached everything.

**Cause:** A dispatcher kept its seat while its beats landed, and those need only one shard.

**Fix:** After a failed request it probes every shard. If it misses one in three rounds that the leader calls healthy, it gives its seat up to any other dispatcher that is alive, until its probes pass. The last one stays.

**Rejected:** Naming failed partitions in the beats. That needs a new format, misses what a partition needs of other shards, and passes a partition round all dispatchers when its shard is simply down.

**Not covered:** [A function's URL](dispatcher.md#engine-cut-from-a-function-keeps-its-workflows) came later. Two engines that each miss other shards don't divide the partitions accordingly.

**Test:** The `HalfCutOff` tests in tests/dispatcher/stalls_test.cc.

## halted-childs-claim-cannot-be-abandoned

**The claim of a child's start couldn't be abandoned**

**Found by:** A model acting as tester.

**How it showed:** The error advised `retry --abandon-claims`, which changed nothing.

**Cause:** The server ignored claims whose step didn't begin with `step/`.

**Fix:** It takes those of starts too.

**Test:** `Finding.AWorkflowHaltsAtAClosedClaimOrAChildsAmongMany`, and `tests/sdk/test_managing.py`.

## held-group-hangs-beside-a-polling-branch

**A failed TaskGroup never ends beside a branch that keeps making steps**

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** docs/protocol/compensations.md: one deferred step at a time goes on while a handler waits for a lock, also in a held group, and "other branches go on".

**Harm.** The group is never told of its failure. The refund is never made, the workflow never ends, and its history grows for ever.

**How often.** Every time (asyncio). It passes without the polling branch.

**Cause.** c319bda let branches outside a held group go on, but `admit_one_of` (`_compensations.py:50-55`) still admits a deferred step only if *all* of the workflow's work is deferred, and `are_unfinished` (line 30) holds the group while there is work anywhere. A branch outside that always has work pending until the group is over blocks both.

**Previous release.** It ends the workflow (`--old`), though without the refund.

**Fix.** A held group no longer waits for other branches that can't help it. A suspended coroutine keeps the `__aexit__` of each `async with` that it is in, so `gc.get_referents` shows who holds a `Lock`. A `Semaphore` [no longer counts](cancels.md#failed-group-drops-a-refund-behind-a-semaphore).
If only the group's own tasks hold what its handlers await, and those await the context, then it acts as if it were alone: a deferred step goes on, or, if it has none, it is told of its failure, and [cancels the handler last](cancels.md#failed-group-drops-a-refund-behind-a-lock).
Otherwise its deferred steps go on once the workflow has begun 1,000 more operations. Both depend only on the code and the outcomes so far, so a replay releases the group at the same point.

**Tried in vain.** On paper: admitting a step at once makes a needless charge if the holder is outside the group, and releasing the group after a count loses the refund. So [a part stays open](state.md#held-group-hangs-at-a-lock-taken-by-hand).

**Cost.** A pass over the tasks' frames in each turn while a held group's handler is blocked. A deferred step is made needlessly if a branch outside keeps the lock for 1,000 operations, as it already was if that branch slept (reasoned).

**Test.** The case of this name, and the two stories of `beside_a_poller` in `tests/sdk/test_workflow_cancels.py`.

## http-result-calls-a-live-workflow-trimmed

**Over HTTP, a live workflow's result was `trimmed`**

**Found by:** a model acting as a tester.

**How it showed:** Once a trim had taken the first round of a waiting workflow, `GET workflows/result` answered 410.

**Cause:** It read the ID `result` from the beginning of the log.

**Fix:** After that error it looks whether the workflow is alive, and then waits from its last record on.

**Test:** `test_a_result_is_awaited_though_the_first_round_is_trimmed` in tests/dispatcher/test_finding.py.

## inner-start-after-a-forgetting-does-nothing

**After a forgetting, a first start of a trimmed tag returns false**

**Found by:** A model, as what [the fix for other clusters](workflows.md#inner-start-of-a-trimmed-tag-does-nothing) left.

**How it showed:** `context.start` returned false for a trimmed tag that had never run, in a cluster that had once forgotten tags. One that was upgraded from 0.4.0 does the same.

**Why it stayed open in 0.5.0:** A workflow ends, and a later record names its tag. A forgetting between the two then leaves the same state as if the workflow had never run, and so did any trim of 0.4.0. An error for that state [fails the orders of returning customers](lifetime.md#second-start-after-the-retention-fails-the-order). For what 0.4.0 has trimmed, no fix exists.

**Tried:** A forgetting spared an input's marker for as long as its tag lived. A result got such a posting too, no part of the index was dropped whole, and a merge kept a forgotten marker if the filter of any part that reached past the forgetting had its twin. The case passed, and so did the index's tests. It was taken out for two reasons.

- It gave a wrong answer. A held tag's marker moves from the index into the held file, which merges don't see. So a workflow that had ended, and whose tag only a hold kept through the forgetting, was said never to have run. That fails the order of a returning customer, where today's bug only skips a start and logs a warning.
- Under steady forgetting of workflows, the simulated index kept 454,000 postings against 184,000, since twins kept each other. If the forgetting followed the trim at once, merges wrote 2.2 times as much.

An exact rule needs a lookup of the tag and of its hold for each marker that is forgotten, on every replica. It would still leave all upgraded clusters as they are.

**Fix:** The shard says when it [can't tell](../chosen-ids.md#whether-a-trimmed-tag-was-a-workflows), and the call then raises `StartInDoubt`. That isn't terminal, so the workflow shows the error and waits for code that catches it, or for a cancel. The outcome is recorded, so every run sees it, and older histories replay their false.

| other way | why not |
| --- | --- |
| Return `None` | It was built first. Code that ignores the answer, or tests it for truth, still loses a workflow in silence. |
| A `TerminalError` | It refunds the order of every returning customer, and no deploy takes that back. |
| An option that says what to do | Catching the error does the same, and can also start another ID. |

**Cost:** In a cluster that is older than 0.5.0, or that forgot tags under 0.5.0, a repeated start of an ID that ended before the upgrade now waits for such code too. A released SDK still returns false.

**Test:** The case of this name, which now also fails for a silent `None`, and `test_a_start_in_doubt_holds_its_workflow_until_its_code_decides`. `InnerStarts.ATagThatHasRunIsNotCalledNewThoughOnlyAHoldKeptItThroughAForgetting` shows what the attempt broke.

## inner-start-of-a-trimmed-tag-does-nothing

**A workflow's first start of a trimmed tag returned false**

**Found by:** A model, while it fixed [the same for callers outside](lifetime.md#start-after-a-trimmed-record-does-nothing).

**How it showed:** A record had named a shipment as a further tag, and a trim had passed. `context.start` returned false and logged a warning, and the shipment never ran.

**Cause:** After the trim, such a tag looked exactly like that of a workflow which had ended, for which false is right. Raising an error for both [failed every order](lifetime.md#second-start-after-the-retention-fails-the-order) of a returning customer.

**Fix:** A replica also indexes each `input` under a second key. That key's marker travels through merges, catch-up and backups as any other does, so none of their formats changes. A tag with a marker and nothing under that key has never run, and its start raises a `TerminalError`. A tombstone counts as an input, since a new replica can't see what it was. The tag can't be run instead, since every released SDK reads a history from its beginning.

**Cost:** One more posting for each workflow, and one more marker, of about 26 bytes on each replica. The metalog's snapshot has one more byte at cluster version 2.

**Left:** A missing marker proves nothing [after a forgetting or an upgrade from 0.4.0](workflows.md#inner-start-after-a-forgetting-does-nothing), so the answer is still false there.

**Test:** The case of this name, `tests/sdk/test_workflow_starts.py`, and `State.IndexesAllInputsOnlyIfTheFirstVersionOrderedNothing`.

## inner-step-ignores-its-attempts

**An inner step with `attempts=1` paid twice**

**Found by:** A model acting as tester.

**How it showed:** Its outer step put a time limit around it, and was retried.

**Cause:** The second try took the first one's open claim for its own, since both had the run's ID.

**Fix:** [A claim belongs to one try](../claims-bind-the-code.md).

**Test:** The case of this name.

## inner-steps-failure-uses-up-a-siblings-attempt

**An inner step's failure used up a sibling's attempt**

**Found by:** A model acting as tester.

**How it showed:** It cut off a healthy charge with `attempts=1`, and the workflow failed with the customer charged.

**Cause:** An inner step's failure ended the run at once, since waiting for its own outer step would never end.

**Fix:** The run waits for all but the steps around it.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## large-notes-stall-all-workflows

**Large notes of one tenant stalled all workflows**

**Found by:** a model testing tenants.

**How it showed:** One tenant appended 400 suspensions of 1 MiB in 5.5 s. Another tenant's workflow then took 27 to 30 s, in place of 0.1 s.

**Cause:** The dispatcher's one thread built a tree of each note, about 80 ms for these, and takes a partition's notes in order.

**Fix:** As for [the deep note](cancels.md#forced-cancel-with-a-deep-note): users' JSON is read by `json::View`, which passes over the list of events. The
dispatcher doesn't need that.

**Cost:** None. The other tenant's workflow now takes 0.1 s after the same flood (measured, one run).

**Test:** `Notes.ALargeOneBuildsNoTree` in `tests/work/stalls_test.cc` counts allocations, and fails if the note is parsed whole. The case of this name goes by time.

## late-copy-of-a-signal-loses-the-workflow

**A late copy of a signal made a workflow unreadable**

**Found by:** A model testing workflows on real processes.

**How it showed:** One run's copies of the untaken signals were delayed past two checkpoints of its twin. Every later run answered 410, and `show` raised
`trimmed`, though nothing was trimmed.

**Cause:** A running round ignores another round's copy, so its checkpoint doesn't account for it. A run that restored the backlog took the copy of a taken
signal for untaken, and then found one too many.

**Fix:** Restoring ignores a copy that lies past its own round's checkpoint, which also heals such histories. An earlier SDK may have counted one and released
the original, so late copies still count if signals are missing without them.

**Cost:** A run keeps the records before a checkpoint in memory until it has read that. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_copy_that_lands_two_rounds_late_is_ignored`, in all three SDKs.

## late-repeat-is-listed-as-untaken

**A signal that is repeated just before the result is listed as untaken**

**Found by:** `test_dispatched_property.Dispatched.test_seed_10`, once in eight runs on a busy machine.

**How it showed:** A workflow's `untaken_count` was 13, for 12 signals. That history wasn't kept. But a run that was stalled at its result, while a signal that it had taken was repeated, gave a list with that signal (measured once).

**Cause:** If signals are left, the result has no condition, and the engine adds those past the list's `seen` to it. Only the SDKs know the IDs of earlier signals, so the engine can't tell a repeat.
The log stores a repeat only once its ID is free, which takes 24 hours by default. The test sets that to 0.

**Fix:** The list and the result keep their condition, and the run lists afresh after each conflict, up to 16 times.

**Not covered:** After that the result goes without a condition, or a steady sender could keep the workflow from ending. A repeat that comes just then is still listed.

**Test:** `test_a_repeat_that_overtakes_the_end_is_not_listed_as_untaken` in `tests/sdk/test_workflow_signals.py`, which failed without the fix in all three forms.

## late-run-hangs-beside-a-stopped-wait

**A late run neither suspended nor went on after a cancel**

**Found by:** A model reading the code for another fix.

**How it showed:** One branch was refunding, and another's signal came after the cancel. Past half of its timeout, the run left the next refund to a later run, and then never ended.

**Cause:** A run suspends when all that is pending rests. An operation that only the cancel could end wasn't counted.

**Fix:** It is counted.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_late_run_suspends_beside_a_stopped_wait`.

## left-out-node-without-its-anchor-serves-the-lost-history

**A node that had lost its anchor served the lost history**

**Found by:** a model reading its own fixes for restores, and then shown on real processes.

**How it showed:** A storage node was left out of a restore, and its anchor had a flipped bit, or couldn't be read for ten seconds. It joined the restored
cluster. Once it was the primary, 22 of 40 newly acknowledged records were gone.

**Cause:** Only the anchor says which history a folder is of. A damaged one counted as none, and an unreadable one was deleted once a leader reported
enough other replicas. The loop then believed its checkpoint under any metalog.

**Fix:** The other files go with the anchor. The loop waits as for any bad file, until every shard has healthy replicas elsewhere. It then deletes
all its files, the anchor last, and refills. A missing anchor still vouches for nothing, so deleting it is how an operator vouches for a folder.

**Cost:** One flipped bit in that file costs the loop a refill. A shard's only replica stays down until the operator deletes the file. A left-out loop
that refills keeps no `replaced-N` (all reasoned).

**Tried in vain:** On paper, a second copy of the anchor: it doubles the syncs, and leaves the bug for a fault that takes both. And discarding the shards
while the loop runs: the checkpoint that records that waits for a new anchor, so a crash between the two would vouch for the old data.

**Test:** `LeftOutWithABadAnchor` in tests/backup/left_out_test.cc, and the case of this name, also with `--unreadable`.

## list-leaves-out-self-run-workflows

**`workflows list` left out workflows that their own process runs**

**Found by:** a model testing workflows.

**How it showed:** A workflow that `workflow.run` had begun, and whose process had died, was in the SDK's `unfinished` but not in the list.

**Cause:** A held tag with an input and no start fell between the check for started workflows and that for unstarted ones.

**Fix:** Each held tag that no table has is looked at once, and such a workflow is listed as `running`. A tag is `unstarted` also if its signal isn't
its first record.

**Cost:** `--state running` now walks the held tags too, as a full list does.

**Test:** `Dispatched.AListHasWorkflowsThatTheirOwnProcessRunsAndNoOtherHeldTags` in tests/dispatcher/oversights_test.cc.

## lists-miss-an-old-self-run-workflow

**Lists missed a self-run workflow of an earlier SDK**

**Found by:** A model.

**How it showed:** A program on the SDK of 0.4.0 ran a workflow itself. `workflow.list` and `cancel_all` left it out. They had it if it began just after the cluster had started.

**Cause:** That SDK appends [no note for the tables](cancels.md#cancel-all-skips-self-run-workflows).

**Fix:** A list also walks the held tags under its prefix, and looks at those that no table has. One or two reads tell a key or a queue from a workflow, and the engine remembers that until the tag changes.

**Cost:** Each page of a list takes up to 64 pages of held tags, or two for each shard.

**What remained:** Past about 16,000 held tags the walk was left out. [It is now made in slices](../copies-slices-and-late-schedules.md#old-self-run-workflows).

**Tried:** The walk without that bound. It found the workflow, but the first page of every list then took this long, measured once on three shared cores with four shards:

| held tags | with the bound | a narrow prefix | no prefix |
| --- | --- | --- | --- |
| 100,000 | 0.02 s at most | 0.5 s | 0.9 s |
| 400,000 | 0.01 s at most | 2.6 s | 4.1 to 4.5 s |
| 1,000,000 | 0.01 s at most | 5.4 s | 9.6 s, and once a timeout |

An engine serves one list at a time, so all tenants would wait behind each walk, and large clusters would lose their lists even if they had no such SDK. Nothing indexes these workflows, so any complete list needs that walk at least once. Upgrading the SDK ends the bug for the workflows that it begins.

**Test:** `SelfRun.OfEarlierSdksAreListedWithoutTheirNote`, and the case of this name. So is `SelfRun.OfEarlierSdksAreListedAmongManyHeldTags`.

## long-frozen-node-halts-with-its-twin

**A node that was frozen for long halted together with its twin**

**Found by:** a model.

**How it showed:** A storage node was frozen for 15 s, while a twin started at another address. The twin halted, since the cluster has that name at the first address. The true node halted too, since its name had been taken.

**Cause:** A node that is silent [for ten seconds](operations.md#short-stall-hands-a-name-to-a-twin) loses its name. When it woke, each process gave way to the other.

**Fix:** A loop that learns that it has lost its name starts again, and so asks for the name as any new process does. A misplaced twin then gives way, and a rightful successor has it refused. A loop that loses its name twice within a minute halts.

**Test:** The case of this name.

## long-gather-dates-its-repeats-late

**A long `gather` dates its later appends late, so a repeat makes a second record**

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Late appends: "If a record with an append's ID existed at any time during the call, and has since been trimmed, the append makes no second record."

**Harm.** A second record for one ID, acknowledged as new.

**How often.** Every run, with a list that is longer than `max_pending` (100 in the script, 200,000 by default) or `max_pending_bytes`, and a trim during the call. A slow generator does it at any size, with the default settings (seen once, with a trim after it had yielded the repeat).

**Cause.** `clients/python/src/metalog/_blocking.py:78` calls `dates.begin` for each part as it is submitted, after `run` (line 52) has waited for room for the earlier parts. A list's requests should all have the beginning of `run`.

**Previous release.** a4a6fed has it too. 6384439 missed this path.

**Fix.** `gather` notes its beginning once, before it takes its first request, and every request gets that.

**Cost.** One reading of the clock for each blocking call, reads too (reasoned).

**Test.** The case of this name.

## long-history-stalls

**A history whose replay outlasts the timeout stalls**

**Found by:** A model acting as tester.

**How it showed:** With 400 results of 1 MB and a timeout of 2 s, only 120 steps were made in 120 s, by 44 runs.

**Cause:** A run worked for an eighth of the timeout, however long it had replayed. Each timeout added a twin that replayed the same, and slowed it further.

**Fix:** A run that finds itself alive past its timeout works for as long as it has replayed, within Lambda's own limit. Meanwhile its handler answers further calls for that workflow with 502. It retries no step past the timeout, so each call still begins just after its own claim, on which the undos rely. The 400 steps then took 103 s and 18 runs, against 74 s with a timeout of 60 s (each measured once, on a busy machine).

**Cost:** Such calls are still recorded as failures, and twins in other processes aren't kept out. Code that hangs outside a step keeps its workflow from that process for 16 timeouts. On a platform that ends a call at its timeout, only checkpoints help.

**Test:** The case of this name, which depends on speed, and a test with a stepped clock in `tests/sdk/test_handlers.py` and `node_handlers.js`.

## long-turn-halts-an-asyncio-workflow

**A long turn halted an asyncio workflow**

**Found by:** A model testing workflows on real processes.

**How it showed:** A workflow made 600 `gather` calls between two steps, while a wait was open. Every replay said that the code doesn't get to the second step.

**Cause:** After 1,000 rounds of callbacks, a run took the workflow for one that polls. It checked the code, and gave further outcomes, though the turn wasn't
over.

**Fix:** A turn goes on over the loop's rounds, with no outcome, check or step meanwhile. Tasks count as polling if they only yield, or after 100,000 rounds.
Even then a mismatch is raised only after a million.

**Cost:** Code that polls in another way than `sleep(0)` is slower. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_a_long_turn_is_replayed`.

## lost-held-ids-end-a-true-doubt

**An append that was told `not_applied` landed**

**Found by:** `metalog-sim --seed 8096134` at 439eaaa, the only failure of 100,000 seeds.

**Promise:** `not_applied` means that the call never has an effect.

**How it showed:** An append with `hold` was refused as `trimmed`, with no doubt, and its record was in the log. It wasn't shown on real processes: the refusal has to cross a
failover within one round trip.

**Cause:** 3872255. A primary that has dropped a released tag's IDs answers `kHoldsLost`, which says that no copy of the append has made a record. The engine took that for
"and none will". But each replica drops those IDs at its own time. In the seed, a rebuilt replica was primary for 10 ms and refused. The engine had already sent a
copy to its successor, which still had the IDs, and admitted it.

**Fix:** The refusal keeps its doubt whenever the engine has sent another copy, as every other refusal by one primary does. It still lets the call begin again.

**Thought of, and not built:** Dropping the doubt when all copies went to one primary. A copy can outlive that primary's disk, so the proof would be long, and the gain is only a word in an error.

**Cost:** Such a refusal says `unknown` where it said `not_applied`, if the append was sent twice (reasoned).

**Test:** `Dates.ARefusalForLostHeldIdsKeepsItsDoubtWhileAnotherPrimaryHasACopy`, which failed before the fix. Its first form released the tag with an append, and passed
without the fix: the tag then has a trimmed record after the call's date, so the answer is `kTooOld`, which kept its doubt.

## many-endings-hide-anothers-failed-workflows

**Many endings hid another tenant's failed workflows**

**Found by:** a model acting as a tester.

**How it showed:** While one client ended 150,000 labelled workflows, up to 9 of another's 50 failed ones never got into its list.

**Cause:** Past 250,000 unwritten entries, the index dropped results for good.

**Fix:** An index that is so far behind takes no more results. Once it has written what it has, it reads the saved table and the notes again by itself. No table is saved past it.

**Cost:** A second copy of the table while it catches up. A list still lags by as much as the index does.

**Test:** `Finding.AnIndexThatFallsBehindLosesNothing` in tests/dispatcher/finding_test.cc.

## name-used-inside-a-step-skips-the-charge

**A name that was used inside a step and again outside skipped the charge**

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A step bought a label with an inner step `pay`, and a later step `pay` was to charge the customer. The first run failed. The retry delivered
the shipment uncharged, with the carrier's receipt.

**Cause:** A name counted as used only if this run had begun it. A replay skips a recorded step's function, so its inner names were free, and the next operation
took the record.

**Fix:** An inner record says which step it is `within`, and any other operation of that name stops the run with the usual error. An older record has only
`in_step`. It stops the run too, unless the history shows that a run has already gone on from there.

**Cost:** One field. Such workflows now stop until a name is changed. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_a_name_that_a_step_has_used_inside_is_not_free`.

## old-code-passes-a-failed-patched-step

**Old code passed a patched step that had failed**

**Found by:** A model acting as tester.

**How it showed:** New code took a fee and lost the answers. Old code then went on, and a cancel never refunded the fee.

**Cause:** A closed claim halted no code.

**Fix:** [Every call has a claim, which binds the code](../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.

## old-disk-of-the-first-sequencer-halts-other-nodes

**The first sequencer's old disk halted the other nodes**

**Found by:** a model testing the sequencers.

**How it showed:** A disk from before the cluster grew reached the storage nodes and engines 4 s before it reached the other sequencers. All of them,
and one sound sequencer, halted.

**Cause:** It had [elected itself](clients.md#first-sequencer-forks-after-a-power-cut), and every node halted on the word of any one sequencer that was a
voter.

**Fix:** It gets no consent, so it isn't elected. And a node that is served, or votes, [ignores another
history](backups.md#old-hosts-overwrite-a-restored-cluster).

**Cost:** As in those two.

**Test:** `ItsDiskFromBeforeTheGrowthGivesNoFenceAndHaltsNoOne` and `OneOldSequencersWordHaltsNoNodeThatIsServed` in
tests/sim/stories/histories_test.cc.

## old-host-halts-the-moved-sequencer

**The old host of a moved sequencer halted the real one**

**Found by:** a model testing the operator's tools.

**How it showed:** The only sequencer had moved, and its old host booted. That process ran on, and at its next restart the real one halted as the twin.

**Cause:** It asks a storage node where the metalog has the sequencer, and [was told that node's old file](operations.md#seed-hands-out-its-old-addresses). No release had this bug.

**Fix:** The storage node names both endpoints, and the sequencer takes the metalog's.

**Cost:** None (reasoned).

**Test:** The case of this name.

## old-receiver-drops-a-blind-senders-signal

**An earlier SDK drops the signal of a reused ID, if the sender may not read**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** The model that fixed [old-receiver-drops-a-second-lifes-signal](workflows.md#old-receiver-drops-a-second-lifes-signal), as the limit of its fix.

**How it shows:** As there, when the sender's token may only append to the receiver. By reading, also when the receiver gets a record during each of four attempts, or when the signal has over 1 MB, so that two might not fit in a batch.

**Not fixed:** Such a sender can't learn what the checkpoint lists, and sending every signal twice would make old receivers take both. The shard would have to find and parse the checkpoint for each signal, which wasn't built. The bug ends with the upgrade.

**Cost:** None, since nothing was changed.

**Test:** The case of this name. It needs the git history.

## old-receiver-drops-a-second-lifes-signal

**An earlier SDK dropped the signal of a reused ID, and a new one took it**

**Found by:** The model that fixed [signal-of-a-reused-id-is-dropped](workflows.md#signal-of-a-reused-id-is-dropped), as the limit of its fix.

**How it showed:** Deposits of 10, 25 and 7 were credited as 10, 7 and 7. The SDK of a4a6fed took the 25 for a repeat and credited the 7. The new SDK replayed that step as the 25's, and took the 7 again.

**Cause:** The earlier release drops every ID that the receiver's checkpoint lists. The new one also goes by the sender's life, and no record says which of them ran.

**Fix:** One model argued that no fix exists, since a second life sees just what a first one does. A second refuted that: the receiver's checkpoint is kept, and lists the ID.
So the sender reads it. A listed signal goes twice in one batch, under its own ID with the mark `resent`, and under a random ID. An old receiver drops the first because it is listed, and a new one because it is marked. Both take the second.
The batch has a condition on the receiver, since a later checkpoint may no longer list the ID. The sender's history has just the usual record, so earlier SDKs go on with both workflows. [Some senders are left](workflows.md#old-receiver-drops-a-blind-senders-signal).

**Tried in vain,** on paper:

- [Moving](security.md#signal-token-halts-another-tenants-workflow) the signal, as the second model proposed. That leaves its own ID free. A twin that reads a later checkpoint, which no longer lists it, sends it there too, and even a new receiver takes both.
- Letting new receivers take the first of the two records. The releases then copy different records before a checkpoint, and one's copy spoils the other's count of the backlog.
- A checkpoint that remembers a workflow's signal names format 4. That stops earlier SDKs at all such receivers, and doesn't help where they wrote the checkpoint.
- The new SDK passes over the signal too, and appends it again. Signals would then leave the log's order, long after any upgrade.
- The new SDK takes it only where no run has passed, as with a patch. A checkpoint's backlog can't express a signal that was skipped.

**Cost:** Once the log has been trimmed, each batch of a workflow's signals takes one more read. If the receiver has lost records, the sender also reads its current round and its checkpoint, as each of the receiver's runs does (reasoned).
With 10,000 listed IDs and a round of 500 records, a Python workflow that sends one signal took 118 to 178 ms in place of 89 to 108. With a small checkpoint or none, noise hid the difference. That is measured, three times each by turns, on an overloaded machine.

**Test:** The case of this name, which needs the git history. In all three SDKs, the two tests of a second life's signal in `tests/sdk/test_workflow_signals.py`.

## old-signal-is-counted-again

**A signal that is older than 10,000 others counts again**

**Found by:** A model acting as tester.

**How it showed:** After 10,500 deposits, checkpoints and a trim, a repeat of the first was taken.

**Why it stayed open in 0.5.0:** Telling every repeat from every new ID takes space that grows with their number. But the manual promises that a workflow with checkpoints can live for ever, and no trim would free that space. At 100 signals a second, the digests alone take 138 MB a day, so a tenant with a quota would at last have all its appends refused.

One fix was built, in blocking Python. A checkpoint appended the digests that it forgot to a second held tag, and each run looked its round's signals up there. The repeat was ignored, and runs were no slower on a busy machine (medians of 106 ms against 144 ms, measured once). But the second tag stayed held after a forced cancel. By reasoning, it would also outlive an erasure, and a run on the SDK of 0.4.0 would count a signal that its twin ignores. Those faults could be mended, and the growth can't, so it was dropped.

A second fix, in TypeScript, kept every digest in the checkpoint, which has none of those three faults. The case passed. In a run of 40,000 deposits the record outgrew its limit, and every run failed. Splitting it would leave each run to read all digests, and each checkpoint to write them, which is the growth that checkpoints are there to end.

An operator who wants that trade can make it: a repeat is also refused for as long as `retention.ids` after the first has been trimmed.

**Fix.** See [chosen-ids](../chosen-ids.md).

**Test:** The case of this name.

## one-helper-thread-stops-a-workflow

**One helper thread stopped a workflow**

**Found by:** A model acting as tester.

**How it showed:** Steps that a thread made in turn were refused, and so was `context.cancelled` under `asyncio.to_thread`. No release had this.

**Cause:** Every second thread was refused, and `cancelled` asked for the current task.

**Fix:** Only operations that overlap are refused, and `cancelled` needs no task.

**Test:** The case of this name.

## one-odd-signal

**A signal with the field `workflow_format` halted its receiver**

**Found by:** A model testing workflows on real processes.

**How it showed:** From the second checkpoint on, every run and `show` said that the history needs a newer SDK.

**Cause:** A run reads from the tag's start as round 0, and took in the whole page. A later round's copy of the signal didn't look like a copy there, so its
field was taken for the history's format.

**Fix:** A round takes in nothing past its checkpoint, and other rounds' records don't count for the format.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_signal_cannot_ask_for_a_newer_format`, in all three SDKs.

## one-signal-hangs-an-async-client-for-good

**One signal could hang an `AsyncClient` for good**

**Found by.** a model trying to break [the fix for garbled appends](workflows.md#python-signal-corrupts-data).

**How it showed.** A handler's exception struck at the entry of the callback that sends a turn's calls, before its `try`. Later calls were never sent, and never timed out.

**Cause.** Only that callback reset the count by which it is scheduled. A lost alarm would have latched in the same way.

**Fix.** No single callback is relied on. A turn's first call sets the alarm, which also does that callback's work, and every alarm is set twice.

**Cost.** A second timer whenever the alarm moves (reasoned). After a lost callback, calls wait for the alarm, at most half of the silence limit.

**Test.** `test_a_callback_that_never_begins_strands_no_call` in `tests/sdk/test_interruptions.py`.

## orphans-outcome-reaches-the-next-parent

**An old child's outcome reached the next parent of that ID**

**Found by:** A model acting as tester.

**How it showed:** Ada's order was forgotten while its child went on. Bob's order used the ID again, and completed with Ada's payment.

**Cause:** The ID of a child's note depends only on the two workflows' IDs and the round.

**Fix:** The old child must have ended before the new one can start, so its note is there by then. Such a start asks for a note with another ID. Putting the parent's life into every note's ID would have changed the format of all children.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## patch-outlives-old-codes-step

**A workflow keeps a patch though old code recorded the step**

**Found by:** A model that tried to break [the announcement of patched steps](cancels.md#patched-step-lands-after-old-codes-refund), at 87bb190e.

**Promise:** If old code takes its path before the new one has recorded anything there, the workflow loses the patch.

**How it shows:** A step `quote` gives cents under a patch, and euros without. The new step failed, and the deploy was rolled back. Old code recorded 25, and waited.
When the new code was back, `patched` was true, and the workflow charged 25 cents for 25 euros. All three SDKs do so, with no error.

**Cause:** 47f9f82d. The patch's record goes with a run's next one. That used to be the step's outcome, and is now its `begun/`, which precedes the function.
A replay drops a patch only if some record doesn't fit. Both paths use the same name here, as the manual advises for a step whose effect must not be repeated.

**Earlier code:** The Python SDKs of that commit's parent and of a4a6fed are right.

**Fix.** 47f9f82d is undone, since it made more harm than it ended.

**Cost.** [Its bug](cancels.md#patched-step-lands-after-old-codes-refund) is open again.

**Test.** The case of this name, which fails at 47f9f82d.

## patch-recorded-after-old-code-passed-it

**A patch was recorded after old code had passed it**

**Found by:** A model testing workflows on real processes.

**How it showed:** A run of new code was slow, and old code got the next call. The history ended up with the old step, the patch and the new step, and neither
code could go on.

**Cause:** When the condition of its append failed, the run sent the patch and the step again without one, though it had just read that the point was passed.

**Fix:** In a round with a patch, a run checks its code after each conflict, and keeps the condition. After a mismatch it [replays without the
patch](dispatcher.md#rolling-deploy-of-a-patch). After eight conflicts in a row it goes without the condition, so that steady signals can't starve it.

**Cost:** Up to eight more round trips for an append that races with signals. A history that already has both paths stays halted. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_of_two_paths_that_run_at_once_only_one_is_recorded`.

## patched-child-is-started-beside-the-old-path

**A patched child was started beside the old path**

**Found by:** A model acting as tester.

**How it showed:** New code started a child that charges, and died. Old code then charged too.

**Cause:** A plain start had no claim.

**Fix:** [Every call has a claim, which binds the code](../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.

## patched-is-true-past-a-running-charge

**`patched` was true past a running charge**

**Found by:** A model acting as tester.

**How it showed:** A deploy lowered a price, and killed a run that had charged 100. The refund was 60.

**Cause:** `patched` ignored claims.

**Fix:** [A claim lists its run's patches](../claims-bind-the-code.md), and makes any other false.

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.

## plain-input-passes-for-a-workflow

**A held tag with a record named `input` was listed as a running workflow**

**Found by** a model following the manual as a new user.

**How it showed.** `workflow.unfinished` gave a plain tag as `running`, and so did `show`. A program that resumes what it lists would have run a workflow there.

**Cause.** The SDKs went by the request ID alone. [The server's fix](cancels.md#forced-cancel-releases-a-plain-tag) had left them out.

**Fix.** They apply the server's rule: an input names its format, or has nothing but its value.

**Cost.** None. A plain record that is `{}` or has only `value` can't be told from an input of format 1.

**Test.** `test_a_record_with_the_id_input_makes_no_workflow` in `tests/sdk/test_busy_tags.py`, and its twin for Node. Both run on a real cluster, and failed without the fix.

## plain-record-halts-a-workflow

**A plain record with an unlucky ID halted a workflow**

**Found by:** A model that followed the manual as a user.

**How it showed:** A scanner appended a record with the ID `checkpoint`, `refused/1` or `deadline/1` to a shipment's tag. Every later run failed.

**Cause:** The SDKs took a record for their own by its ID alone, and no page for users reserved those IDs.

**Fix:** A checkpoint, timer, refusal or move that lacks its fields is passed over. If it has the ID that the round's checkpoint needs, that one gets a leading
zero. A run whose own record's ID is taken in another way says so. The manual names the IDs.

**Cost:** Timers and checkpoints are parsed once more. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_plain_records_with_the_sdks_ids_are_passed_over`, in all three SDKs.

## plain-result-ends-a-trimmed-workflow

**A plain `result` ends a workflow whose first round is trimmed**

**Found by:** The model that fixed [the general case](workflows.md#plain-result-ends-a-workflow), as the limit of its fix.

**How it shows:** A workflow made a checkpoint, and a trim took its input. A program appended `{"lab": "passed"}` to its tag under the ID `result`, and the workflow counted as completed.

**Cause:** The shard knows a workflow's tag by its `input`.

**Fix.** The tag's hold remembers that it is a workflow's, and the shard refuses the record by that. [Whose hold it is](../whose-hold.md) has the design.

**Test.** The case of this name, which failed before.

## plain-result-ends-a-workflow

**A plain record with the request ID `result` ends a workflow**

**Found by:** A model reading the SDKs' workflow code.

**How it shows:** A program appended `{"lab": "passed"}` to a waiting workflow's tag under that ID. The workflow counted as completed with null, and refused its signal.

**Cause:** Shards, dispatchers and SDKs all know a workflow's end by that ID alone.

**Fix:** The shard refuses it as `invalid`. A real result releases the hold, or is of release 0.2.0 and has one of three forms. Any other record with that ID is refused if the tag keeps an `input` that has a `workflow_format`.
Tags that are no workflows may use both IDs as before. [A record that has such a form](workflows.md#plain-result-that-looks-real-ends-a-workflow) was fixed later, and [one case is left](workflows.md#plain-result-ends-a-trimmed-workflow).

**Tried in vain:** On paper, passing over the record. The real result needs the same ID, and earlier SDKs know the end by it alone.

**Cost:** A lookup and a read of the input, only for such a record (reasoned).

**Test:** The case of this name, and `Requests.APlainResultIsRefusedOnlyOnAWorkflowsTag`.

## plain-result-that-looks-real-ends-a-workflow

**A plain `result` that looked like a real one ended a workflow**

**Found by:** The model that fixed [the general case](workflows.md#plain-result-ends-a-workflow), as the limit of its fix.

**How it showed:** A program appended `{"value": "passed"}` to a waiting workflow's tag, under the ID `result`. The workflow counted as completed with that value.

**Cause:** The SDKs of 0.2.0 end a workflow with that ID, that form and no release, so the shard took every such record. It was argued that no fix exists, since the shard gets the same request in both cases.
The engine doesn't: 0.2.0 has only the undated `Append`, and every later client sends a `DatedAppend`, or a `PassedAppend` for HTTP.

**Fix:** The engine tells the shard which it was, and only an undated append gets that exception. The mark is a value of `upto`, which such an append has no use for, so no message has grown.

**Left:** A plain record from a client of 0.2.0, or one that releases the tag. Those are the very requests with which SDKs end a workflow. [A trimmed workflow](workflows.md#plain-result-ends-a-trimmed-workflow) is open too.

**Cost:** A program that ends a workflow by hand must release the tag, as the format has said since holds exist. Four tests did so without, and now release. Nothing else (reasoned).

**Test:** The case of this name, `Requests.APlainResultIsRefusedOnlyOnAWorkflowsTag`, and `Requests.AnUndatedResultEndsAWorkflowIfTheEarliestSdksMayHaveWrittenIt`.

## python-fork-during-a-handshake-hangs-the-child

**A child that is forked during a Python client's TLS handshake or lookup hangs**

**Found by:** Reading, as what [the first fix](workflows.md#python-fork-while-connecting-hangs-the-child) left. It had never been seen.

**How it shows:** One thread made the program's first call, and another forked within 3 ms. Over TLS, one of the first two children hung in each of three runs. By a host name, the 9th and the 156th did, and none of 300 in the third run (measured).

**A wrong guess:** that more connections would show it sooner. With three threads that connected without pause, 3,000 children were all answered. The libraries seem to hold their locks for long only while they set themselves up.

**Cause:** Python lets other threads run while OpenSSL makes a context, loads a CA file, makes a session or shakes hands, and during `getaddrinfo`. The child inherits [the locks that those hold](workflows.md#cpp-fork-while-connecting-hangs-the-child).

**Fix:** As in C++, a fork and such a stretch wait for each other. The first attempt left out the making of the context, and every first child still hung.

In both languages a fork now waits for a lookup to its end, where C++ gave up after 2 s. A lookup takes the resolver's locks again as it ends, so giving up left a window. Only a limit of a minute remains, against deadlocks with other libraries' handlers. The fork waits for lookups before it holds up any handshake, so calls on other connections go on.

**Rejected, by reasoning:** A resolver without locks, such as c-ares, would ignore the system's name services. A helper process for lookups must itself be forked.

**Cost (reasoned):** While name servers are silent, a fork waits until the resolver gives up, and new lookups wait for that fork. Requests on an open connection pay nothing.

**Limit:** C code that forks without running Python's hooks doesn't wait.

**What that left:** One child in 16,400 still hung in `getaddrinfo`. The lookup's thread takes the resolver's lock once more as it exits, and Python's `join` returns before that, unlike C++'s. Forks that were aimed at that moment hung 5 times in 44,800. A fork now waits until the kernel no longer lists the thread, and then none of 87,300 hung (all measured). A thread that never exits would do too, but newer Pythons warn at each fork of a process that has threads.

**Test:** The case of this name, which failed before, `Fork.WaitsLongerForASlowLookup`, and `test_a_fork_waits_until_the_thread_of_a_lookup_is_gone`.

## python-fork-while-connecting-hangs-the-child

**A child that is forked during a Python program's first call hangs**

**Found by:** A model that looked for [the C++ client's mistake](workflows.md#cpp-fork-while-connecting-hangs-the-child) elsewhere.

**Promise:** After a fork, the child makes its own connections.

**How it shows:** One thread made the program's first call, and another forked within 4 ms. Under Python 3.11, most children's calls hung past their timeout. With a host name they failed instead.

**Cause:** The first `getaddrinfo` imports `encodings.idna`, even for a numeric address (`_resolve` in `_socket.py`). The child's stack showed it waiting for that module's import lock, which the lost thread holds.

**Fix.** The SDK imports that module itself. A fork during another thread's lookup of a name or TLS handshake may still inherit [a library's lock](workflows.md#cpp-fork-while-connecting-hangs-the-child). That wasn't tried in Python.

**Cost.** About a millisecond at import, which the first call used to pay (reasoned).

**Test.** The case of this name, which failed before.

## python-signal-corrupts-data

**A signal handler's exception garbled an append**

**Found by.** a model testing the clients.

**How it showed.** A handler raised `TimeoutError`, as a deadline by `SIGALRM` does, while a 1 MiB append was partly sent. In one run 9 of 12 appends stored other data than they were given, and 3 of those were acknowledged.

**Cause.** Python runs a handler between any two lines. It raised after `send` and before the queue was advanced. The SDK took every `OSError` for the socket's own, swallowed it, and sent the same bytes again in the middle of the record. `AsyncClient` also went on using its connection after any other exception, since the loop only logs those.

**Fix.** Wherever the SDK catches an exception, it first looks at the traceback. One that has passed through code which the SDK didn't call is a handler's, and is raised on. After any exception, both clients drop the session and its connections. `AsyncClient` fails its pending calls as `unavailable`, with the outcome `unknown` for those that change the log. It finds them in a set that an operation leaves only after its caller has been answered.

**Cost.** One more coroutine frame and a set's entry for each call (reasoned). An exception that strikes before a callback of the SDK has begun [loses that callback](workflows.md#one-signal-hangs-an-async-client-for-good), and garbles nothing.

**Tried in vain.** Telling the two apart by `errno`: a handler may raise `TimeoutError(errno.ETIMEDOUT, ...)`, and a `ValueError` has none.

**Test.** `tests/sdk/test_interruptions.py` raises at each line that an append passes, in both clients.

## race-of-finished-tasks-changes-its-winner

**A race between finished tasks had another winner in each run**

**Found by:** A model acting as tester.

**How it showed:** About half of 20 shipments booked one carrier and paid another. They took `done.pop()` or the first of `as_completed` after all quotes had come.

**Cause:** asyncio keeps futures in sets, which go by addresses in memory.

**Fix:** A workflow's tasks hash by their number in the run, and so do the futures of `gather` and `shield`. `gather` makes its future without asking the loop, so `_set_orders.py` gives that class a hash, which is the usual one outside workflows. A deploy that makes more tasks before such a race may still change its winner.

**Test:** The case of this name, and `Races` in `tests/sdk/test_workflow_drops.py`.

## record-in-cluster-tag-stops-workflows

**One record in a dispatcher's tag stopped a partition's workflows**

**Found by:** a model testing tokens and tenants.

**How it showed:** After a plain append of `hello` to a table's tag and a restart, no workflow of that partition ran, and `status --check` passed.

**Cause:** Any client could append there. The tag's last record named no table, and the partition tried to load it for ever.

**Fix:** [The prefix is closed](security.md#signal-token-ends-workflows). A last record that is no piece now means that there is no table, so a census finds
the workflows, and the next table follows that record.

**Cost:** None beyond that.

**Test:** `StoredForgery` in tests/dispatcher/forgeries_test.cc.

## renamed-running-step-charges-twice

**A step that is renamed while it runs is made twice**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by.** The property test of changed code, before the previous release. The manual has warned of it since, and the case now shows it on real processes, in all three SDKs.

**Promise.** Changed code that doesn't fit a workflow stops before any new effect.

**How it shows.** A slow charge outlasts its call, and the next call reaches code in which the step has another name. That has another key, so the bank books both.

**Cause.** A step leaves no record until it has an outcome, so the new code fits the history.

**Not fixed.** A record before each step would show it. [That was built for patched steps, and undone](cancels.md#patched-step-lands-after-old-codes-refund): a step that hangs looks like one that has failed, so
such a record also halts every workflow whose faulty step a deploy takes out. A key that leaves the name out would change the keys of unfinished workflows.

**Built for all steps, and not kept.** The Python SDK appended `calling/NONCE` with the step's name before each call, and `threw/NONCE` after one that failed. Code that didn't reach a step with an open call stopped with `HistoryMismatch`.
Rounds with a patch were left out. On real processes the case then passed with both Python clients, and so did the two cases that undid the earlier attempt. But this went wrong, and is right today:

1. A deploy adds a step `mail` after the last record, `charge`, as the manual allows without a patch. `mail` hangs, and its process is killed.
2. The deploy is rolled back, and the order is cancelled.
3. Old code stops at every run, since it has no `mail`. The charge is never refunded.

The history is that of a rename: one open call, and code that begins another step in its place. So no rule on it can stop the one and let the other go on. It would also have doubled a step's appends.

**Cost.** None, since nothing was changed.

**Test.** The case of this name.

## renamed-step-charges-twice-after-a-timeout

**A renamed step charged twice after a timeout**

**Found by:** A model acting as tester.

**How it showed:** A charge had its effect and timed out. A deploy renamed it, and the bank booked it again.

**Cause:** A closed claim was taken for a call without effect.

**Fix:** [Every call has a claim, which binds the code](../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.

## restart-counts-a-repeated-signal-twice

**A restart counted a repeated signal twice**

**Found by:** a model acting as a tester.

**How it showed:** A deposit from before a checkpoint was credited again by the copy.

**Cause:** The copy lacked the checkpoint's memory of signals.

**Fix:** [A restart copies a prefix](../restarts-copy-a-prefix.md). Such a restart is refused.

**Cost:** A workflow that got a signal before its last checkpoint can't be restarted.

**Test:** `Copies.AreRefusedIfACheckpointRemembersSignals` in tests/dispatcher/history_copy_test.cc.

## restart-goes-on-past-a-refunded-charge

**A restart went on past a refunded charge**

**Found by:** a model acting as a tester.

**How it showed:** One undo failed for good, and the charge was refunded. After a fix of the code, a plain restart delivered the parcel unpaid.

**Cause:** The restart chose the failed undo, and a copy from an undo kept the undone steps.

**Fix:** [A restart copies a prefix](../restarts-copy-a-prefix.md). The cut is never later than the first undone step.

**Test:** `Copies.NeverHaveARefundedChargeThoughAnotherUndoHasFailed` in tests/dispatcher/history_copy_test.cc.

## restart-of-a-released-history-charges-twice

**Restart of a released history charges twice**

**Found by:** a model acting as a tester. This is its report.

D15. `restart-gives-an-inner-step-in-doubt-a-new-key` and `restart-takes-the-patched-path-and-charges-twice` both still charge twice if 0.4.0's SDK ran the failed workflow. Rule 2 says to refuse such a history "if a step in doubt has claims without `patches`", but `Copier::check_prefix` only refuses formats below 5. The inner step has no claim, so it gets a new key, and the copied closed claim lacks `patches`, so the SDK takes it as void. Suggested fix: refuse. Or give the copied claim `"patches":[]`, and let steps within a resumed step derive their keys from the original's ID.

**Fix and test:** They are those of [restart-gives-an-inner-step-in-doubt-a-new-key](state.md#restart-gives-an-inner-step-in-doubt-a-new-key). The case of this name passes.

## restart-of-an-old-workflow-charges-twice

**A restart of an old workflow charged twice**

**Found by:** a model acting as a tester.

**How it showed:** Under 0.3.0 a workflow failed while its charge was under way. The refusal named only the harmless step, and the forced restart charged under a new key.

**Cause:** That release recorded no calls, so the copy knew nothing of the charge.

**Fix:** [A restart copies a prefix](../restarts-copy-a-prefix.md). An older history is refused unless its first claim precedes the cut.

**Test:** `Copies.AreRefusedIfAReleaseWithoutClaimsRanUpToTheCut` in tests/dispatcher/history_copy_test.cc.

## restart-repeats-a-signal-to-itself

**A restart repeated a signal to itself**

**Found by:** a model acting as a tester.

**How it showed:** The copy took a signal twice that the workflow had sent to itself.

**Cause:** It was copied as a received signal, and the copy sent it again under its own ID.

**Fix:** [A restart copies a prefix](../restarts-copy-a-prefix.md). Before the cut, such a signal rules the restart out. After the cut it is left out.

**Test:** `Copies.NeverHaveASignalThatTheWorkflowSentToItself` in tests/dispatcher/history_copy_test.cc.

## restart-takes-the-patched-path-and-charges-twice

**A restart took the patched path, and charged twice**

**Found by:** a model acting as a tester.

**How it showed:** A charge failed in doubt, and a deploy replaced it under `patched`. The forced restart charged on the new path too.

**Cause:** The copy had nothing that showed that the workflow had passed that point.

**Fix:** [A restart copies a prefix](../restarts-copy-a-prefix.md). A step in doubt keeps one closed claim, which binds the code.

**Test:** `Copies.HaveOneClosedClaimAndTheKeyOfEachStepInDoubt` in tests/dispatcher/history_copy_test.cc, and the case of this name in tests/cases.

## retry-hands-a-self-run-workflow-over

**A retry handed over a workflow that its own process ran**

**Found by:** a model acting as a tester.

**How it showed:** After a retry, the cluster called other code for a script's workflow, which charged and ended it.

**Cause:** Any workflow with a checkpoint passed for one that the cluster runs.

**Fix:** A retry goes by the checkpoint's `started`, or by the start itself.

**Test:** `Requests.ARetryDoesNotHandOverAWorkflowThatHasMadeACheckpoint` in tests/dispatcher/requests_test.cc.

## retry-resets-a-waiting-workflows-idle-time

**A retry reset a waiting workflow's idle time**

**Found by:** a model acting as a tester.

**How it showed:** After `retry_all`, a search for idle workflows missed all the stuck ones.

**Cause:** The extra run suspends again, and every suspension counted as activity.

**Fix:** Of suspensions between which lie only retries and failures, and no timer's end, the oldest counts. The tables keep a lower bound, and the history decides.

**Test:** `Finding.ARetryOfAWaitingWorkflowIsNoActivity` in tests/dispatcher/finding_test.cc.

## reused-id-drops-a-charge

**A reused ID drops a charge**

**Found by:** A model acting as tester.

**How it showed:** Two orders had one ID and no `key=`, with a forgetting in between. The bank took the second charge for a repeat.

**Why it stayed open in 0.5.0:** Take a backup B. In one future an order runs and is forgotten, which gives the state S. In another, other work is forgotten, and gives the same S. In the first, an order that starts in S needs other keys than one that starts in B. In the second, an order starts in S, B is restored, and the order is started again, which needs the same keys. No rule does both (reasoned). Only the caller knows, and says so with `key=`.

A second model checked this. The argument leaves out that the two orders have different inputs, so it tried a digest of the input as the default key. The case passed. But an order whose input has a time in it was charged twice when it was started again after a restore, as the manual says to. And two orders with the same input would still share their keys. Refusing the second start needs the same knowledge as giving it other keys.

A third attempt took the trim point as the default key, which differs after any forgetting and doesn't depend on the input. The case passed. But an order whose start was repeated after the forgetting was charged twice, where today its keys prevent that.

**Fix.** See [chosen-ids](../chosen-ids.md).

**Test:** The case of this name.

## second-crash-loses-the-calls-of-moved-workflows

**A crash lost the calls of workflows that had moved**

**Found by:** A model acting as tester.

**How it showed:** An engine came back and took its partitions, while the other still had eight calls open for them. That one was then killed, and a limit of eight had 13 calls.

**Cause:** The search covered only the partitions that moved after the loss.

**Fix:** It also covers those that moved within a timeout before it, but for the workflows that the searcher is calling itself.

**Test:** `Limited.ADeadDispatchersCallsCountThoughTheirPartitionsHadMovedBefore`, and the case of this name.

## second-run-fails-a-long-step

**A second `run` failed a long step**

**Found by:** A model acting as tester.

**How it showed:** A charge with `attempts=1` took 70 s. After 60 s, a second process failed it and refunded.

**Cause:** A run without a dispatcher has no timeout, but its claim had one of a minute.

**Fix:** Such a run renews the timer every 15 s during the call. Code that blocks its event loop for a minute still looks dead.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.

## served-workflow-ignores-its-name

**A served function ran whatever name the start gave**

**Found by:** A model that followed the manual as a user.

**How it showed:** A workflow that was started with `--name refund` was run to its end by the function `ship`.

**Cause:** Only `workflow.run` compared names.

**Fix:** A handler compares the name with the function's own, but for case and underscores. It does so only before the workflow's first step or suspension, so
that running ones go on. It passes a function without a name, and a workflow that `run` named and handed over.

**Cost:** A decorator or a minifier that renames the function now stops named starts, with an error that says so. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_a_served_function_must_have_the_name_that_the_start_gave`.

## signal-after-the-last-poll-stays-untaken

**A signal after the last poll stays untaken**

**Found by:** A model. It is open.

**How it showed:** A till drained its deposits, and booked the sum in a step. A deposit during that step was accepted, and the till completed without it.

**Why it is open:** While the step runs, the history is [that of a loop which will poll again](workflows.md#awaited-child-drops-accepted-signals), so the signal can't be refused.

**Tried:** The signal must be refused or taken, and both were built in Python.

| fix | what broke |
| --- | --- |
| `workflow/closed` goes with the step's claim. | The case passed. But a till that waits for a deposit after the same step had that deposit refused, and timed out. |
| The timeout is taken back past the step. | Every run failed, since the step's record says how many waits preceded it. That check is needed: the step has booked a sum without the deposit, and its key lets it book no other. |

So no fix exists. Only the code after the step says whether the signal is wanted, and it can't run before the step has ended. The signal isn't lost, since `show` lists it.

**Test:** The case of this name, which is expected to fail.

## signal-digests

**One of two signals whose IDs hashed alike was dropped**

**Found by:** A model testing workflows on real processes.

**How it showed:** Two IDs whose keys agree in 64 bits, from a search of three minutes, were both accepted. The workflow got one, and didn't list the other as
untaken.

**Cause:** A repeat was recognised by 16 hex digits of the key.

**Fix:** It is recognised by all 32. A checkpoint keeps the first halves where earlier SDKs read them, and the second halves in `signal_tails`.

**Cost:** A checkpoint grows by 16 bytes for each remembered signal, up to 160 KB. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_an_id_whose_key_begins_like_an_earlier_one_counts`, in all three SDKs.

## signal-ids-crowd-out-a-checkpoints-state

**The IDs of signals left a checkpoint no room for its state**

**Found by:** A model testing workflows on real processes.

**How it showed:** An account with a state of 900,000 bytes made three checkpoints. The fourth failed with `too_large` at every run.

**Cause:** The digests of up to 10,000 signals, and the backlog, shared one record with the state.

**Fix:** A checkpoint that doesn't fit is split: the digests and the backlog go into a record of their own, in the same batch.

**Cost:** A split checkpoint has format 4, so earlier SDKs leave that workflow to newer ones. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_the_ids_of_signals_leave_a_checkpoint_room_for_its_state`, in all three SDKs.

## signal-of-a-reused-id-is-dropped

**The signals of a workflow whose ID was used again were dropped**

**Found by:** A model testing workflows on real processes.

**How it showed:** A payment signalled an account, was forgotten, and was started again with another amount. If the account had made a checkpoint, `signal` gave
true and the deposit vanished. Otherwise the payment failed at every run.

**Cause:** A signal's ID depends only on the sender's ID, round, count and event. The receiver, or its shard, took the second payment's for a repeat.

**Fix:** A signal names the number of its sender's input as `life_SEQ`, with the value null, which earlier SDKs take for no field. Receivers count repeats by
ID, sender and life. While the receiver still has the first record, the signal [moves](security.md#signal-token-halts-another-tenants-workflow) to another ID.

The random orders of `tests/sdk/test_books_property.py` found one more way. If the receiver has released the first record since the last trim, the shard refuses the ID
as `trimmed` until the next. The signal moves then too.

**Cost:** About 20 bytes for each signal. Reasoned. A receiver that an earlier SDK runs needed [a fix of its own](workflows.md#old-receiver-drops-a-second-lifes-signal).

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_workflow_whose_id_is_used_again_signals_again`, in all three SDKs.

## signal-retry-by-another-way-fails

**A signal's retry failed if it came by another way**

**Found by:** a model testing workflows.

**How it showed:** An SDK's signal was repeated by the command line and over HTTP, with the same ID, event and value. Both failed with `id_reused`,
and a sender that then takes a new ID would pay twice.

**Cause:** The server and the SDKs spell the same JSON differently, and only the SDKs compared it after `id_reused`.

**Fix:** The server reads the first record then, and compares its event and value as JSON.

**Cost:** One read after `id_reused`. A token that may only signal can't make that read, here as in the SDKs, so its retry must come the same way.

**Test:** `Requests.ASignalThatAnSdkHasSentMayBeRepeatedInAnotherSpellingButNotChanged` in tests/dispatcher/requests_test.cc.

## signal-to-a-tag-with-a-record-is-not-held

**A signal to a tag that had a record wasn't held**

**Found by:** a model testing workflows.

**How it showed:** An order named a shipment's tag as a further tag. A payment's signal was accepted, a trim took it, and the shipment then couldn't
start.

**Cause:** A signal is appended with "hold if new", which held only a tag that had no record at all.

**Fix:** The primary holds the tag for a `signal/` record whenever it is unheld and has no `input`. The checker allows for that.

**Cost:** One more lookup by ID for a signal to an unheld tag (reasoned).

**Test:** `Requests.ASignalHoldsATagThatHasOtherRecordsUnlessItsWorkflowHasBegunWithoutAHold` in tests/dispatcher/requests_test.cc.

## signalled-failing-workflows-delay-healthy-ones

**Failing workflows that got signals delayed healthy ones**

**Found by:** a model testing workflows.

**How it showed:** 48 workflows hung in a step and went on getting signals. With 8 places and a timeout of 2 s, each healthy workflow took 10 s in
place of 0.1 s.

**Cause:** Any note put a workflow into the queue of the healthy, whatever its failures.

**Fix:** A note still ends the backoff, but a workflow with failures stays in the retries' queue. Only `workflows retry` moves it.

**Cost:** A signal or a cancel reaches a failing workflow only in its turn among the retries.

**Test:** `Dispatched.SignalsDoNotPutFailingWorkflowsAheadOfThoseThatAreWell` in tests/dispatcher/oversights_test.cc.

## slow-attempt-counts-against-the-next-workflow

**A slow failed attempt counted against the next workflow of its ID**

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** Ada's hung charge failed at last. Bob's shipment, with the same ID, then failed for good without a call of the bank.

**Cause:** An attempt's record has no condition, and the read that would notice the forgetting came after it.

**Fix:** The append is [dated from the run's last read](workflows.md#frozen-run-starts-a-forgotten-child-again).

**Cost:** [The same](workflows.md#frozen-run-starts-a-forgotten-child-again).

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_its_failed_attempt_doesnt_count_against_the_next_workflow`.

## stale-run-takes-another-branch

**Two runs disagreed on a signal whose receiver was erased**

**Found by:** A model testing workflows on real processes.

**How it showed:** One run got true from `context.signal`. The receiver was erased and trimmed. A frozen twin then got false, and refunded.

**Cause:** A signal looked for its tombstone only before it was sent. The read after the refusal brought the tombstone, and the refusal was recorded anyway.

**Fix:** A tombstone that a run reads stands for the first signal that it has queued for that receiver, as it would in a replay.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_it_agrees_on_a_signal_whose_receiver_was_erased`.

## start-says-not-applied-after-the-workflow-ran

**The SDKs' `start` said `not_applied` after the workflow had run**

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** The answer to a start was lost, the shipment ran and was trimmed, and the engine went out of reach. `start` raised `unavailable` with
`not_applied`.

**Cause:** After a refusal whose outcome was unknown, the next read's error was raised with its own outcome.

**Fix:** Whatever the call raises keeps the doubt of its earlier refusals.

**Cost:** None. Reasoned.

**Test:** `test_a_start_keeps_the_doubt_of_its_append` in `tests/sdk/test_workflows.py`, and its twin in `node_workflows.js`.

## started-workflows-swell-engines

**Starts with many further tags swelled engines**

**Found by:** a model testing tenants and memory.

**How it showed:** 60,000 records with the ID `workflow/start` and 31 long further tags left an idle engine at 488 MiB, also after a restart.

**Cause:** The table kept every further tag of a start as a parent: 8 KB for each workflow.

**Fix:** It keeps the first, which is the only one that a child's start has. Saved tables are cut down as they load. The same flood leaves 52 MiB
(measured).

**Cost:** None. The table still grows with the number of unfinished workflows, on top of `engine.memory`, as the manual now says.

**Test:** `Forgeries.ATableKeepsOneOfAStartsFurtherTags` in tests/dispatcher/forgeries_test.cc.

## steady-signals-make-a-workflow-drain-its-backlog-for-ever

**Steady signals made a workflow drain its backlog for ever**

**Found by:** A model acting as tester. No release had this.

**How it showed:** A workflow ended by draining positions, which came ten times a second, and then 500 scans. It took those scans again and again, and its history grew without end.

**Cause:** [Taking a timeout back](workflows.md#drained-workflow-drops-accepted-signals) voids all later waits, so each replay appended 500 verdicts again. By then the next position had come.

**Fix:** A wait whose signal came before the newest taking back needs no verdict, since every run that may still go on has that signal. So a replay appends only for its timeouts and for new signals.
A sender can still be quicker than a replay. So after 100 takings back in a round, the result lists what is left as untaken, as release 0.4.0 did at once.

Closing the workflow at the first taking back was only reasoned. It would refuse the payment of [a replay that takes an order and goes on](records.md#taken-back-poll-times-a-later-wait-out).

**Test:** The case of this name, and `test_a_replay_appends_nothing_for_the_signals_that_had_come_before_it` and `test_a_sender_that_overtakes_every_replay_lets_the_drain_end` in `tests/sdk/test_workflow_ends.py`.

## steady-signals-starve-a-checkpoint

**Steady signals kept a checkpoint out**

**Found by:** A model testing workflows on real processes.

**How it showed:** The manual's account, at 3,000 deposits a second, made 0 to 5 of its 59 checkpoints while they came, and stood still for up to 20 s.

**Cause:** A checkpoint needed the condition that no record had come since the last read, and was tried in a loop with no way out.

**Fix:** After four conflicts it goes without the condition, and says which record it covers. Later signals and a later cancel belong to the next round.

The condition had two more jobs. It kept out a frozen twin's checkpoint, which would roll the state back once a trim has freed its ID. The
[date](workflows.md#frozen-run-starts-a-forgotten-child-again) does that now. And it kept a checkpoint from following a forced end, so the batch begins with a note, which
an ended or erased workflow refuses.

**Cost:** Such a checkpoint has format 4, so earlier SDKs leave that round to newer ones. Measured once, in the same case: all 59 checkpoints came in time.

**Tried in vain:** On paper: writing the state first, and retrying only a small record. It would still starve once signals come faster than a round trip.

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_steady_signals_dont_keep_a_checkpoint_out`.
`test_a_late_checkpoint_rolls_nothing_back_and_revives_nothing` checks the other two jobs.

## steady-signals-starve-a-start

**Steady signals kept a workflow from starting**

**Found by** a model that went through what the testers' reports had left to look at.

**How it showed.** Six threads signalled a workflow that hadn't begun. Python's `start` returned only when they stopped, after 12 s.

**Cause.** A start is conditional on the last record that it has checked, and was tried in a loop with no way out.

**Fix.** After four conflicts both SDKs take a date, look for an input once more, and append with that date and no condition, [as a checkpoint does](workflows.md#steady-signals-starve-a-checkpoint). The ID `input` then keeps a second start out, and the date does if that record is trimmed.

**The same elsewhere.** The command line, HTTP and every hand-over of a self-run workflow kept their condition. They now drop it after one conflict, and the shard decides: it refuses
[a start on a tag that has lost records](security.md#append-token-cannot-start-after-a-forgetting), and a hand-over of a workflow that has ended or hasn't begun.

**Cost.** One request for a date, after four conflicts (reasoned).

**Test.** `test_steady_signals_keep_no_start_out` in `tests/sdk/test_busy_tags.py`, and its twin for Node. Both run on a real cluster, and failed without the fix. For the rest, `test_steady_signals_keep_no_hand_over_out`, `Requests.SteadySignalsKeepNeitherAStartNorAHandOverOut` and `Requests.AHandOverWithoutAConditionNeedsAWorkflowThatGoesOn`.

## task-group-ends-a-branch-that-races

**A `TaskGroup` still ended refunds of tasks that didn't await the context directly**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** After a cancel, branches that raced two waits, or used `gather` or a semaphore in their handler, were never refunded.

**Cause:** The group's cancelling was [put off](cancels.md#first-cancelled-ends-other-branches-refunds) only at the context's own futures.

**Fix:** The group doesn't hear of a task's failure until every branch has had the cancel and no step is pending.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_branches_that_await_a_semaphore_or_a_race_compensate_too`.

## three-hung-calls-stop-a-step-for-good

**Three hung calls stopped a step for good**

**Found by:** A model acting as tester.

**How it showed:** The bank was back, and the process still refused to call it.

**Cause:** The bound on hung threads had no end.

**Fix:** A fourth call is made after eight timeouts, and each further pause is four times as long. A week's outage takes eight threads with the default timeout.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## trimmed-child-is-never-given-up

**A child that was released and trimmed was never given up**

**Found by:** a model testing workflows.

**How it showed:** An operator released a waiting child, and a trim took it. It stayed listed, and its parent waited for ever.

**Cause:** A dispatcher learned of a loss only from an erasure, a tombstone or a call. A release and a trim make no note, and the child refused
signals, so it was never called.

**Fix:** The answer that lists erasures also has the trim point. When that has moved, the dispatcher checks each workflow that started below it, by
reading its start or else its history. One that is gone is given up as an erased one is. Refusing `release` wouldn't have covered releasing appends
and `release --before`.

**Cost:** While trims go on, up to about 100 small reads a second for each dispatcher: it checks one workflow at a time, and rests four times as long
as it has worked. So with a million old workflows a loss may take hours to be noticed (reasoned). `ErasedTags` has one more field.

**Test:** `Forgetting.AWaitingChildThatWasReleasedAndTrimmedIsGivenUpAndOthersWaitOn` in tests/dispatcher/oversights_test.cc.

## typescript-null-signal-id-drops-signals

**Signals with the ID `null` counted once**

**Found by:** A model acting as tester.

**How it showed:** Two deposits were sent with the ID of a missing header. Both calls returned true, and one counted.

**Cause:** TypeScript drew an ID only for `undefined`, so both were `signal/null`.

**Fix:** `null` is no ID, as `None` is in Python, and nor is an empty string in either SDK. Objects and NaN, which collided in the same way, are refused. Numbers worked, and still do.

**Test:** The case of this name, and `tests/sdk/node_workflows.js`.

## typescript-own-signal-halts-the-workflow

**A signal to itself halted a TypeScript workflow**

**Found by:** A model acting as tester.

**How it showed:** The first run saw "sent, got", and every replay "got, sent".

**Cause:** The signal and its wait have one position, and the heap had no rule for ties.

**Fix:** The one that began first ends first, as in Python.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## typescript-replay-depends-on-other-workflows

**In TypeScript, a replay depended on the other workflows of its process**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Forty workflows were cancelled together, and went on with a refund that each would have dropped alone. Replayed one by one, 39 halted with `HistoryMismatch`.

**Cause:** One counter for the whole process said whether a rejection had woken the running code. And a step was dropped even if it had a record.

**Fix:** Each run knows which promise each of its reactions awaited, and whether that was rejected. A step that has a record always goes on.

**Cost:** An entry in a weak map for each `await`. Reasoned.

**Test:** The case of this name, and `tests/sdk/test_workflow_cancels.py`, `test_a_step_that_another_run_took_for_a_compensation_is_replayed`.

## typescript-shared-signal-is-quadratic

**Calls that shared an `AbortSignal` took quadratic time**

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** Starting 60,000 appends with one signal blocked the event loop for 15 to 20 s, and Node warned of a leak from 11 calls on.

**Cause:** Each call added a listener, and Node walks a signal's whole list for that.

**Fix:** A client has one listener for each signal, with the set of its calls.

**Cost:** None (reasoned).

**Test:** tests/sdk/node_only.js counts the listeners.

## unheld-run-starves-beside-signals

**An unheld run hardly advances beside steady signals**

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Harm.** With three senders that each send one signal after another, 8 of 50 steps are recorded in 20 s. Held, or with the previous SDK, all 50 take 2 s. The result needs the same luck, and the unheld history may be trimmed meanwhile.

**How often.** Every time (blocking Python; TypeScript has the same code).

**Cause.** dfeac0c. `_recorder.py:191-197` retries a conditional append without bound if `_needs_conditions()`, as does `append_now` (70-76).

**Previous release.** Right (`--old`).

**Fix.** The condition stood in for something that a date couldn't show. Now the shard refuses a dated append without a condition if the tag's `input` was kept at that date, and a forgetting has passed it since.
An unheld run therefore drops its condition after a conflict, as a held one does, while its date is no later than its input. Past that, the tag has lost records and takes no more signals.

**Cost.** One more lookup of an ID, only for an append that a forgetting has overtaken (reasoned). The first checkpoint of an unheld workflow keeps its condition, as in earlier releases.

**Test.** The case of this name, `test_steady_signals_stop_no_unheld_run` in `tests/sdk/test_busy_tags.py` and its twin for Node. For the other side, `unheld-run-writes-into-the-next-workflow` and `LateCalls.AStepOfAnUnheldWorkflowDoesNotReachTheNextWorkflowWithThatId`.

## unheld-run-writes-into-the-next-workflow

**A run of an unheld workflow wrote into the next workflow of its ID**

**Found by:** A model reading the SDKs' workflow code.

**How it showed:** With `hold=False`, a step's append lost its condition to a signal, and went again without one. While it was delayed, the tag was trimmed, forgotten and started again. The shipment to Lima got the label for Oslo.

**Cause:** Such an append is dated, and a shard refuses it if a trim has since taken its ID or a hold of its tag. Here there was neither.

**Fix:** An unheld workflow's own records always have a condition. Its input says `"hold": false`, so that every run knows. That starved runs, and [a rule in the shards](workflows.md#unheld-run-starves-beside-signals) now does most of the work.

**Cost:** Signals that come faster than a round trip keep such a workflow from recording, as they already kept it from a checkpoint. Reasoned. A late signal that it sends to another workflow can have no condition on the sender, and may still show in the next one's history.

**Test:** The case of this name, and `test_it_writes_nothing_into_the_next_workflow_if_its_own_is_unheld` in `tests/sdk/test_workflow_old_runs.py`.

## unrestored-node-serves-the-lost-history

**A node that was left out of a restore served the lost history**

**Found by.** a model testing the operator's tools.

**How it showed.** A cluster stopped within a second of a backup, and one storage folder wasn't restored. No node halted. Once that node was the primary, about 90 newly acknowledged records were gone, and their numbers had records of the lost history.

**Cause.** The anchor, by which a loop refuses a metalog that is older than its disk, was saved once a second, and a failure to save it was passed over. A checkpoint didn't wait for it. A boot believes a checkpoint's settled
length, so entries past the restored cut were never judged by their epoch, and the new history's batches for those offsets were dropped as repeats.

A purge had the same mistake. Its count waited for the anchor, but the zeros didn't, so the node could hide records that only the lost history had erased.

**Fix.** A checkpoint goes to disk, and a purge begins, only once the anchor covers the entries that it reflects. So a left-out node either halts, or has nothing of the lost history but batches that die with their epoch.

Deleting trimmed log, and switching to a rewritten held file, wait for a checkpoint, and so for the anchor. Discarding a shard doesn't, but leaves no more than an empty disk would.

This left two gaps: [a replica that is catching up](erasures.md#left-out-node-shows-an-erasure-that-was-taken-back), and [a bad anchor](workflows.md#left-out-node-without-its-anchor-serves-the-lost-history).

**Cost.** Reasoned: one more save of the anchor, three syncs off the loop, for each checkpoint, which may take that much longer. A loop that can't save its anchor makes no checkpoints, and in the end stops taking appends.

**Test.** `LeftOut.ItServesNoRecordOfTheLostHistory` and `LeftOut.ItServesNoErasureOfTheLostHistory`.

## wide-halted-workflow-cannot-be-freed

**A workflow that halted at 150 steps couldn't be freed**

**Found by:** A model acting as tester.

**How it showed:** It wasn't listed as halted, and `retry --abandon-claims` did nothing.

**Cause:** The SDKs name the oldest 32 claims, and the server accepted only those among the newest 100 steps.

**Fix:** The server doesn't consult that list, and [one record abandons all claims](../claims-bind-the-code.md).

**Test:** `Finding.AWorkflowHaltsAtAClosedClaimOrAChildsAmongMany`, and `tests/sdk/test_managing.py`.

## workflow-requests-outlast-their-timeout

**A start or a cancel could outlast its timeout many times**

**Found by:** a model fixing the clients' calls, by reading.

**How it showed:** Not seen on a cluster. Over HTTP and on the command line, each of the reads and appends of one start, signal or cancel had the
whole timeout.

**Cause:** The timeout was handed to each request, and nothing kept the call's deadline.

**Fix:** The call's `SessionLog` keeps the deadline, and gives each request what is left. A cancel whose `upto` is too early is now a `conflict`,
since the same request can never succeed.

**Cost:** A cancel of a workflow with a very long history may need a longer timeout.

**Test:** `SessionLog.ItsRequestsShareOneTimeoutWhateverTheirOwn` in tests/dispatcher/requests_test.cc.

## workflow-value-of-1mib-is-refused

**A workflow's value of 1 MiB was refused**

**Found by:** A model testing limits.

**How it showed:** An input or a signal of exactly 1 MiB of JSON was refused as `too_large`, though the manual allowed it. A step with such a result and no `attempts` was called again and again.

**Cause:** The value is wrapped in an object with further fields, and a record's own limit was 1 MiB.

**Fix:** Every record may have 4 KiB more. Splitting a value over two records would have needed a new kind of record in every reader, and a signal would no longer be one append. A step whose result is still too large records a `TerminalError`, unless it has [`attempts` to use up](records.md#unrecordable-outcome-ignores-attempts).

**Cost:** The limit is no longer round. Such a step's failure is final, where mended code could once record a smaller result. Earlier clients read the larger records, but can't write them. Reasoned.

**Test:** The case of this name, and "a value may have 1 MiB, and a step whose result is too large fails" in `tests/sdk/cases/workflow_starts.json`.

## plain-tag-refuses-signal-ids

**A plain tag refused `signal/...` IDs once its `input` or `result` was trimmed**

**Cause:** Any record with one of those IDs left the marker that says that a trimmed tag was a workflow's. That was enough for `context.start`, which only asks whether the ID may have run.

**Fix:** A second marker is left only by an input with `workflow_format`, and by a result that is marked as the workflow's own. The release's entry in the log now says so, since a result's data doesn't. Only this marker refuses a plain signal. Each record leaves one of the two, so the index doesn't grow.

**Cost:** A workflow that ended before the upgrade was finalized has only the first marker. Once it is trimmed, a plain signal to it is taken, as it was before the upgrade.

**Test:** `PlainSignals.AreOrdinaryThoughTheTagHasLostRecordsWithAWorkflowsIds`.

## renamed-old-path-moves-a-workflow-to-the-new

**A workflow that had been told false was later told true**

**How it showed:** A deploy renamed a step of a patch's old path. The new path had the recorded steps, so the workflow went on along that.

**Cause:** Only true answers were recorded.

**Fix:** [`old/NAME` records a false one](../which-path.md#what-is-left). That entry also proves what can't be fixed.

**Test:** `test_a_workflow_that_was_told_false_halts_if_only_the_new_path_fits_later` in tests/sdk/test_workflow_replays.py.

## own-signal-stalls-a-closed-workflow

**A workflow with closed signals that signalled itself was retried for good**

**Found by:** Random programs that closed their signals.

**Cause:** Only an append to another workflow expected `ended`. A signal to oneself goes out with the history's condition.

**Fix:** That append expects it too, and the signal gives false. The other records of its batch are appended again.

**Test:** The two with `own_signal` in tests/sdk/test_closed_signals.py.

## inner-pause-outlasts-the-call

**An inner step's `RetryAfter` held its process past the call's timeout**

**Cause:** The outer step's function is under way meanwhile, so the run didn't suspend. Each timeout added a twin that waited as well.

**Fix:** The run suspends just before the call's timeout. A shorter pause still holds the process.

**Test:** `test_an_inner_steps_pause_holds_its_process_for_less_than_a_timeout`.
