# Bugs in cancels and undos

## backlog-lets-the-refund-overtake-the-charge

**Behind a backlog, a refund overtook its charge**

**Found by:** A model acting as tester.

**How it showed:** A first run came two timeouts after the start, dropped its charge, and refunded at once.

**Cause:** A run gave its own records the time of the last one that it had read, so the fresh claim looked expired.

**Fix:** A run whose operations overlap [reads its timed claims back](../claims-bind-the-code.md).

**Test:** The case of this name.

## busy-tag-keeps-a-cancel-from-ending

**An SDK's start or cancel never ended on a busy tag that had lost records**

**Found by** a model that went through what the testers' reports had left to look at.

**How it showed.** A held queue had given up its first records. `workflow.cancel` and `workflow.start` of it returned only when its writer stopped, after 12 s. A handler's search for a history is the same code.

**Cause.** That of [the census](workflows.md#busy-held-tag-keeps-all-workflows-from-running), whose fix had left the SDKs out. They searched again until the tag stood still, in case a new checkpoint had outrun them.

**Fix.** They search again only if a checkpoint has come meanwhile.

**Cost.** One more read, of the new records, after a second search has failed (reasoned).

**Test.** `test_a_queue_that_has_lost_records_is_no_workflow` in `tests/sdk/test_busy_tags.py`, and its twin for Node. Both run on a real cluster, and failed without the fix.

## cancel-all-appends-to-a-plain-held-tag

**`cancel_all` appended to a plain held tag**

**Found by:** A model acting as a tester of [a fix](workflows.md#lists-miss-an-old-self-run-workflow), which had caused it.

**How it showed:** A user's held tag had the record `{"value": 21}` with the ID `input`. It was listed as a workflow, and got a cancel.

**Cause:** That is how an input of the first format looks.

**Fix:** A held tag that a whole table lacks counts only if its input names a `workflow_format`.

**Test:** `SelfRun.OfEarlierSdksAreListedWithoutTheirNote`, and the case of this name.

## cancel-all-misses-a-workflow-at-its-checkpoint

**A bulk cancel missed a workflow at its checkpoint**

**Found by:** a model acting as a tester.

**How it showed:** A workflow made a checkpoint after a bulk cancel's date, and a trim passed. The call succeeded without it.

**Cause:** Once the start's note was trimmed, the checkpoint counted as the start, so the workflow seemed younger than the call. A table that a census had made had the same flaw.

**Fix:** Such a number is now only an upper bound. The workflow stays a candidate, and its input decides. If that was trimmed before the date, the workflow is older than the call. If the trim has passed the date, nothing shows its age, so the call goes on with the others and then fails with `trimmed`, naming it. A new call reaches it.

**Rejected:** The start's number in each checkpoint. It would spare that error, but the released SDKs' checkpoints would still need this rule.

**Test:** `Finding.ADatedSearchNeverSkipsOneWhoseStartIsTrimmed`.

## cancel-all-omits-workflows-that-it-cancelled

**A bulk cancel omitted workflows that it had cancelled**

**Found by:** a model acting as a tester.

**How it showed:** One call cancelled 170 workflows and returned 123 IDs, or none after a lost answer.

**Cause:** A race with one workflow's checkpoint failed the page, and its repeat no longer found those that had ended.

**Fix:** See [What a bulk call reaches](../bulk-calls.md). The engine tries that one row again, and a repeat names what was cancelled since its date.

**Test:** `test_a_bulk_call_spares_later_matches_and_its_repeat_names_the_same` in tests/dispatcher/test_finding.py.

## cancel-all-skips-self-run-workflows

**Lists and bulk cancels skipped self-run workflows**

**Found by:** a model acting as a tester.

**How it showed:** `metalog workflows list` had a workflow that its own process ran. `list --long`, `workflow.list` and `cancel_all` left it out in silence, so it went on after a bulk cancel.

**Cause:** Those go by the tables, which had only workflows with a start note.

**Fix:** `run` appends the note `workflow/run` in one batch with the input. The tables keep such a workflow in a phase of its own, which is never called, and which the cluster never ends. A census and the walk of a cluster without functions find them too.
Their waits make no notes, so their idle time counts from their last record. Otherwise `cancel_all(idle_for=...)` would have hit busy ones.

**Rejected:** Walking the held tags for every list. That needs no SDK, but reads every key and lock under the prefix, and the console lists every few seconds.

**Cost:** One small record for each self-run workflow, in no further request, and its row in a table. The saved table has the new phase from cluster version 2 on. Before that, it leaves those rows out and says that it is incomplete, as tables of its first version did.

**Not covered:** A workflow that an earlier SDK has begun has no such note, and [is found among the held tags](workflows.md#lists-miss-an-old-self-run-workflow).

**Test:** The `SelfRun` tests in tests/dispatcher/finding_test.cc, and the case of this name.

## cancel-calls-a-long-dropped-step

**A cancel called a step that had long been dropped**

**Found by:** A model acting as tester.

**How it showed:** A charge failed and was dropped. Three timeouts later, a cancel charged the customer and undid that.

**Cause:** The time for which an open claim may be under way was counted from the cancel.

**Fix:** Only the shared eighth claim uses the cancel's time.

**Test:** The case of this name.

## cancel-cuts-a-sleep-short-beside-an-unclaimed-step

**A cancel cut a pacing sleep short if a run had ended before its step, and a refund was lost**

**Found by:** The case `carried-chain-stops-a-paced-batch-without-its-refund`, in both SDKs and in 0.5.0.

**How it showed:** A cancelled shipment stopped at parcel 102 of 150, and never got to the wait whose handler refunds. Its history had a sleep of 50 ms, a late run's suspension 14 ms later, and the step's claim 73 ms after the sleep's start (measured).

**Cause:** After a cancel, a plain sleep ended only beside a step that had been claimed by then. A late run records a sleep and leaves its step to the next run. A crash, a limit or the gap between two steps of a branch puts a claim off in the same way.
So the cancel landed in a sleep that it could never have reached in a single run.

**Fix:** The sleep also ends beside an unclaimed step that is sure to be made, and beside a signal that is being sent. So putting a claim off has the same effect as a slow step. Steps that the cancel will stop don't count.
If the sleep was running at the cancel, [nor do](#outage-lets-a-cancelled-sleep-run-into-a-charge) those that have a limit, or that a later wait has led to.

| option | verdict |
| --- | --- |
| A late run also claims the steps that began with a sleep | It misses crashes, limits and a branch's second step. |
| A sleep is recorded only with its step's claim | A deadline would no longer cover the wait for a limit. |
| A patch of the SDK's own | The next run claims the step before it can know that the sleep has ended. That claim lacks the patch, and so selects the old path. |
| The new rule as a belief alone | A handler of 0.5.0 may have left no record, or one with the same name as the other path's, so the replay could change sides unnoticed. |
| The sleep's record says `before_claims`, and that is a belief (chosen) | A sleep that 0.5.0 has begun replays exactly as before. The belief covers a run of 0.5.0 that interrupts a newer sleep. |

The rule reads only the round's own history, so trims, holds, erasures and late attempts don't meet it. A restart's copy keeps the field, and a restore that loses a claim no longer moves the cancel.

**Cost:** 21 bytes in each sleep's record. If a sleep begins after the cancel, and another branch's plain step waits for its limit for longer, the sleep's branch now goes on, as beside a step that is being retried. A paced batch under a limit leaves the same history, and needs that. An SDK of 0.5.0 stops with a mismatch at a round that has gone on in this way, until a newer one gets the call. These are reasoned.

**Not covered:** A sleep that 0.5.0 has begun keeps the old rule. A cancel that comes during a sleep interrupts it if its step is still waiting for a limit, since no step is under way then.

**Test:** The seven tests in `tests/sdk/test_workflow_cancels.py` whose names begin with `test_a_sleep_`. Three failed without the fix in both SDKs, and each of the others fails without one of its conditions.

## cancel-drains-a-limiter-of-charges

**A cancel made a limiter charge all its queued jobs**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A workflow with no handler charged 20 parcels, two at a time. After a cancel it charged 18. It had been 2 before [the result waited for
compensations](cancels.md#first-cancelled-ends-other-branches-refunds).

**Cause:** The result was held while any step was pending, and each charge that ended let the next begin. Under asyncio, a semaphore inside an
`asynccontextmanager` wasn't seen either.

**Fix:** Once the workflow has its result, only compensations begin. Waits for a lock are followed through async generators.

In TypeScript, the job that a cancelled one lets in begins in the same turn as a refund would. But a handler is woken by a rejected promise, and the job by a
fulfilled one. The SDK already has the first reaction on each of a workflow's promises, so it can tell. A limiter that calls its next job directly from its
`catch` or `finally` still gets one job in for each of its places, unless that asks `context.cancelled`.

That sign [proved too narrow](cancels.md#typescript-drops-a-refund-upon-the-cancel), and was replaced.

**Cost:** In TypeScript, a branch's second compensation needs `cancellable: false` if another branch has passed the cancel on. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_cancel_doesnt_drain_a_limiter`.

## cancel-ends-a-refund-with-another-cause

**A cancel ended a refund that had another cause**

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A refund after `WaitTimeout` was being retried when a cancel came. 20 of 20 shipments ended as cancelled and charged.

**Cause:** A cancel stopped every step until the workflow had been given it.

**Fix:** In TypeScript it doesn't stop a step that begins in the turn in which the workflow is given an error. In Python, it doesn't stop any step that begins while an
exception is handled, or in a task that was started then. A step can also say `cancellable=False`. Whether a step was cancelled is recorded, so runs needn't
agree on any of this.

In TypeScript, the second and later steps of a `catch` block needed that option. `catch { await a; await b }` and `catch { await a } await b` looked the same to the
SDK, until [it read their text](cancels.md#typescript-charge-after-a-timeout-ignores-the-cancel).

**Cost:** One more step may run after a cancel, in answer to an error. A compensation that always fails holds the cancel up until it is mended, or the cancel is
forced. Reasoned.

**Tried in vain:** On paper: shielding every step from an error up to the next wait, which would need no option. A loop that bills many customers, and catches
one declined card, would then ignore a cancel to its end.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_compensation_with_another_cause_finishes`.

## cancel-in-a-handlers-plain-wait-loses-the-refund

**A cancel at a handler's plain wait loses the refund**

**Found by:** A model acting as tester. It is open.

**How it showed:** A delivery failed, and its handler waited for the parcel's return before the refund. A cancel interrupted that wait.

**Why it is open:** Take a handler that waits for "returned" and then refunds, and one that waits for "new card" after a decline and then charges. They make the same calls and leave the same history. The first must not be interrupted, and the manual promises that the second is, or a cancel would never end it. Halting at such a wait, as the finder suggested, was tried in Python. The case then passed, but the second workflow failed in every run, and its undo never ran. So no default suits both. `cancellable=False` or `undo=` says which is meant.

A second model checked this, and agrees. It also weighed giving the cancel on trial, as [for a polling loop](cancels.md#cancel-never-reaches-a-polling-loop). Both handlers then end at once with `Cancelled`, and what they would have done next can't be seen without the signal. Ending the wait with a signal that follows the cancel would pass the case, but only while that signal comes before the next run, and would charge the new card of a cancelled order (reasoned).

**Test:** The case of this name, which is expected to fail.

## cancel-misses-a-run-begun-in-a-handler

**A cancel stops no step of a run that its program began in a handler**

**Found by:** A model that tried to break [the fix for `finally` blocks](cancels.md#cancel-stops-a-finally-block). That fix, e515df89, brought it. Its parent and the release before are right (run).

**Promise:** A cancel stops steps that haven't begun.

**How it shows:** A program awaits `run_async` in its own `except` or `finally` block, as a retry does. The workflow ships and charges, and has no such block. It is cancelled while it ships, and charges and completes all the same.
Blocking Python and TypeScript are right.

**Cause:** `Branches._inherited` also makes the branch of the workflow's first task. The running task is then the program's, which becomes its `cleaner`, and stays in its block for the whole run. So every step counts as a compensation.
An `except` block counts because `_handling_lines_of` has its lines too. `outer_exception` guards only the other test.

**Fix.** Only a task of the run can be a `cleaner`. The tester wrote the patch.

**Cost.** None.

**Test.** The case of this name, which failed before.

## cancel-never-reaches-a-polling-loop

**A cancel never reaches a loop of plain steps**

**Found by:** A model acting as tester. It is open.

**How it showed:** The loop asked `context.cancelled` each time, and was still polling 300 steps later.

**Why it is open:** Two fixes passed the case, and were taken out again.

The first made `cancelled` true after 100 steps. But programs take that to mean that they were interrupted, and one [refunded a shipped order](cancels.md#cancelled-turns-true-and-a-shipped-order-is-refunded).

The second (869927c4) answered the hundredth question with yes on trial, and replayed with no unless the function then ended at once. So the answer could cause no step. But it could skip some, and [a refund was among those](cancels.md#hundredth-question-loses-the-refund). It also missed two loops side by side, and one that an earlier release had taken past that question.

Up to any number of steps, an endless loop looks like a longer finite one whose next wait would raise `Cancelled` and lead to a refund. So no rule can end the first without skipping that refund. Mark a step of the loop as cancellable.

A third attempt raised `Cancelled` from the question itself, so that undos and enclosing handlers would run. A shipment whose handler encloses only its later wait then stopped at parcel 119 of 150, and kept its charge.

The case's other loop has sleeps, but takes a checkpoint before its chain is long enough. A fourth fix carried the chain through checkpoints, and [lost a refund too](cancels.md#carried-chain-stops-a-paced-batch-without-its-refund).

**Test:** The case of this name, which is expected to fail.

## cancel-of-many-groups-freezes-the-process

**A cancel of many TaskGroups freezes the function's process**

**Found by:** A model testing the SDKs. The release before is right (run).

**Promise:** A cancel never stops a compensation, and a started workflow's function is called until it has seen the cancel.

**How it shows:** An asyncio workflow gathers parcels, each with a `TaskGroup` of its own, and refunds each after a cancel. With 1,000 parcels the release before takes 0.4 s. Now no refund has begun after 40 s, and the process serves no other workflow meanwhile. With 300 it takes 7 s. These are measured.
No cancel is needed. If a step of each group is declined and its task refunds, 500 groups take 15 s in place of 0.2, and 1,000 take over 80 s in place of 0.4.

**Cause:** `Turns.release` lets one held group go on at a time. Before each, `AsyncRun._groups_to_tell` asks `has_compensations` of every held group, and each answer looks at all pending operations and tasks.
So the work grows with the cube of the groups, all in one callback of the event loop.

**Fix:** The pending operations and the tasks are also kept by group, so a question about a group looks only at its own. The search stops at the youngest group that may go on, and isn't made while the cancel is being given.

**Cost:** An entry for each operation and task in each group around it. Every held group is still asked at every turn, so the work grows with the square of the groups that are held at once. These are one run's CPU times, on a busy machine:

| 1,000 groups | seconds |
| --- | --- |
| get the cancel, and refund after the group | 0.75 |
| fail together, each with a refund under way | 4.4 |
| fail together, and their refunds queue at one semaphore of 10 | 69 |

The release before is quick in the last two, since it cancels the tasks without waiting for their refunds. Remembering each group's answer until one of its tasks runs would end the square. That wasn't tried: a stale answer would lose a refund or change a replay.

**Test:** The case of this name, which compares CPU time with that of the same workflow without groups. Two tests in `tests/sdk/test_workflow_branches.py` count function calls, which grew 7.3 times for twice the groups, and now 2.4 and 3.4 times.

## cancel-of-many-waits-freezes-the-process

**A cancel of many waits froze the function's process**

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** Cancelling a `gather` of 3,000 waits took over 30 s, in which the process served no other workflow. The release before took 1 to 2 s.

**Cause:** Once the first `Cancelled` had given the result, each turn looked at every pending wait, and searched a list for each.

**Fix:** Nothing is looked at while the cancel is being given, and afterwards each operation only once.

**Cost:** None. The case now takes about 1 s for each SDK, measured.

**Test:** The case of this name, whose verdict depends on speed. For Python, `test_a_cancel_of_twice_the_waits_takes_twice_the_work` in `tests/sdk/test_workflows.py` counts calls. TypeScript has only the case.

## cancel-stops-a-finally-block

**A cancel stops a step in a `finally` block that no error has reached**

**Found by:** A model that tried to break the fixes of cancelling. The release before has it too.

**How it shows:** `try: ship finally: free`. A cancel comes during the shipping, which returns. `free` then raises `Cancelled`, and the reservation stays.

**Cause:** A step counted as a compensation while an error is handled, and here there is none. TypeScript can't see whether a `finally` block still has one, so it counted only the step that begins directly upon it.

**Fix:** A step that a `finally` block awaits is a compensation, with or without an error. Had the cancel come a moment earlier, the block would have run with the error, and its steps been made anyway.
Python compiles such a block twice, so its lines are those of a handler. TypeScript reads the text, and so notes the stack from the start of each run.

**Tried in vain:** Counting every step that such a block leads to. Three kinds don't count, and each has a test:

- A pool's next job, as in `finally { await next() }`. It shows by entering the block's function again. Otherwise no cancel would stop any job but the first.
- A branch that outlives the block, and the tasks of a group that fails in it. A [poller](dispatcher.md#poller-begun-in-a-handler-never-stops) there would keep the workflow from ending.

**Cost:** A cancel no longer stops ordinary work that is written in `finally`, such as a loop that drains a queue, unless it has `cancellable=True`. With an error it never did.
A replayed TypeScript step takes 54 to 82 µs of CPU in place of 22 to 45, and a live one's 400 to 600 hide the difference (measured on a busy machine, 3,000 steps, three runs each). Python looks at a few frames for each operation.
In code that is compiled for ES2016, a helper's later steps still need the error or the mark.

**Test:** The case of this name, the stories of `cleans_up` in `tests/sdk/test_workflow_cancels.py`, `test_handler_frames.py` and `node_compensations.js`.

## cancel-stops-a-group-in-a-finally-block

**A cancel stopped a TaskGroup in a `finally` block**

**Found by:** A model testing the SDKs, with random workflows. The release before loses these steps too.

**How it showed:** `try: ship finally: async with TaskGroup() as group: group.create_task(free)`. A cancel came during the shipping, which returned. The group's steps raised `Cancelled`, and the reservations stayed. With `gather` they were made.

**Cause:** `_handling_lines_of` left out the line of every `with`, because its exit is a handler even outside a `finally` block. A group's body waits for its tasks at that very line. The steps of any other manager's entry and exit were missed in the same way.

**Fix:** That line counts if the entry of the `with` is in a handler too, as it is in one copy of each `finally` block. Nothing else was tried.

**Cost:** If such a group fails, it now lets its other tasks finish the steps that they are in, as it did if an error had reached the block. So a step whose service is down holds the failure until the service is back, as [the loser of a race](cancels.md#race-in-finally-holds-the-result) does (run with a step that hangs). Loops of steps in such a group still stop, also in an inner group or a task of their own (run). The old bug was worse, since it lost the cleanup for good. No record changes.

**Test:** The case of this name, and `test_the_entry_and_exit_of_a_with_belong_to_the_block_around_it` in `tests/sdk/test_handler_frames.py`. That fails without the fix, and passed on Python 3.11 to 3.14.

## cancel-stops-a-marked-child

**A cancel stopped a child with `cancellable=False`**

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** A handler recalled a parcel through a marked child, and then refunded. A cancel ended the wait for the child, and the refund was lost.

**Cause:** The mark went only to the child's start. Its result was an ordinary wait.

**Fix:** That wait isn't cancelled, and holds the workflow's result. No record says whether a wait was stopped, so this goes by the mark alone, and never by the block.

**Cost:** A child that never ends holds its parent. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_marked_child_is_awaited_through_a_cancel`.

## cancelled-from-a-step-skips-the-refund

**A step that passed another workflow's cancel on made the refund be skipped**

**Found by:** A model testing workflows on real processes.

**How it showed:** A shipment awaited a booking's result in a step, and both were cancelled. The shipment caught `Cancelled`, and its refund was recorded as
cancelled without a call.

**Cause:** The step's `Cancelled` was recorded as an ordinary error. So the workflow had caught it, but the run didn't count it as told, and gave the real
cancel to the refund.

**Fix:** If the history has a cancel that may stop the step, the step is recorded as stopped, and gets the cancel with the rest. Otherwise the error becomes
`ChildCancelled`.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_step_that_passes_a_cancel_on_is_cancelled_with_the_rest`.

## cancelled-reads-fill-async-client

**Cancelled calls stayed pending**

**Found by.** a model testing the clients.

**How it showed.** 3 s after `max_pending` blocking reads had been cancelled, an append failed as `overloaded`.

**Cause.** Only an answer or the deadline released an operation.

**Fix.** A cancelled call withdraws its operation.

**Cost.** The engine still kept a blocking read, [which was a bug too](cancels.md#cancelled-reads-keep-a-follower-waiting).

**Test.** `test_a_cancelled_call_is_no_longer_pending` in `tests/sdk/test_pending_calls.py`.

## cancelled-reads-keep-a-follower-waiting

**Cancelled reads kept a follower waiting**

**Found by.** A model acting as a tester.

**How it showed.** After 8,000 cancelled reads with a long wait, the engine refused each of that client's blocking reads as `overloaded`.

**Cause.** The SDKs withdrew only calls of the API, so the engine kept the reads until their waits ended.

**Fix.** They withdraw any request that waits. An index by number would cost every read, so the engine searches the clients' lists once for 64 withdrawals. An engine of 0.4.0 ignores such a withdrawal.

**Cost.** Up to 63 cancelled reads stay on each loop.

**Test.** `test_the_engine_ends_the_reads_that_were_cancelled` in tests/sdk/test_pending_calls.py.

## cancelled-turns-true-and-a-shipped-order-is-refunded

**`cancelled` turned true, and a shipped order was refunded**

**Found by:** A model acting as tester.

**How it showed:** Nothing had raised, and a `finally` block refunded if `context.cancelled`. No release had this.

**Cause:** An attempt at [polling loops](cancels.md#cancel-never-reaches-a-polling-loop) made it true after 100 plain steps.

**Fix:** That was taken out.

**Test:** The case of this name.

## carried-chain-stops-a-paced-batch-without-its-refund

**A carried chain stopped a paced batch without its refund**

**Found by:** A model acting as tester. No release had this.

**How it showed:** A shipment booked 150 parcels, each beside a sleep, with checkpoints. After a cancel it stopped at about the 103rd, and never got to the wait whose handler refunds.

**Cause:** A fix for [endless loops](cancels.md#cancel-never-reaches-a-polling-loop) (0b163288) counted the steps since the cancel over all rounds.

**Fix:** That fix was taken out.

**Cost:** Those loops are endless again.

**Test:** The case of this name. It later showed [a second bug](#cancel-cuts-a-sleep-short-beside-an-unclaimed-step).

## caught-error-ends-anothers-refund

**A workflow that caught one branch's error lost another's refund**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Two branches refunded in their handlers. The workflow caught the first one's error and returned "refused", or a checkpoint. The second refund, which the bank had failed once, was dropped.

**Cause:** Without a cancel, only a result that was an error waited for compensations.

**Fix:** Every result waits for them. A signal that a handler is sending counts too, since a refund may follow it.

**Cost:** A compensation that always fails keeps the workflow from ending. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_refund_that_waits_at_a_limiter_is_made` and `test_a_branchs_error_ends_no_others_compensation`.

## charge-after-a-timeout-ignores-the-cancel

**In Python, a step after a handled error couldn't be cancelled**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A workflow let a wait time out, left the handler, and charged. The bank was down, the customer cancelled, and the charge was retried until it
was made.

**Cause:** Any step that began in the turn of an error [counted as a compensation](cancels.md#cancel-ends-a-refund-with-another-cause).

**Fix:** Python goes only by its handlers. TypeScript [had to learn to see its own](cancels.md#typescript-charge-after-a-timeout-ignores-the-cancel).

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_step_after_a_handler_is_no_compensation`.

## charge-lands-after-its-refund

**A charge landed after its refund**

**Found by:** A model testing workflows on real processes.

**How it showed:** In the manual's own example, the calling engine died while the charge was slow, and the shipment was cancelled. The bank booked the refund,
and then the charge.

**Cause:** The next run couldn't know that a twin was inside the step. It recorded `Cancelled` without calling the function, and compensated at once.

**Fix:** The dispatcher says for how long an earlier call may still run. In that time, a step that was reached before the cancel is called with its key, and its
outcome is recorded. A step that was reached after the cancel needs none of this, since every run that gets there has read the cancel. A workflow that runs
itself has no dispatcher to ask, and calls such a step once.

That alone opens the same hole the other way round: a slow run decides to stop the step, and its successor, which knows of the overlap, begins it. So a run first
records its answer as `twins/N`, and goes by the record that wins. A run that began before the cancel stops no such step, and leaves a failing one to the next.

A step that hangs would renew the overlap for ever, so it ends two timeouts after the cancel.

**Cost:** After a takeover or a timeout, a step may be called that no run had begun, and is then compensated. A failing step can delay a cancel by two timeouts.
Reasoned.

**Tried in vain:** On paper: calling every step that was reached before the cancel until it succeeds. It needs no clock, but a workflow that is stuck at a
failing step could then not be cancelled, and one that is cancelled while its function is down would still charge.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_refund_follows_the_charge_that_a_twin_is_making`.

## checkpoints-keep-a-cancel-from-polls-with-deadlines

**Checkpoints keep a cancel from polls with deadlines**

**Found by:** A model acting as tester. It is open.

**How it showed:** Each plain poll raced a deadline, and a checkpoint followed every five. The loop was still polling 300 steps after its cancel.

**Cause:** The deadline is interrupted after 100 steps, and each round counts afresh.

**Tried:** In Python, a checkpoint carried the count on if a step had ended while a sleep was pending. The loop then ended after 101 polls. But [a batch of 150 bookings with deadlines](records.md#carried-chain-stops-a-batch-with-deadlines) stopped at the 101st and kept its charge.

A second attempt carried the count only while the checkpoint's state stayed the same. The loop ended as before. But that batch learns of its end from the carrier, and so has a constant state too. It stopped at the 106th, again without its refund.

**Why no rule does both:** Suppose that a rule interrupts the endless loop after N polls. A batch of N + 1 bookings has the same history up to there, so it is interrupted too, outside the handler that would refund. Only the code's author knows which it is, and says so by marking the poll as cancellable.

**Test:** The case of this name, which is expected to fail.

## chunked-request-aborts-any-node

**A chunked request aborted any node**

**Found by:** a model testing the clients and HTTP.

**How it showed:** A valid request with no token, whose body `0\r\n\r\n` arrived with its last two bytes apart, ended an engine, a storage node or a
sequencer with ``Assertion `n >= 5' failed``.

**Cause:** Once Beast (Boost 1.81) has seen the last chunk's size, it asserts that the next call brings at least five bytes. With four it had only
asked for more.

**Fix:** `GuardedParser` is now the only way to Beast's parser, for requests and for functions' answers. Between chunks it gives Beast nothing shorter
than five bytes. No body can end in fewer, so nothing waits longer for it. It also has the bounds on headers, chunk headers and trailers that Beast
lacks.

**Cost:** None (reasoned).

**Test:** `test_a_request_whose_last_chunk_comes_byte_by_byte_is_answered` in tests/dispatcher/test_odd_bytes.py. `http_pieces_fuzzer` cuts requests
and answers at every byte, and requires that they read alike.

## cold-start-charges-after-the-cancel

**After a cold start, a cancel doesn't stop a failing charge (a regression of b3568e4b)**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by.** A model that tried to break the [fix for a proxy's slow repeat](cancels.md#patient-proxy-lets-the-refund-overtake-the-charge). That fix's story names this cost, by reasoning.

**Promise.** A cancel has a pending step called again only if another run may still be making it.

**How it shows.** A call waits 1.2 s for its function, and no proxy repeats anything. The bank declines the charge, the run fails, and the workflow is cancelled. The next run calls the charge again, the bank books it, and a workflow with no later operation completes. All three SDKs do so. With a wait of 0.1 s, it ends as cancelled and nothing is booked.

**Cause.** `Calls::on_answer` takes a second that the run doesn't account for as a sign of an earlier run.

**Earlier code.** The case passes with that condition taken out (measured, once in each SDK).

**Not fixed.** No code was tried. The dispatcher sees the same call, answer and times in both scenes, so another limit only trades one bug for the other. A claim that each call appends would tell them apart, at [a cost](cancels.md#repeating-proxy-lets-the-refund-overtake-the-charge).
The earlier fix stays, since its bug was worse. Here the charge is recorded, so the workflow can refund it. There it landed after its refund, and nothing showed that.

**Cost.** None, since nothing was changed.

**Test.** The case of this name.

## deadline-in-finally-stops-nothing

**A deadline in a `finally` block doesn't stop a step that hangs**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break the fixes for [a group](cancels.md#cancel-stops-a-group-in-a-finally-block) and for [stored steps](cancels.md#typescript-finally-loses-its-stored-steps) in a `finally` block, which brought these two forms. The code before them and the release before end the workflow (run).

**Promise:** A step can be raced against a timer, and "a dropped step isn't called or retried any more".

**How it shows:** The block gives a notice one second, and its service never answers. Under asyncio a task of the notice's `TaskGroup` raises at the deadline, with no cancel or earlier error. In TypeScript a cancel came during the `try` block, and the stored notice is raced and then dropped. The block gets no further.

**Cause:** The notice is now a compensation, and a failed group waits for those. After a cancel the timer can only get the cancel, which waits for the steps under way. So the race has no winner, and dropping the loser is no way round, unlike in [the related bug](cancels.md#race-in-finally-holds-the-result).
That was so before these fixes if the notice stood in the race itself, and under asyncio too, but not in the release before (run).

**Fix, in part:** In TypeScript, a stored call doesn't count if its block passes it to `Promise.race` or `Promise.any`. It still hangs [if a helper races it](clients.md#typescript-deadline-in-a-helper-stops-nothing).

**Tried in vain:** Under asyncio, 98563f99 let a group that fails in the block drop its tasks' unmarked steps. The case then passed, but [a refund was lost in silence](cancels.md#failed-group-in-finally-drops-a-refund), so it was undone.
This hang shows, and ends when the service answers.

**Cost:** A cancel stops such a raced TypeScript step, as in the release before.

**Test:** The case of this name under asyncio. Three shapes in `tests/sdk/node_compensations.js` fail without TypeScript's fix.

## delayed-cancel-all-cancels-later-matches

**A delayed bulk cancel took later matches**

**Found by:** a model acting as a tester.

**How it showed:** An attempt with `state=retrying` was held up, and then cancelled a shipment that had begun to fail after the call had returned.

**Cause:** State and idle time were judged on arrival.

**Fix:** See [What a bulk call reaches](../bulk-calls.md). 

**Test:** `test_a_bulk_call_spares_later_matches_and_its_repeat_names_the_same` and `test_idle_times_count_up_to_a_bulk_calls_date` in tests/dispatcher/test_finding.py.

## dropped-branchs-clerk-never-gets-the-refund

**A dropped branch's worker never got its refund**

**Found by:** A model acting as tester.

**How it showed:** A `finally` block handed the refund to its own worker through a queue. No release had this.

**Cause:** Tasks under a put-off cancel were held at queues.

**Fix:** [They no longer are](../held-tasks.md).

**Test:** The case of this name.

## dropped-branchs-refund-behind-a-pool-is-lost

**A dropped branch's refund behind a pool was lost**

**Found by:** A model acting as tester.

**How it showed:** A `finally` block waited for a terminal from a queue, and was cancelled there. No release had this.

**Cause:** Any task at `Queue.get` got its cancel at once.

**Fix:** Only a task that is nothing but that `get` does.

**Test:** The case of this name.

## dropped-branchs-refund-behind-an-event-is-lost

**A dropped branch's refund behind an event was lost**

**Found by:** A model acting as tester.

**How it showed:** A `finally` block awaited an `asyncio.Event` before its refund, and was cancelled there. No release had this.

**Cause:** The first form of [the rule for dropped tasks](../held-tasks.md) cancelled a task at once at an event, a condition or a full queue.

**Fix:** Only a task that waits for a queue's item is, since the others take nothing.

**Test:** The case of this name.

## dropped-step-halts-the-undos

**A dropped step halted the undos**

**Found by:** A model acting as tester.

**How it showed:** A booking narrowly lost a race against a signal. At the workflow's failure, every run raised `HistoryMismatch`.

**Cause:** The step is begun again before its undo, and its record's counts of waits were then compared with the final ones.

**Fix:** Such a step neither records nor checks counts.

**Test:** The case of this name.

## dropped-step-locks-refunds-out

**Refunds that waited at a limiter were lost**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** All calls of the bank shared one semaphore. One branch passed an error on, while another's refund was queued behind an ordinary step. The refund was never called.

**Cause:** Once the workflow had its result, the ordinary step was dropped and never settled, so it kept its place. The refund hadn't begun, so nothing seemed to be left.

**Fix:** Ordinary steps are deferred, not dropped. While a handler is blocked and nothing else is under way, the first of them goes on. After a cancel it is recorded as cancelled, so a limiter drains without charging.
Python sees a handler that awaits a lock in its task's frames, and TypeScript a `catch` block whose `await` hasn't come back.

**Cost:** Without a cancel, an ordinary step may run after another branch has failed, as it might have a moment earlier. Reasoned.

**Tried in vain:** On paper: rejecting the dropped step. Its `catch` block would refund a parcel that nothing had gone wrong with.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_refund_that_waits_at_a_limiter_is_made`.

The random orders of `test_books_property.py` have a second kind since: a shared limiter, helpers, a `TaskGroup`, eager tasks, and a workflow that gives up. 13 of its 24 seeds fail with the SDKs from before this fix and its neighbours.

## dropped-step-that-sleeps-blocks-every-undo

**A dropped step that slept blocked every undo**

**Found by:** A model acting as tester.

**How it showed:** In TypeScript, each run said that the step's call was still running.

**Cause:** A suspension settled no promise, so the function never returned.

**Fix:** It rejects the operations that steps' functions have begun.

**Test:** The case of this name.

## dropped-step-with-an-undo-turns-a-patch-off

**A dropped step with an undo turned a patch off**

**Found by:** A model acting as tester.

**How it showed:** A workflow that should have failed under a patch charged and completed. No release had this.

**Cause:** The undos begin a dropped step again, so its old claim seemed to have passed the patch.

**Fix:** A step keeps its first turn, and only claims past the outcomes given count.

**Test:** The case of this name.

## eager-tasks-charge-after-the-cancel

**With eager tasks, a cancel let queued branches charge, and dropped refunds**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** With `asyncio.eager_task_factory`, a parcel behind a semaphore was charged after the cancel, and the tasks that a handler gathered made only their first steps.

**Cause:** A run learnt of a task when `call_soon` got its first step. An eager task takes that inside `create_task`.

**Fix:** A run wraps `create_task` too, and an unknown task that runs inside it is the new one.

**Cost:** Each task of the loop passes one more function. Reasoned.

**Test:** The case of this name, which needs Python 3.12 or later. It failed before and passes now on 3.13. Python 3.11 has no eager tasks, so there `tests/sdk/test_workflows.py`,
`test_a_task_is_followed_though_its_first_step_bypasses_the_loop`, hides that step from the run.

## failed-branch-ends-anothers-refund

**A branch's error ended another branch's refund**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Two branches each refunded in a handler, and passed their error on. With no cancel, the workflow failed with one refund of two.

**Cause:** The result waited for compensations only after a cancel.

**Fix:** An error that would be the result waits for them too. A `TaskGroup` cancels its other tasks by itself, so it hears of the failure only once no compensation is pending. Meanwhile no wait ends
and ordinary steps are deferred, or the tasks that it is about to cancel would go on to charge. A patch of the SDK's own, `$compensate in failed groups`, keeps older histories as they were.

TypeScript's nearest equal, `Promise.all` and an abort, still drops what it is told to. So random workflows that compensate beside a real `TaskGroup` now stay in Python.

**Cost:** A compensation that always fails keeps the workflow from failing. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_branchs_error_ends_no_others_compensation` and `test_a_failed_group_does_nothing_but_compensate`.

## failed-group-cancels-a-task-that-is-not-its-own

**A failed TaskGroup cancels a task that isn't its own**

**Found by:** A model that tried to break [the sparing of blocked handlers](cancels.md#failed-group-drops-a-refund-behind-a-lock), which brought it. The release before is right (run).

**Promise:** A workflow's tasks behave as asyncio says, and a workflow ends.

**How it shows:** A group's body gathers a task that it made with `asyncio.create_task`, which has charged and is at a wait. The `gather` fails while some handler of the group waits for a lock. The workflow catches the group's error and awaits that task, to refund it.
The refund is never made, and every run fails with "a task was cancelled". If nothing awaits the task, the refund in its own `except WaitTimeout` is lost in silence.

**Cause:** `Turns.release` cancels all of `Branches.orphans`, since one may hold the lock. This one holds none.

**Fix:** It cancels only those that hold what a handler awaits, by `async with`.

**Tried in vain:** Nothing else.

**Cost:** A refund is lost if such a task took the lock by hand, as in the release before. One that does hold it is still cancelled, so a workflow that awaits it after the group must expect that (reasoned).

**Test:** The case of this name, and `test_a_failed_group_leaves_a_failed_gathers_task_that_holds_no_lock`. Both fail without the fix.

## failed-group-drops-a-refund-behind-a-lock

**A failed TaskGroup dropped a refund that waited for a lock**

**Found by.** A model that tried to break [the fix for a polling branch](workflows.md#held-group-hangs-beside-a-polling-branch). It is older than that fix.

**Promise.** A group cancels its tasks only once their compensations have finished.

**How it showed.** A handler awaited a lock, and a sibling held that at a wait or a sleep. When the group failed, the handler was cancelled with the rest, and its refund was never begun. Nothing said so.

**Cause.** `Compensations.are_unfinished` holds the group back only while some step could free the lock. A wait might never end, so the group was let go, and asyncio cancelled all its tasks at once.

**Fix.** The group is let go at the same point, but the cancels of its blocked handlers are postponed (`_spared.py`). The holder is cancelled with the rest, so it needn't be seen: it may be the body, or have called `acquire`.
The spared handlers are held like a failed group of their own, and each is cancelled once it has compensated. The rules depend only on the code and the outcomes so far.
They hold under the patch `$spare blocked handlers`, so a history that has passed that point replays as before.

**Tried in vain.** On paper: cancelling only the holder gives the lock to the next queued charge, and drains a limiter. Cancelling only its wait makes a race look won.
The rest showed in drawn workflows of nested groups, `gather`s and locks, which ran with the old SDK, the new one, and one after the other, with a replay for each step:

| first attempt | what happened | now |
| --- | --- | --- |
| A handler's error passed on as usual. | An inner group raised it in place of the cancel, and its body went on to charge. | The task counts as cancelled. |
| Two nested groups' cancels were given together. | One was swallowed, with the same result. | Each group keeps its own. |
| asyncio cancelled in the order of a set. | A replay gave the lock to another task. | The order of starting holds while any handler is spared. |
| A task of a failed `gather` held the lock. | Nothing cancelled it. | The group does. |

**Cost.**
- If a task outside the group holds the lock at a wait, [the refund is still lost](cancels.md#failed-group-drops-a-refund-behind-an-outsider). Awaiting that task [was worse](workflows.md#failed-group-waits-while-others-charge).
- Where nested groups fail together, more handlers run, so the outer group more often lets a deferred step go on to free a lock. About 1 in 70 drawn workflows made such a further step.
- There the outer group's cancel may also reach a `gather` before the inner group's error does. A handler around that `gather` then isn't entered, though it was before. That was about 1 in 300.
- It relies on more of asyncio's private fields, and was run with Python 3.11 and 3.13.

Before the fix, about 6 in 10 of those workflows left a handler unfinished. After it, 2 of the last 550 did. In both, an inner group was stopped by a cancel that had been delayed in its body. [The same loss at a workflow's result](cancels.md#result-drops-a-refund-behind-a-lock) has its own fix.

**Test.** The case of this name, and the three stories of `behind_a_wait` in `tests/sdk/test_workflow_cancels.py`, of which two failed before. The two stories of `beside_a_poller` expected no refund for a holder at a wait, and now demand it.

## failed-group-drops-a-refund-behind-a-semaphore

**A failed TaskGroup dropped a refund that waited for a semaphore**

**Found by.** A model that tried to break [the fix for a polling branch](workflows.md#held-group-hangs-beside-a-polling-branch), which brought it.

**Promise.** A group cancels its tasks only once their compensations have finished.

**How it showed.** A sibling held one of two slots by `async with`, and a branch outside had taken the other by `acquire`. A handler's refund was lost, though that branch was about to free its slot.

**Cause.** Only holders that use `async with` can be seen, and the group took those for all.

**Fix.** Only a `Lock` counts as held by the group alone, since it has one holder.

**Cost.** With a semaphore, a group beside a branch that always has a step pending waits for 1,000 operations, or [for ever if the holder is at a wait](state.md#held-group-hangs-at-a-lock-taken-by-hand). A visible hang is better than a silent loss.

**Test.** The case of this name, which failed before.

## failed-group-drops-a-refund-behind-an-outsider

**A failed TaskGroup drops a refund whose lock is held outside it**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** The model that took back [the wait for such a holder](workflows.md#failed-group-waits-while-others-charge). It is what remains of [an older bug](cancels.md#failed-group-drops-a-refund-behind-a-lock).

**Promise:** A group cancels its tasks only once their compensations have finished.

**How it shows:** A handler awaits a lock, and a task that the group doesn't cancel holds that at a wait or a sleep. When the group fails, the handler is cancelled, and its refund is never begun. Nothing says so.

**Cause:** The group gives up a blocked handler once no step is pending.

**Fix:** None. Hold no lock that a refund needs across a wait, or refund after the group.

**Tried in vain:** Awaiting the holder. That puts the failure off, so other branches make all their queued charges. And the workflow never ends if it cancels the holder only after the group.

**Cost:** None, since the release before does the same.

**Test:** The case of this name.

## failed-group-in-finally-drops-a-refund

**A group that fails in a `finally` block drops an unmarked refund**

**Found by:** A model that tried to break [the fix for a deadline there](cancels.md#deadline-in-finally-stops-nothing), which brought it. The release before loses the refund too. The code between them made it if the group stood in a helper (run).

**Promise:** A step in any `finally` block is a compensation, and a `TaskGroup` waits for those.

**How it shows:** A `finally` block that no error has reached cleans up in a `TaskGroup`. One step there is declined, and the refund beside it is stopped while it is under way. Nothing says so.

**Cause:** Such a group no longer awaits its tasks' unmarked steps, so that a task which raises at a deadline can stop one that hangs. It can't tell that from any other failure.

**Fix:** That fix was undone.

**Cost:** The deadline stops nothing again.

**Test:** The case of this name, which failed before.

## failed-group-with-a-limiter-cancels-what-follows

**A failed group with a limiter cancelled what followed it**

**Found by:** A model acting as tester.

**How it showed:** On Python 3.11, the workflow caught its group's error, and got a stale `CancelledError` at its next wait.

**Cause:** The children of a member's `gather` were taken for members, and one outlived the group.

**Fix:** Only the tasks that the group itself cancels count.

**Test:** The case of this name.

## failed-run-lets-the-refund-overtake-the-charge

**Another step's failure let the refund overtake a charge**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A slow charge ran beside a step that failed. The run ended, the workflow was cancelled, and the bank booked the refund and then the charge.

**Cause:** The handler answered 500 with the charge's request still out, so the dispatcher [ruled an overlap out](cancels.md#charge-lands-after-its-refund).

**Fix:** A run that fails with a step under way answers 502, after which the dispatcher reports an overlap.

**Cost:** Such failures show as HTTP 502. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_run_that_fails_with_a_step_under_way_says_so`.

## first-cancelled-ends-other-branches-refunds

**The first `Cancelled` ended the other branches' refunds**

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** One branch charged, and refunded on `Cancelled`. Another only waited. With `gather`, a `TaskGroup` or `Promise.all`, none of 60 cancelled
shipments was refunded.

**Cause:** The waiting branch passed the error on, the workflow's function ended, and with it the run. A `TaskGroup` also cancels the other tasks, some before
they have been given the cancel.

**Fix:** Once the workflow has been given a cancel, its result is held until every branch has had it, and no step or signal is pending. Waits are dropped then,
since a forgotten one would keep the workflow for ever.

A `TaskGroup`'s cancelling of a task takes effect only at that task's next wait. That changes the order of outcomes, so it is under a patch of the SDK's own,
and histories that have passed that point replay as before.

**Cost:** A step that was begun after the cancel, and neither awaited nor dropped, delays the end. An earlier SDK may stop with a mismatch at such a history,
until a newer one gets the call. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_branch_that_passes_the_cancel_on_ends_no_others_compensation`.

## forced-cancel-counts-taken-signals

**A forced cancel counted taken signals**

**Found by:** A model acting as a tester.

**How it showed:** Ten signals waited at a suspension, and the next run took six. After `cancel --force`, `untaken` had four, but `untaken_count` was 10.

**Cause:** The count was the last suspension's, plus the later signals.

**Fix:** Each counted signal that is taken lowers it. Bounding it by the signals that the engine had read was wrong, since a checkpoint may count others.

**Cost:** None.

**Test:** The case of this name.

## forced-cancel-ends-nothing-after-a-crash

**A forced cancel ended nothing after a function's crash**

**Found by:** a model testing shipments under faults.

**How it showed:** A function died between a workflow's `untaken` and its `result`. `cancel --force` said that it had ended before, and it stayed held
and retrying.

**Cause:** The command appends both in one batch. It met `id_reused` for `untaken`, and took that for another result.

**Fix:** After `id_reused` it appends the result alone, and only that answer decides. `workflows show` finds the list wherever it lies before the
result.

**Cost:** One more append in that case.

**Test:** `Requests.AForcedCancellationEndsAWorkflowWhoseRunDiedJustBeforeItsResult` in tests/dispatcher/requests_test.cc.

## forced-cancel-fails-with-no-doubt-after-the-refund

**A forced cancel failed as not applied after the parent had refunded**

**Found by:** a model testing shipments under faults.

**How it showed:** The engine stopped between the command's two appends. The parent was told and refunded, the child lived on, and the error said that
nothing had happened.

**Cause:** The second append's error was passed on as that of the whole call.

**Fix:** Once the parent has been told, every error has the outcome `unknown`, and says to repeat the cancel. Starts and cancels also keep the doubt
of any refusal after which they go on.

**Cost:** None.

**Test:** `Requests.AForcedCancellationThatFailsAfterTellingTheParentIsInDoubt` and `Requests.AStartKeepsTheDoubtOfItsAppendWhenItsReadFails` in
tests/dispatcher/requests_test.cc.

## forced-cancel-frees-a-running-calls-place

**A forced cancel freed a running call's place**

**Found by:** a model acting as a tester.

**How it showed:** A second after a forced cancel, the carrier had two calls under a limit of one.

**Cause, fix and test:** As for [a dropped step](dispatcher.md#dropped-step-frees-its-place-under-a-limit).

## forced-cancel-leaves-the-parent-waiting

**A forced cancel left the parent waiting**

**Found by:** a model testing workflows.

**How it showed:** A child's input had a text that was cut in the middle of an emoji. `cancel --force` ended the child, and its parent waited for
ever.

**Cause:** The SDKs write half a surrogate pair as an escape. The server's parser refused the whole input, so it found no parent to tell.

**Fix:** As for [the deep note](cancels.md#forced-cancel-with-a-deep-note): users' JSON is read by `json::View`, which takes half pairs.

**Cost:** None.

**Test:** `test_a_parent_hears_of_a_child_whose_input_has_half_a_character` in tests/dispatcher/test_odd_bytes.py.

## forced-cancel-lists-a-booked-signal

**A forced cancel listed a booked signal**

**Found by:** A model acting as a tester.

**How it showed:** 20 of 60 accounts that were cancelled by force, while they worked through a backlog, listed a payment that the bank had booked.

**Cause:** The engine listed the signals, and then appended the result with no condition. A run's claim landed in between.

**Fix:** The result has a condition on the last record. If that fails, the engine appends `workflow/ending`, lists again, and ends the workflow with no condition. A run knows all records before its claim, and stops at that one. So every claim that leads to a call precedes the second list. If the engine dies in between, the next run repeats the cancel.

**Rejected, by reasoning:** Retrying the condition could starve beside a busy run. Correcting the list as it is read would take the same logic in three languages, and a history that the result may have released to a trim.

**Cost:** A forced cancel of a busy workflow reads its round twice. A run on the SDK of 0.4.0 ignores the record, and says nothing of what it takes anyway.

**Test:** The case of this name, `Requests.AForcedCancellationListsNoSignalThatABusyRunTakesMeanwhile`, and `test_a_run_calls_nothing_once_a_forced_end_has_begun_and_finishes_that` in `tests/sdk/test_workflow_ends.py`.

## forced-cancel-lists-a-forwarded-signal

**A forced cancel listed a signal that had been passed on**

**Found by:** A model acting as tester.

**How it showed:** About 7 of 10 busy accounts listed a payment as untaken that they had sent on with `context.signal`.

**Cause:** That signal went out together with the record which said what had been taken, so [a forced end](cancels.md#forced-cancel-lists-a-booked-signal) couldn't stop it. Beside another operation it had no such record at all.

**Fix:** Such a signal always has that record, and waits for it, as a call waits for its claim.

**Cost:** One more round trip for the first signal that a workflow sends after it has taken one.

**Test:** The case of this name, and the tests with `check_passes_no_listed_signal_on` in `tests/sdk/test_workflow_ends.py`.

## forced-cancel-lists-a-taken-signal-as-untaken

**A forced cancel lists a taken signal as untaken**

**Found by:** A model acting as tester.

**How it showed:** A workflow had `tip` waiting, took `payment`, credited it, and then kept failing. After `cancel --force`, `show` gave a count of 2 and the list `[payment]`. Refunding by that list pays the wrong one.

**Cause:** Only a replay knew which signals had been taken. The engine wrote the last suspension's count with an empty list, and readers added every later signal.

**Fix:** A run's next claim, `counts/` record or suspension names the last signal that it has taken of each event. At a forced end, the engine reads the round and its backlog, and lists the rest. Two other ways were only reasoned. The steps' counts of waits include those that timed out or were dropped, and overlapping steps have none. A whole list in each claim would take up to 15 KB a step while a backlog is drained.

**Cost:** About 20 bytes for each signal, no further append, and a second read of the round at a forced end. A function on the SDK of 0.4.0 still gets the old list. A signal still counts as untaken if all that has followed from it is a signal that was sent beside other operations.

**Test:** The case of this name, and the three stories of forced ends in `tests/sdk/test_workflow_ends.py`.

## forced-cancel-lists-signals-forwarded-after-a-sleep

**A forced cancel listed signals that were passed on after a sleep**

**Found by:** A model acting as tester.

**How it showed:** An account took each payment, slept for 10 ms, and sent it on. A forced cancel listed all twenty as untaken.

**Cause:** The sleep had recorded the counts of waits, so the signal had no record that [said what had been taken](cancels.md#forced-cancel-lists-a-forwarded-signal).

**Fix:** Every signal reports what is still unreported, whether or not it has counts.

**Test:** The case of this name.

## forced-cancel-releases-a-plain-tag

**A forced cancel released a held tag that was no workflow**

**Found by:** a model reviewing the proposed fixes.

**How it showed:** A held tag had given up its oldest record, and a trim had taken it. `workflows cancel --force` of it succeeded and ended the hold,
so the next trim took the rest.

**Cause:** Any tag that has lost records looked like a workflow whose history is gone. That path also skipped the check of `upto`. Likewise any record
with the request ID `input` or `checkpoint` made its tag a workflow.

**Fix:** A cancel needs evidence: one of the system's own notes, an input or checkpoint in the SDKs' form, or an erased `input`. Its number is checked
against `upto`. A checkpoint must have a `round`.

**Cost:** A workflow that has lost all of those can't be force-cancelled. The dispatcher gives it up by itself if it knows of it, and `metalog
release` ends its hold.

**Test:** `Forgeries.AForcedCancellationReleasesNoTagThatIsNoWorkflow` in tests/dispatcher/forgeries_test.cc.

## forced-cancel-with-a-deep-note

**A deep note crashed a forced cancel**

**Found by:** a model testing workflows.

**How it showed:** A parent's history had a child's note whose JSON was nested 400,000 deep. `cancel --force` of the child ended the engine, or the
command line, with SIGSEGV.

**Cause:** The dispatcher and the command line built a whole tree of any JSON that a client had written, to look at a field or two. Copying or
printing such a tree recurses. The same parser refuses half a surrogate pair, which both SDKs write, and takes about 80 ms for 1 MiB of small values.

**Fix:** `json::View` finds a field in the text itself, in one pass with a counter for the depth, and builds nothing. Half a pair reads as U+FFFD.
Everything that reads a workflow's records in C++ uses it: notes, standings, forced cancels and `workflows show`. Boost.JSON 1.81 refuses half pairs
as nlohmann does, so no library at hand would do.

**Cost:** A value that is malformed deep inside no longer makes its record unreadable to the dispatcher, which never looks there. No format changed.

**Test:** `test_a_forced_cancel_takes_a_note_of_any_depth` in tests/dispatcher/test_odd_bytes.py. tests/dispatcher/json_view_test.cc compares the
reader with a parser on random documents, and `notes_fuzzer` has such inputs.

## function-answer-aborts-every-engine

**A function's large trailer ended every engine in turn**

**Found by:** a model testing workflows.

**How it showed:** A function answered in chunks, with a trailer field of 70,000 bytes. The calling engine died of an uncaught `std::length_error`.
Its successor made the same call, and died too.

**Cause:** Beast's limit on headers doesn't cover trailers, and its container of fields throws for a value past 64 KiB. The calling side also had the
assertion of [chunked requests](cancels.md#chunked-request-aborts-any-node).

**Fix:** Answers go through the same `GuardedParser` as requests. `AnswerParser` keeps the status, four headers and the first 1,000 bytes of the body,
and no trailer.

**Cost:** A connection for calls has a buffer of 2 KiB in place of Beast's own (reasoned).

**Test:** `test_an_answer_with_a_huge_trailer_is_a_failed_call` in tests/dispatcher/test_odd_bytes.py, and `http_pieces_fuzzer`.

## garbled-holds-abort-storage

**Two garbled messages aborted storage nodes**

**Found by.** the simulator, with garbled messages (seeds 78020914 and 78029713).

**How it showed.** A primary ended in a failed `CHECK`. No client or ordinary fault was found that does this: a sound peer sends neither message.

**Cause.** A page of a held file could claim to lack IDs beyond the trim point. And a batch could have a hold whose tag lacks the hold's record, which a later release asserted.

**Fix.** The page is dropped and asked for again. The hold is ordered by then, so the node halts and says why, as it does when it lists such a hold.

**Cost.** None.

**Test.** `FaultyPeer.AHeldFileThatClaimsToLackTheIdsOfKeptRecordsIsAskedForAgain` and `FaultyPeer.AHoldOnAnotherTagsRecordHaltsThePrimaryThatReleasesIt`.

## gateways-408-lets-the-refund-overtake-the-charge

**A gateway's 408 lets the refund overtake the charge**

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** "If another run may still be making one, as after a timeout, a proxy's error or a takeover, the run calls it again with its key, so that a refund can't overtake its charge" (docs/workflows.md). "A proxy may give a call up with any status" (docs/protocol/dispatcher.md).

**Harm.** A gateway that keeps its connections gives a slow call up with 408, and the run goes on in its charge. The workflow has been cancelled. The next run records the charge as cancelled and refunds. The bank books the refund, and then the charge: every time, in all three SDKs. It passes with 504.

**Cause.** `src/server/http/caller.cc:195` takes any 408 on a reused connection for the close of an idle one, however long the call has been open. It sends the call again at once, and doesn't set `has_lost_attempt_` as `on_broken` does. So the repeat says `overlap_ms: 0`, and the dispatcher never hears of the first attempt.

**Previous release.** Wrong too, at a4a6fed with Python. TypeScript wasn't run there.

**Fix.** The call that is sent again after a 408 tells of an overlap, as one after a broken connection does.

**Cost.** A cancel that meets such a call makes its pending step again (reasoned).

**Test.** The case of this name, which failed before the fix.

## group-after-a-cancel-never-aborts

**A TaskGroup that failed after a cancel never stopped its tasks**

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** A workflow caught its cancel, and later settled up in a group. One task was declined, and another went on to make ten charges. The release before made one.

**Cause:** After a cancel, every step of the run held every group back.

**Fix:** A group waits for the same steps as a result does, with or without a cancel, and only for its own.

**Cost:** A sibling's ordinary steps are dropped again, as asyncio has it. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_group_that_fails_after_the_cancel_stops_its_tasks`.

## handed-over-workflow-refunds-before-its-charge

**A workflow that was handed over refunded before its charge**

**Found by:** A model testing the SDKs on real processes.

**How it showed:** A script's `run` was in a slow charge. An operator cancelled the workflow and handed it over with `start`. The cluster's run refunded, and the charge landed afterwards. The same happened when the start came first.

**Cause:** A run ruled twins out by the call's `overlap_ms`, and the dispatcher knows only its own calls.

**Fix:** A call counts as alone only if the history shows no other runner. A start without a nonce is a handover, and `run` on a started workflow first appends `own_run`. Such a run also records its answer in `twins/N`, so it calls no step that a call is stopping.

**Cost:** One append in each round for `run` on a started workflow. An earlier release's command line wrote starts without a nonce, so a cancel of those workflows calls a pending step, as after a takeover. An earlier SDK's `run` on a started workflow stays unseen. Reasoned.

**Test:** The case of this name, and `tests/sdk/test_workflow_twins.py`.

## handler-that-signals-first-loses-its-refund

**A handler that was sending a signal lost its refund**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A handler signalled the customer, and then refunded. Another branch failed in between, and the refund was never called. The tester also saw TypeScript drop a handler's second operation, a `start`, which couldn't be marked.

**Cause:** The result waited only for a pending step.

**Fix:** A handler's signal [holds the result too](cancels.md#caught-error-ends-anothers-refund). `start` and `child` take `cancellable`.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_branchs_error_ends_no_others_compensation` and `test_a_mark_overrules_the_block`.

## held-groups-failure-loses-its-refund

**A group that was held back lost its handler's refund**

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** Three parcels each failed in a group of their own, and refunded in `except*`. Only the first was refunded. The release before refunded all.

**Cause:** The first refund held the other two groups back, and its branch gave the result before they were let go.

**Fix:** A group [waits only for its own compensations](workflows.md#failed-group-halts-unrelated-branches).

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_failed_group_holds_up_only_its_own_tasks`.

## helper-of-a-handler-loses-its-refund

**Under asyncio, a refund in a handler's helper was dropped**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** An `except` block awaited a helper, which tolerated a failed `gather` and then refunded. Another branch passed the cancel on, and the refund was never called.

**Cause:** asyncio resumes a task whose future has failed with `throw`, and CPython then doesn't link the outer coroutines' exceptions. So `sys.exception()` was `None` for that turn.

**Fix:** The run also asks each frame of the task whether it stands in a handler, which its code's table of exceptions shows. That works for a waiting task too.

**Cost:** A few microseconds for each operation of a workflow with several tasks. Measured roughly: a replayed step took 23 µs before, and 36 with the walk.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_handlers_helper_compensates_after_a_failed_gather`. `test_handler_frames.py` compares the reading with `sys.exception()` in 512 nestings of blocks, and passed on 3.11 to 3.14.

## hundredth-question-loses-the-refund

**A loop that was told of its cancel lost the refund**

**Found by:** A model acting as tester. No release had this.

**How it showed:** A shipment charged with an undo, packed 150 parcels, and returned if it found itself cancelled. After a cancel it completed with the charge kept. Before, its next wait had raised `Cancelled`.

**Cause:** [A fix for endless loops](cancels.md#cancel-never-reaches-a-polling-loop) made `cancelled` true wherever the function then ended at once. It took that to be harmless, and overlooked the steps that were skipped.

**Fix:** That fix was taken out. Leaving out only the workflows with undos wouldn't do, since a handler around the later wait may refund too.

**Cost:** Those loops are endless again.

**Test:** The case of this name.

## hung-call-holds-up-every-undo

**A hung call held up every undo**

**Found by:** A model acting as tester.

**How it showed:** A carrier never answered, and ten timeouts later the earlier charge still had no refund.

**Cause:** An undo waited without bound for calls in its own process.

**Fix:** It ignores a call that is three timeouts old. Letting the other undos pass would have broken their order.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## idle-consumer-undoes-a-queues-release

**An idle consumer undid every release of its queue**

**Found by.** A model that tested an earlier fix.

**How it showed.** While a `take` waited on an empty queue, each release succeeded, and the tag was held again at once.

**Cause.** [The release's note](state.md#forgotten-queue-of-a-dead-engine-delivers-again) woke the round, whose cursor passed it. So the value changed, and was written with a hold.

**Fix.** A cursor passes a note only together with a later item. The round still waits for what follows the note.

**Test.** `ObjectLosses.AWaitingTakeUndoesNoReleaseAndStillGetsTheNextJob`, and the case of this name.

## idle-worker-never-gets-its-cancel

**An idle worker never gets its cancel**

**Found by:** A model acting as tester.

**How it showed:** A worker was ended as asyncio's manual does it, with `join`, `cancel` and `gather`. Another branch polled with plain steps until that was done, which it never was.

**Cause:** A cancelled task that waits outside the context is left alone while any plain step is under way, since that step may free it for a refund.

**Fix:** It gets its cancel once other tasks have made 100 plain steps, if it waits at a queue that has been joined and has had no item since.

An earlier fix cancelled at once at any `Queue.get`, and [lost the refund of a handler at a pool](cancels.md#dropped-branchs-refund-behind-a-pool-is-lost). The count alone would lose it behind a line of 100 others, and so would a test for an empty queue if the handler awaits a reply (reasoned). Nothing joins a pool or a queue of replies.

**Cost:** asyncio has no call that says whether a queue was joined, so the SDK reads two of its private fields. An item that another task puts on that queue after its 100 steps is no longer taken by the cancelled worker, just as in plain asyncio. A task at an event, a lock or another queue still waits for as long as the polls go on. Mark those as cancellable.

**Test:** The case of this name, and `test_plain_polls_hold_up_a_cancel_at_a_queue_unless_that_was_joined` in `tests/sdk/test_workflow_drops.py`.

## inner-semaphore-charges-after-the-cancel

**The tasks of a queued branch charged after the cancel**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Orders took turns at a lock, and each limited its parcels with a semaphore. After the cancel, each waiting order stopped its first parcel and charged the rest.

**Cause:** All tasks of a queued branch shared one flag, so the first that got `Cancelled` made its siblings count as told.

**Fix:** Each task has its own flag. One that gets the cancel clears it for itself and for the tasks that started it.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_each_task_of_a_queued_branch_gets_the_cancel`.

## inner-step-in-doubt-gets-no-undo

**A step whose inner step was in doubt got no undo**

**Found by:** A model acting as tester.

**How it showed:** An inner charge lost both of its answers. The workflow failed with no refund.

**Cause:** The outer step's failure was recorded as certain.

**Fix:** A step with an undo is [in doubt](../claims-bind-the-code.md) if any inner step may have had its effect.

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.

## large-api-answer-aborts-every-engine

**One large answer aborted every engine**

**Found by:** A model acting as a tester.

**How it showed:** A tenant appended 30,000 records whose IDs were padded with NUL, and read them with `api`. Each engine that the client tried aborted.

**Cause:** A page was bounded at 4 MiB before JSON spelled it in up to six times as many bytes. The answer passed the 16 MiB of a message, and the loop's `CHECK` on its framing failed.

**Fix:** A page of records ends at 12 MiB of JSON, with `more` and `next`. `http::answer_of`, through which every answer to a `Call` goes, replaces one that still doesn't fit by `too_large`, in doubt unless the call is a GET. The other `CHECK`s of the routes, the objects and the dispatcher were read, and none depends on a size that a caller chooses.

**Test:** `Answers.OneOfAnySizeMakesAWholeMessageAndHidesNoEffect`, and `tests/http/test_large_answers.py`. The fuzzer `tests/http/test_fuzzed_limits.py` finds this abort in 0.4.0 by itself, at its seed 16. libFuzzer's target can't: its inputs have a few KiB, and its fake engine never frames an answer to a `Call`.

## late-call-lets-the-refund-overtake-the-charge

**A call that arrives after its timeout lets the refund overtake the charge**

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** "If another run may still be making one, as after a timeout, a proxy's error or a takeover, the run calls it again with its key, so that a refund can't overtake its charge" (docs/workflows.md).

**Harm.** One instance of a function is paused, so a call waits in its socket past the timeout. The next call reaches another instance, whose charge is slow. The workflow is cancelled, and the first instance wakes up. Its run records the charge as cancelled and refunds. The bank books the refund, and then the charge: every time, in all three SDKs. It passes if the instance wakes up after the end. By reading, a call that waits in a gateway's queue, for a cold start or for a free worker does the same.

**Cause.** The call says `overlap_ms: 0`, which was true when it was sent. The run counts its timeout from when it *read* the call (`clients/python/src/metalog/workflow/_dispatch.py:26`, `clients/typescript/src/workflow/dispatch.ts:29`), so it takes itself to be alone, and records that in `twins/1`.

**Previous release.** Wrong too, at a4a6fed with Python. TypeScript wasn't run there.

**Fix.** A call carries `seen`, the record up to which the dispatcher had read. A run whose history has a cancel, or an answer about twins, past that record can't rule out a twin that began after its call. No clock is involved.

**Cost.** A call that is made just before a cancel, and reads it, calls its pending step and then compensates (reasoned).

**Test.** `test_a_call_that_is_older_than_a_twin_doesnt_rule_it_out`, and the case of this name.

## late-member-command-undoes-a-later-one

**A late member command undid a later one**

**Found by:** a model reading its own fixes, and then shown on real processes.

**How it showed:** A `member drain` was held up in a proxy and interrupted. `member add` of that node then succeeded. When the drain arrived, the node began to drain.

**Cause:** The engine dated such a command as it arrived, which covers only a wait in its own socket. And a command that found nothing to change left no
trace for a late one to be compared with.

**Fix:** The command line reads the metalog's index from a status before each attempt, and sends it along. The leader does nothing for a date from before the
last change of members. A command that is done commits the members again, changed or not. A command of an earlier release has no date, and is still dated as it arrives.

**Cost:** One status for each attempt, and one entry for each command. A new kind of admin command, so `metalog member` needs the new servers (reasoned).

**Test:** tests/sequencer/late_changes_test.cc, and the case of this name, also with `--drained`.

## late-quota-change-undoes-a-later-one

**A late attempt to change a quota undid a later change**

**Found by.** The model that made [the rule for late calls](../late-api-calls.md).

**How it showed.** An attempt through a client's `api` was held up, and then put an old limit back.

**Cause.** Only `if_version` protected it, and the caller had to give that. The tail can't date it, since a quota's change makes no record.

**Fix.** The engine tells a dated call the quotas' version as its `upto`, by the same refusal as for a call that replaces. So clients no longer take that refusal's number for a sequence number.

**Cost.** Two more questions to the leader for each change.

**Test.** The quotas' stories in tests/sdk/test_late_routes.py, which no longer give `if_version`.

## late-removal-undoes-a-later-schedule-or-function

**A late removal undid a later schedule, function or limit**

**Found by.** A model acting as a tester.

**How it showed.** Each removal succeeded through another engine, and its target was set anew. After a trim and the window of IDs, the first attempts removed all three.

**Cause.** Only the request ID guarded them, and the next change released its record.

**Fix.** They replace, under [the rule for late attempts](../late-api-calls.md).

**Test.** `tests/sdk/test_late_routes.py`.

## lookup-aborts-the-engine

**A function whose URL has a host name aborts the engine**

**Found by:** A model testing the clients, which read the dialer and then tried it.

**Promise:** A workflow's function is called as long as the log and one engine work. A function's server may close an idle connection.

**How it shows:** The function was at `http://localhost:8000/`, and a few hundred workflows began each second. When Node's server closed each connection after its answer, the engine ended within 9 s in six runs of six, with `CHECK failed: lookup->ended`. With `closeIdleConnections` once a second or ten times a second, it did so in two runs of six, of 20 to 40 s. With `127.0.0.1` in the URL it lived.

**Cause:** By reading. A name is looked up on a thread, and the dialer takes any end of its `async_wait` on an eventfd for that thread's end (src/client/dialer.cc). Asio gives a closed socket's state to the next descriptor at once, though an event for the socket may still be queued. The dispatcher drops an idle connection that the server has closed, and dials in the same handler. The queued event then ends the new wait. The C++ client has the same dialer.

**Earlier code:** a4a6fed aborts too.

**Fix.** The dialer reads the eventfd, so a stale event finds nothing and the read goes on waiting. The two other bare waits, for an inbox and for a connection to accept, already try their call and wait again.

**Cost.** One more system call for each lookup (reasoned).

**Test.** `ClientDialer.TakesNoEventOfAClosedSocketForItsLookupsEnd` closes a descriptor whose event is queued and then dials, which confirms the cause: it aborts without the fix. The case of this name passes.

## low-file-limit-aborts-a-node

**A low limit on open files aborted a node without a reason**

**Found by.** a model that tried limits from 8 to 48.

**How it showed.** With 11 to 18 files, a storage node ended in a failed `CHECK` on `bell_` or `epoll_`.

**Cause.** The descriptors that a process makes at its start were asserted, though they can run out.

**Fix.** The process says what failed, advises raising the limit, and exits with 1.

**Cost.** None.

**Test.** `tests/operations/test_file_limit.py`.

## marked-charge-keeps-a-refund-from-its-lock

**A marked charge keeps a refund from its lock**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break [the bar on marked steps](workflows.md#dropped-branch-drains-a-limiter), which brought it. The code before that makes the charge and the refund, and the release before makes neither (run).

**Promise:** A workflow's result waits for its branches' compensations.

**How it shows:** Under asyncio, a workflow fails while a refund with `cancellable=False` awaits a lock, whose holder then begins a step with `cancellable=True`. The refund is never made if one unfinished helper has started both, by `gather` or a `TaskGroup`.
Nor is it if the lock was taken by hand or within an `asynccontextmanager`, or if the handler awaits an `Event` that follows such steps.

**Cause:** The charge is no longer let through, and [its task can't be cancelled](cancels.md#result-drops-a-refund-behind-a-lock). So the handler is dropped.

**Fix:** None. Take no lock for a refund, or refund after the branches have ended.

**Test:** The case of this name.

## marked-child-halts-a-cancelled-workflow

**A cancel beside a marked child halts the workflow for good**

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** Each pending operation raises `Cancelled` "at the same point in every run", a cancel "never stops a compensation", and unchanged code replays.

**Harm.** The workflow fails with `HistoryMismatch` for ever, and the refund after the child is never made. It takes no fault: a `child(..., cancellable=False)` that is running at the cancel, another branch that records something upon the cancel, and a step after the child.

**How often.** Every time, in asyncio and TypeScript. The control (a marked step) passes.

**Cause.** c319bda. A spared `ChildResult` has `cancellable = False` (`_replay.py:352-353`, `replay.ts:358-359`), so `_next_to_cancel` (`_replay.py:297-305`) doesn't wait for it, and the live run gives the cancel while the child runs. A replay finds the child's note in `_ended`, and gives it *before* the cancel, though it lies after it (`_next`, 213-236; `_is_after_cancel`, 314-318). The next step is then pending and holds the cancel back, so the other branch's recorded step is unreached. Outcomes of a spared child that lie past the cancel need one order in all runs.

**Previous release.** It has no `cancellable`, and didn't halt. New with c319bda.

**Fix.** An outcome that a cancel doesn't stop, and that lies past it, is given only after the cancel, if the cancel can be given. A run that hasn't read that outcome yet does the same, so all runs have one order. A wait whose outcome lies past the cancel counts as stopped, however far the run has read.

**Cost.** None (reasoned).

**Test.** The case of this name, which failed before the fix.

## nested-groups-lose-refunds-on-3-13

**Nested TaskGroups lost their refunds on Python 3.13**

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** Each task of a group waited in a group of its own, and refunded in `except*`. After a cancel none was refunded. On 3.12 all were.

**Cause:** The inner and outer groups were told of their failures together, so the outer cancelled each task before its handler began. Up to 3.12, an inner group swallows that.

**Fix:** Groups are told one at a time, the youngest first.

**Cost:** None. Reasoned.

**Test:** The case of this name, which needs Python 3.13, and `tests/sdk/test_workflow_cancels.py`, `test_an_outer_group_awaits_the_handlers_of_inner_ones`.

## one-workflow-stops-every-bulk-cancel

**One workflow stopped every bulk cancel**

**Found by:** a model acting as a tester.

**How it showed:** One tenant's workflow had lost a record. Each bulk cancel failed there, and missed a hundred of another tenant's.

**Cause:** One row's error failed the page, with no cursor.

**Fix:** See [What a bulk call reaches](../bulk-calls.md). 

**Test:** `test_a_bulk_call_goes_on_past_what_it_cannot_reach_and_then_fails` in tests/dispatcher/test_finding.py.

## outage-lets-a-cancelled-sleep-run-into-a-charge

**After an outage, a cancelled order's sleep ran into its charge**

**Found by:** A model that tried to break [the fix for pacing sleeps](#cancel-cuts-a-sleep-short-beside-an-unclaimed-step), whose first form brought it. No release had this.

**How it showed:** While the function was down, an address came, then the cancel, and then a cooling-off sleep ran out. The label's step was unclaimed all that time, so the sleep ended, and its branch charged.

**Cause:** Every unclaimed step counted as under way.

**Fix:** For a sleep that was running at the cancel, a step counts only if it has no limit, and steps have followed one another since the sleep began. In a single run, one of those would have been under way throughout.

**Rejected:** Counting no unclaimed step for such a sleep. A cancel that came between a late run and the next would still have lost its refund.

**Test:** The case of this name, and `test_a_sleep_that_was_running_is_interrupted_though_a_step_is_yet_to_come`.

## outage-lets-the-refund-overtake-the-charge

**After an outage, a refund overtook its charge**

**Found by:** A model acting as tester.

**How it showed:** After nine failed runs, a process died with a charge on its way. The next call was refused, and the refund went at once.

**Cause:** The eighth claim serves all later runs, so its timer had long expired.

**Fix:** Behind that claim, [the undo awaits a timer of its own](../claims-bind-the-code.md).

**Test:** The case of this name, and `tests/sdk/test_workflow_claims.py`.

## outer-groups-failure-cuts-a-finally-block-short

**An outer group's failure cuts a `finally` block's tasks short**

**Found by:** A model testing the SDKs, with random workflows. The release before loses these steps too.

**Promise:** A step that begins in any `finally` block is a compensation. A `TaskGroup` cancels its other tasks only once their compensations have finished.

**How it shows:** A task of a `TaskGroup` is in `finally: await asyncio.gather(clean_up(1), clean_up(2))`, with no error. Another task of the group fails. Each cleanup finishes the step that it is in, and its later steps are never made. They are made if the block awaits the cleanups in turn.

**Cause:** `Branches.is_in_finally` doesn't look at the task that started this one if any of this one's groups has failed. That is meant for a group that fails inside the block. But `Branch.groups` also has the groups around the block.

**Fix:** Only a failed group whose first task was started in a `finally` block counts.

**Cost:** A failed group now waits for such cleanups, as it does for those that the block awaits in turn. A group that is itself in an outer `finally` block still cuts an inner block's tasks short (reasoned).

**Test:** The case of this name, and `test_a_finally_block_finishes_though_a_group_around_it_fails`. Both fail without the fix.

## own-error-named-cancelled

**A user's error class named `Cancelled` was taken for the SDK's**

**Found by:** A model testing workflows on real processes.

**How it showed:** A step's own `Cancelled` wasn't caught by its class, and the shipment failed while charged. A real cancel was caught as the user's class, and
the shipment was booked again and never refunded.

**Cause:** Classes were recorded and matched by their bare names.

**Fix:** A user's class with one of the SDK's three names is recorded with `~` before it. The SDK's names stay, since earlier SDKs and the server write them.
Older records of steps are still matched by the bare name. A workflow whose handler has already taken a real cancel for its own error is [replayed that
way](dispatcher.md#rolling-deploy-of-a-patch).

Two of a user's own classes with one name still catch each other's errors in TypeScript, which has no module to record.

**Cost:** A run that ends in a mismatch after a timeout or a cancel replays once more. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_users_classes_are_told_from_the_sdks`.

## patch-before-a-failed-charge-loses-its-refund

**A patch before a failed charge lost its refund**

**Found by:** A model acting as tester.

**How it showed:** A charge had its effect and lost its answers. The guide's own fraud check was then deployed. `patched` was true, the check declined, and nothing was refunded.

**Cause:** `patched` ignored claims, and a closed claim halted no code.

**Fix:** [Every call has a claim, which binds the code](../claims-bind-the-code.md). It also makes `patched` false.

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.

## patched-step-lands-after-old-codes-refund

**A patched step's effect lands after old code's refund**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model testing the SDKs, once, in a rolling deploy. The case shows it every time.

**How it shows:** New code was in a slow step under a patch when its call timed out. The workflow was cancelled, and the next call reached old code. The bank booked the charge, the refund, and then the patched step's fee.

**Cause:** A run waits for a twin's step by calling it again with its key. Old code has no such step.

**Not fixed:** Recording the patch before the step wouldn't stop old code, which can't be told from later code that has dropped the patch. Waiting out each overlap before a cancel would delay all cancels after a fault, and still not cover a step that outlasts that wait. Old code has no compensation for the step either way.

**Built, and undone:** In 47f9f82d a run under a patch appended `begun/KEY` before it called a step, and code that met a cancel and didn't reach such a step halted until the new code was back. That cost an append a step,
and passed the case once that routed back to the new code. It didn't help where old code had gone on before the cancel, or with an earlier SDK. A tester then showed that it [kept a patch for old code's result](workflows.md#patch-outlives-old-codes-step),
and [halted a rollback](upgrades.md#cancel-in-a-rollback-halts). A step that hangs looks like one that has failed, so a record that binds old code also stops the rollback of a faulty step.

**Cost:** None, since nothing was changed.

**Test:** The case of this name.

## patient-proxy-lets-the-refund-overtake-the-charge

**A proxy that repeated a slow call let the refund overtake the charge**

**Found by.** A model testing the clients. It is the usual form of [a bug that is still open](cancels.md#repeating-proxy-lets-the-refund-overtake-the-charge), which has the promise, the cause and what was tried in vain.

**How it showed.** A proxy gave a call up after its own timeout and sent it again. The second run failed, and said that it had stopped. After a cancel, the refund came before the first run's charge.

**Fix.** The first run leaves one trace: the time that it took. A failed run now says how long it ran. If the call took a second more than that, the dispatcher treats it as a call that got no answer.

**Cost.** A failed call that waited a second for a cold start or in a queue looks the same. A cancel within the next timeout then has the pending step called and compensated, as after a gateway's 503. Reasoned.

**Test.** The case of this name, `Dispatched.ACallThatTookFarLongerThanItsFailedRunMayHaveHadAnother` and `test_a_failed_run_says_how_long_it_took`.

## plain-race-in-finally-never-ends

**A race of a plain step in a `finally` block never ends**

**Found by:** A model. It is open.

**How it showed:** A timer won its race with a notice whose service was down. The workflow went on retrying the notice, and didn't end.

**Why it is open:** The result [waits for every plain step](../../docs/cancelling.md), since it may be a refund. With `cancellable`, the workflow ends.

**Tried:** In TypeScript, the function's end stopped a pending plain step that had failed once. The case passed. In the same script with a refund for the notice, and a bank that recovers after six calls, the refund was never made. Today it is.

**No fix exists:** Say that the workflow ends after N failed calls of the notice. A refund whose bank recovers after N + 1 has the same history up to there, but for a name, so that workflow ends too. The manual of 0.4.0 promises that its result waits for the refund.

**Test:** The case of this name, which is expected to fail.

## plain-steps-at-a-limiter-charge-after-the-cancel

**Plain steps at a limiter charge after the cancel**

**Found by:** A model. It is open.

**How it showed:** Four parcels queued at a limiter when their workflow was cancelled. All four were charged afterwards.

**Why it is open:** [Nothing stops a plain step](../../docs/cancelling.md), since it may be a refund. A step with `cancellable` is stopped.

**Tried:** In TypeScript, a plain step that began after the cancel was stopped, unless it began in the direct reaction to the error. The case passed. The same script with "refund" for "charge" then made one of its five refunds.

**No fix exists:** Those two programs differ only in their steps' names and in what the functions send, and the SDK must decide before it calls one. So it does the same for both. The manual of 0.4.0 promises all five refunds, since "a refund needs no option".

**Test:** The case of this name, which is expected to fail.

## proxys-503-lets-the-refund-overtake-the-charge

**A proxy's 503 let the refund overtake the charge**

**Found by:** A model testing the SDKs on real processes.

**How it showed:** A proxy gave a call up with 503 while its run was in a slow charge. After a cancel, the next run recorded the charge as cancelled and refunded. The bank booked the refund, and then the charge.

**Cause:** The dispatcher took every failure but 502 and 504 for the handler's own word that its run was over. Nothing marked an answer as the handler's.

**Fix:** The rule is reversed. Any failed call may still run, unless its answer has `Metalog-Workflow: stopped`, which only a handler with no step under way writes. So may one that is answered with success while the log shows no suspension, as by a gateway that answers at once.

**Cost:** Behind a proxy that drops the header, or with an older SDK, a cancel calls a failing step again for up to two timeouts before it stops it. Reasoned. A proxy that itself repeats a call, and passes only the second answer on, still hides the first run.

**Test:** The case of this name. `AnswerParser.OnlyTheHandlerCanSayThatAFailedRunIsOver`, `Dispatched.ACallThatWasAnsweredWithSuccessAndNoSuspensionMayStillRun`, and the headers in `tests/sdk/test_dispatched.py`.

## python-sends-a-cancelled-append

**An append was sent after it had been cancelled**

**Found by.** a model testing the clients.

**How it showed.** A call was cancelled while the client asked for its date. Its record was sent 0.3 s later, and landed.

**Cause.** Neither the answer with the date nor a connection that had just been established looked at whether the caller still waited.

**Fix.** No attempt is made or sent for a caller that has gone.

**Cost.** None.

**Test.** `test_a_cancelled_append_is_not_sent_afterwards` in `tests/sdk/test_pending_calls.py`.

## queued-branch-misses-its-refund

**A branch behind a semaphore missed its refund, or waited for ever**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** Three charged parcels took turns at a semaphore to wait for their scans. After a cancel, one was refunded.

**Cause:** A [queued branch](cancels.md#queued-branches-charge-after-the-cancel) got the cancel only at a step. And one that had learned of it from `context.cancelled`
had its refund cancelled.

**Fix:** It gets the cancel at a wait too, under a patch of the SDK's own. Asking `context.cancelled` counts as handling it.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_branches_that_await_a_semaphore_or_a_race_compensate_too`.

## queued-branches-charge-after-the-cancel

**Branches behind a semaphore charged after the cancel**

**Found by:** A model testing workflows on real processes.

**How it showed:** Five parcels were charged two at a time. At the cancel, two branches let go of the semaphore, and the next two charged and were never
refunded.

**Cause:** Only pending operations get `Cancelled`, and whatever begins afterwards counts as a compensation. A branch that waits for a semaphore has nothing
pending.

**Fix:** Under asyncio, the run notes the tasks that are waiting for a `Semaphore` or a `Lock` when the cancel is given. Such a task's next step is recorded as
cancelled, unless it handles an exception.

For a queue, and in TypeScript, the SDK can't be right. A limiter's next job and an idle worker that is handed a refund both wake from a plain promise, in the
same turn, and begin a step. One must be stopped and the other must not. So a program can ask `context.cancelled`, and the manual shows that.
Later, TypeScript learnt to [defer such a step](cancels.md#typescript-limiter-charges-after-the-cancel).

**Cost:** A run keeps a weak set of its tasks. Reasoned.

**Tried in vain:** On paper: stopping every task that hasn't been given the cancel. The parent hears of it through `gather`, so its refund would be stopped, as
would a worker's.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_queued_branch_charges_nothing_after_the_cancel`.

## race-in-finally-holds-the-result

**A step that loses a race in a `finally` block holds the result**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break [the fix for `finally` blocks](cancels.md#cancel-stops-a-finally-block). That fix, e515df89, brought it. Its parent and the release before are right (run).

**Promise:** A `finally` block that no error has reached counts only while it lasts, and an ordinary step stops with the result.

**How it shows:** `finally { await Promise.race([notify, sleep]) }`, or the same with `asyncio.wait`. The notice's service is down, the timer wins, and the workflow returns. It gets no result, and retries the notice without end. No cancel and no error is needed.

**Cause:** A step that begins in the block stays a compensation after the block has ended, and the result waits for compensations. Python decides it once, in `_begin_step`. TypeScript's `isInFinally` doesn't ask whether the block still lasts if the step is called directly from it.

**Fix:** None. Such a step could hold the result only while its block lasts, or only after a cancel. Neither was tried. The earlier fix stays, because the cleanup that it saves was lost for good, and this result comes once the service is back.

**Cost.** None, since nothing was changed.

**Related:** While a step of such a block keeps failing after a cancel, the other branches aren't given the cancel, so their refunds wait until it succeeds (run). A step with `cancellable=False` did that before.

**Test:** The case of this name.

## raising-reducer-blocks-the-refund

**A reducer that kept raising blocked a cancelled workflow's refund**

**Found by.** A model acting as a tester.

**How it showed.** `context.apply` with an undo kept raising "out of stock". After a cancel, the workflow stayed `retrying`, and the earlier charge wasn't refunded.

**Cause.** The step was in doubt, so its undo first applied the operation, which raised again for ever.

**Fix.** If that fails, the undo gives the operation's ID to a transaction that changes nothing. Once that has the ID, no late call can apply the operation, so there is nothing to undo. If the operation got the ID first, the undo is tried again, and gets its answer.

**Cost.** A key that had no state then has `initial` as its state.

**Test.** `test_an_operation_that_keeps_failing_is_ruled_out_and_holds_up_no_undo` in tests/objects/test_workflows.py, and its twin in node_objects.js.

## reads-by-number-abort-engines

**Many reads by number aborted an engine**

**Found by:** a model testing ordering and reads.

**How it showed:** 10,000 reads by number at once, on 4,096 shards, took an engine to about 3 GB. It then failed the `CHECK` on the number of its
slots.

**Cause:** A read by number is a scan of one record. It was admitted for 768 bytes, but has a lane for every shard, and a fetch for every shard with a
later record. Nobody was charged for those.

**Fix:** A scan reserves that memory from its client's share before it gets its stream, and is refused as `overloaded` otherwise, which clients retry.
A scan that goes back to waiting returns it.

**Cost:** Fewer scans run at once with many shards. Measured, one run each: 2,000 reads by number on 1,024 shards took 2.8 s and 51 MiB, and 4.4 s and
473 MiB before. 30,000 on 16 shards took 1.5 s, and 1.4 s before. The flood above peaks at 74 MiB.

**Test:** `ScanMemory.ReadsByNumberThatWouldOutgrowItAreRefused` in tests/sim/stories/scan_memory_test.cc.

## rebuilt-replica-undoes-a-release

**A rebuilt replica undoes a release**

**Found by.** the simulator, with the seed 13045872. A model testing [the fix for purges during a rebuild](erasures.md#purge-during-a-rebuild-loses-held-records) then showed it on real processes.

**How it showed.** Held tags were released, and a trim followed. A replica was rebuilt at once. It stayed a little behind for 20 s, while its shard got further releases and no record.
Once it was the primary, 56 released tags were held again, and a trimmed record could be read. The program before that fix passes.

**Cause.** By reading. A rebuilt replica's `ReplicaLog::through` is zero until it settles a record or has all that is ordered. So `Pass::plan` takes every stored hold for newer than the log, and keeps it as it is.
The pass moves the copied forward point past the releases all the same, and nothing looks for them there.

**Fix.** [The account of the simulator's seed](lifetime.md#rebuilt-replica-forgets-a-release) has it, and its cost.

**Test.** The case of this name.

## repeated-cancel-is-refused-after-a-checkpoint

**A repeated cancel was refused after a checkpoint**

**Found by:** The random orders of `tests/sdk/test_books_property.py`, in one of 1,000 seeds (depot 30385).

**How it showed:** A cancel came during a round's last operation, and a trim passed it. In the next round a repeat failed with `trimmed`, and the command line said that the workflow had ended.

**Cause:** The checkpoint had released the first cancel's record, whose ID stays taken until the next trim. A repeat [made no append](cancels.md#repeated-cancel-refunds-twice) only if the workflow had been *given* its cancel.

**Fix:** It makes none if the checkpoint carries a cancel either.

**Cost:** None. Reasoned.

**Test:** The case of this name, `Requests.ACancellationThatACheckpointCarriesIsNotRecordedAgain`, and "a cancel that a checkpoint carries is not recorded again" in `tests/sdk/cases/workflow_ends.json`.

## repeated-cancel-refunds-twice

**A repeated cancel refunded twice**

**Found by:** A model testing workflows on real processes.

**How it showed:** A subscription refunded on `Cancelled`, and went on through a checkpoint. After a trim the same cancel was sent again, and it refunded again
under a new key.

**Cause:** Only the request ID made a cancel happen once, and the checkpoint let trims take it.

**Fix:** Every later checkpoint has `was_cancelled`. A run then ignores further cancels, and `cancel` appends none. If an earlier SDK has acted on a second one,
the history doesn't fit, and the round is [replayed without that belief](dispatcher.md#rolling-deploy-of-a-patch).

**Cost:** One field. A checkpoint that an earlier SDK writes drops it. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_cancel_that_is_repeated_after_a_checkpoint_counts_once`.

## repeating-proxy-lets-the-refund-overtake-the-charge

**A proxy that repeats a call lets the refund overtake the charge**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by.** A model testing the clients named it as a lead, and the model that fixed [late calls](cancels.md#late-call-lets-the-refund-overtake-the-charge) wrote the case.

**Promise.** A refund can't overtake its charge.

**How it shows.** A proxy sends a call again by itself, and passes on the second answer. The first run is still in its charge. After a cancel, the next call says that no run overlaps, so the charge is recorded as cancelled and refunded, and then it lands.

**Cause.** The dispatcher sees one call and one answer, and a step leaves no record until it ends. So nothing shows the first run.

**Narrowed.** A repeat after the proxy's own timeout is [fixed](cancels.md#patient-proxy-lets-the-refund-overtake-the-charge). One within a second of the call, as after a reset connection or by hedging, is not.

**Tried in vain.**

- In code, in the Python SDK: a run that fails because a step's function failed leaves out `Metalog-Workflow: stopped`. The case then passes, blocking and under asyncio. But with no proxy at all, a cancel no longer stops a failing charge. With a timeout of 6 s, and a bank that refuses the charge until 3 s after the cancel, the bank booked the charge and the refund, where it books no charge today. If the bank stayed down, the cancel took 12.4 s instead of 0.2 s, with 8 further charges tried. Measured, one run each. That is a wrong answer in plain use, so it was not kept.
- On paper: each call appends a claim before its first step, and a repeat finds it. That is exact. It costs an append for each run, and a workflow that keeps failing would grow by a record for each call, which the dispatcher takes care to avoid.

**Cost.** None beyond that of the narrowing.

**Test.** The case of this name.

## restart-keeps-a-refund-inside-the-failed-step

**A restart kept a refund inside the failed step**

**Found by:** a model acting as a tester.

**How it showed:** Inside one step, a workflow charged, failed to book, and refunded. A plain restart delivered on that refund.

**Cause:** The copy dropped the inner failure, and kept the inner successes that followed it.

**Fix:** [A restart copies a prefix](../restarts-copy-a-prefix.md). The cut moves back to that failure, so the refund counts as a later success.

**Test:** `Copies.EndBeforeTheFirstInnerFailureThatTheyLack` in tests/dispatcher/history_copy_test.cc.

## restart-reuses-the-key-of-a-step-that-may-be-undone

**A restart reused the key of a step that may have been undone**

**Found by:** an exhaustive test of small sagas, in 12 of its combinations.

**How it showed:** A charge and its refund both had their effects, and both failed in doubt. The forced restart repeated the charge under its old key, which the bank dropped, and completed unpaid.

**Cause:** A step in doubt kept its key unless its undo had succeeded.

**Fix:** Neither key is safe, so such a restart is refused.

**Test:** tests/sdk/test_restart_property.py.

## result-drops-a-refund-behind-a-lock

**A workflow's result drops a refund that waits for a lock**

**Found by.** The model that fixed [the same loss in a `TaskGroup`](cancels.md#failed-group-drops-a-refund-behind-a-lock), when it looked for that mistake elsewhere.

**Promise.** A workflow's result waits for its branches' compensations.

**How it shows.** A handler in a `gather` awaits a lock, and another branch holds that at a wait or a sleep. A third branch's error ends the workflow. The refund is never begun, and nothing says so.

**Cause.** The result drops the other branches' waits, but doesn't cancel their tasks, so the holder never lets go. With no step pending, the round ends.

**Fix.** Where the round would have ended, the run first cancels each task that holds what a handler awaits, and the ordinary tasks that queue for it. Those would otherwise get the lock, and make their steps.
A task gets that cancel only once, so one that swallows it holds nothing up. No patch is needed, since an earlier run's history ends at that point.

**Left.** The refund is still lost if one unfinished task has started both the handler and the holder. A holder shows only if it used `async with` on an asyncio `Lock` or `Semaphore`. TypeScript has no way to stop a holder, or to see one.

**Cost.** The cancelled tasks' `finally` blocks make their steps. The first form of this fix [let their starters go on](state.md#freed-lock-charges-after-the-result), and [could freeze the process](state.md#freed-lock-freezes-the-process).

**Test.** The case of this name, and `test_the_result_frees_the_lock_that_a_refund_awaits`. Both fail without the fix.

## result-drops-refunds-past-a-hundred

**A TypeScript result drops the refunds past the hundredth**

**Found by:** A model that tried to break [the fix for a refund in the result's turn](cancels.md#result-overtakes-a-marked-refund). The code before that fix and the release before lose all of these refunds (run).

**Promise:** The workflow's result waits for a step with `cancellable: false`.

**How it shows:** A workflow aborts 150 branches and returns. Each calls the context once with the aborted signal, and refunds in its `catch` block. It completes after 100 refunds, and nothing says so.

**Cause:** `MAX_REFUSALS` is meant for one loop that spins, but all branches share the count. Later calls never settle.

**Fix:** All branches get their aborts together once the turn is at rest. The limit counts these rounds, and starts again with each outcome.

**Cost:** One branch that swallows over 100 aborts in a turn gets no further (reasoned). Without that limit, a loop that spins would freeze the process.

**Test:** The case of this name, and tests that make 250 refunds together and in turn. They fail without the fix.

## result-overtakes-a-marked-refund

**The result overtakes a marked refund that begins in its turn**

**Found by:** A model testing the SDKs. The release before loses such a refund too, and has no marks.

**Promise:** The workflow's result waits for a step with `cancellable=False`, even if another branch has passed an error on.

**How it shows:** A workflow drops the branch that has lost a race, and returns. That branch's `finally` block refunds with `cancellable=False`. The refund is never made, and nothing says so. In TypeScript it is made if the wait is written in the branch itself, and lost if it is in a helper.
Under asyncio the same happens if two branches await one step that fails, and one of them gathers its refunds. A failing `TaskGroup` cancels such tasks before their first step, too.

**Cause:** `AsyncRun._run_body` and `Run.#conclude` ask whether to hold the result at the moment at which the function ends. The other branches haven't finished that turn, so their compensations aren't pending yet. After a cancel the result is always held, and then this doesn't happen.

**Fix:** The run asks once the turn is at rest, and ends at once if no compensation is pending then. A failed group also counts a handler's task that has yet to take its first step.

**Tried in vain:** On paper, always holding the result. A background branch that sends signals without pause would then keep any workflow from ending.
In TypeScript, letting every branch finish the turn [charged after the result](workflows.md#dropped-branch-goes-on-after-the-result) and [kept loops going](workflows.md#dropped-loop-keeps-the-result). So only marked operations begin there.
Refusing the others at once would start refunds of charges that were never made, so they wait until the run stops.

**Cost:** In TypeScript, a marked refund that follows an unmarked step there is still lost. Under asyncio the other branches now finish the result's turn. Their ordinary steps aren't called, but a signal or a child that they begin there is sent, as it is when they begin it just before the result. A misuse there [only stops its branch](workflows.md#dropped-branch-fails-a-finished-workflow).

**Test:** The case of this name, two tests in `tests/sdk/test_workflow_branches.py`, and more in `node_workflows.js`. Those of the lost refund fail without the fix.

## returning-dispatcher-lets-the-refund-overtake-the-charge

**A dispatcher that returns lets the refund overtake the charge**

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** "If another run may still be making one, as after a timeout, a proxy's error or a takeover, the run calls it again with its key, so that a refund can't overtake its charge" (docs/workflows.md).

**Harm.** One of two engines is cut off for a few seconds under light load. The other takes its workflows over, whose charges are slow, and they are cancelled. The first engine returns and calls them. Those runs record the charges as cancelled and refund, and the bank books the charges afterwards: 4 to 7 of 12 workflows. It is a race, and showed in 4 of 15 rounds. With only the links to storage cut it showed in 2 of 4, and after a pause of the engine a call had too short an `overlap_ms` in 1 of 42. It passes if the engine returns after the end.

**Cause.** By reading: the returning dispatcher's pending beat lands before it reads the roster again. `Roster::on_page` in `src/server/workflows/roster/roster.cc` compares the active ones only after the last page, by when it has been dropped and added again. So it never learns that others had its partitions. They keep their old `ready_since`, from which `Calls::start` in `calls.cc` gives `overlap_ms: 0`.

**Previous release.** Wrong too, at a4a6fed with Python.

**Fix.** The roster knows since when it has followed the beats without a break and without a change of the active dispatchers. It looks after each record, since a later beat may undo a change that others have acted on. Calls tell of an overlap for one timeout from then.

**Cost.** For one timeout after any change of dispatchers, or 2 s without the log, a cancel calls a pending step again with its key (reasoned).

**Test.** `Dispatched.ACallAfterAnAbsenceSaysThatOthersMayStillRun`, and the case of this name. That case is a race, so one pass shows little.

## sdk-cancels-a-plain-tag

**An SDK cancels and starts a tag that is no workflow**

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** `cancel` "returns false if it hasn't begun" (docs/workflows.md).

**Harm.** A plain tag has a JSON record with the request ID `input`, and `show` says that it is no workflow. Python's `cancel` returns true and appends a note to it. `start` returns false, yet appends `workflow/start`, holds the tag, and so hands it to the cluster. Every time. With another ID, `cancel` returns false. By reading, TypeScript does both, and the command line and HTTP hand the tag over too.

**Cause.** dbbc160 gave only `show` and `unfinished` [the server's rule](workflows.md#plain-input-passes-for-a-workflow). `_cancel` in `_entry_points.py` and `_adopt` in `_starting.py` go by `open_if_kept`, which takes any `input`. `adopt` in `src/server/workflows/history/requests.cc` doesn't look at `evidence`.

**Previous release.** Wrong too, at a4a6fed with Python.

**Fix.** A cancel and a hand-over use the rule that `show` does, in both SDKs, and the engine's hand-over asks for evidence of a workflow.

**Cost.** None (reasoned).

**Test.** The case of this name, which failed before the fix.

## second-run-drops-a-refund-that-awaits-its-limit

**A twin made a run drop a refund**

**Found by:** A model acting as tester.

**How it showed:** The refund waited for its limit when its group failed. A twin went two steps further, and the first run ended the workflow without the refund.

**Cause:** A rule for format 4, which dropped steps without a record, was applied to all histories.

**Fix:** It applies only where such a release may have run, or if the history fits no other way.

**Test:** The case of this name.

## showing-a-workflow-aborts-every-engine

**Showing a workflow aborted every engine**

**Found by:** A model acting as a tester.

**How it showed:** A token for signals sent 20 whose event's name had 1 MB. Once the workflow had ended, opening it in the console aborted all engines.

**Cause:** The summary kept each untaken signal's event whole, so it met [the same `CHECK`](cancels.md#large-api-answer-aborts-every-engine).

**Fix:** That entry's guard ends the crash. A summary also keeps only the first KiB of such a name, so a sender can't keep the workflow from being shown.

**Test:** `tests/http/test_large_answers.py`.

## signal-in-an-undo-blocks-the-refund

**A signal in an undo blocked the refund**

**Found by:** A model acting as tester.

**How it showed:** Every run failed with the advice to signal outside the step, but an undo has no outside.

**Cause:** Signals are told apart by counting, and a replay skips a step's function.

**Fix:** In an undo, a signal is an inner step, whose key is the signal's ID.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## sleep-until-a-past-time-blocks-the-refund

**A sleep until a past time blocked the refund**

**Found by:** A model acting as tester.

**How it showed:** A length that came from a recorded clock was negative, so every run failed, also after a cancel.

**Cause:** Negative lengths were refused.

**Fix:** They count as 0, for sleeps and timeouts.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## spared-refunds-failure-is-swallowed

**The failure of a spared handler's refund is swallowed**

**Found by:** A model that tried to break [the sparing of blocked handlers](cancels.md#failed-group-drops-a-refund-behind-a-lock), which brought it. The release before never tries the refund (run).

**Promise:** A TaskGroup raises the errors of all its tasks.

**How it shows:** A spared handler's refund raises a `TerminalError`. The group's error lacks it, so code that reports failed refunds sees none. It is there if the handler wasn't spared. The step's record has it.

**Cause:** `_counts_as_cancelled` hides every terminal error of a spared task, also from the group that spared it.

**Fix:** The error isn't hidden if the task is one of the sparing group's own. That group has failed already, so one more error replaces no cancel.

**Tried in vain:** Nothing else.

**Cost:** The group's error also holds one that such a handler passes on, as it does for a handler that wasn't spared.
The error of a handler in a `gather` or an inner group is still hidden, since [it would replace their cancel](cancels.md#failed-group-drops-a-refund-behind-a-lock).

**Test:** The case of this name, and `test_a_group_raises_the_error_of_a_handler_that_it_has_spared`. Both fail without the fix.

## split-empty-answer-aborts-every-engine

**An empty chunked answer in pieces ended every engine in turn**

**Found by:** a model testing the clients.

**How it showed:** A function's valid, empty, chunked answer whose last bytes arrived one by one aborted the calling engine, and then its successor.

**Cause:** The assertion of [chunked requests](cancels.md#chunked-request-aborts-any-node), on the calling side.

**Fix:** Answers go through the same `GuardedParser`.

**Cost:** None.

**Test:** `http_pieces_fuzzer`, which gives that answer cut at every byte.

## stopped-except-star-skips-the-refund

**A task that was stopped in `except*` skipped the refund**

**Found by:** A model acting as tester.

**How it showed:** On Python 3.11.2, `except Exception` missed the failure of the task's group.

**Cause:** That Python wraps the `CancelledError` in a group, so the task seemed to have failed with a `BaseException`.

**Fix:** A workflow's task that ends with nothing but cancels counts as cancelled.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.

## subprocess-beside-handshakes-aborts-the-program

**A subprocess beside handshakes aborted the program**

**Found by:** A model acting as tester. No release had this.

**How it showed:** `subprocess.run(user=...)` ended its own process with SIGABRT while four threads connected over TLS.

**Cause:** Each of those threads had [a hook in glibc](workflows.md#fork-from-c-hangs-the-childs-client). Several were removed while one ran, and glibc then indexed past the end of its list.

**Fix:** The hooks were taken out.

**Test:** The case of this name.

## task-groups-body-ends-refunds

**When a TaskGroup's own body got the cancel, its tasks' refunds were lost**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A group's body awaited a signal. After a cancel, a task lost its refund if its handler was at a semaphore or in a `gather`, or if it was in `asyncio.wait`.

**Cause:** A group whose body fails cancels its tasks at once. The run could spare only a task that was awaiting the context directly.

**Fix:** The run holds that cancelling back as it does a task's failure, and spares no task any more. asyncio has no hook for it, so the run replaces `_abort` on the workflow's own groups.

**Cost:** It relies on a private name, which Python 3.11 to 3.14 have. Without it, the group behaves as asyncio's does. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_groups_body_ends_no_compensation`.

## too-few-files-abort-a-node

**A node with too few files aborted without naming the cause**

**Found by:** a model following up leads.

**How it showed:** With a limit of 11 to 18 open files, a node failed a `CHECK` at its start.

**Cause:** Creating a loop's poller and mailbox was taken to succeed.

**Fix:** A node checks its limit first, against 24 and 8 for each loop, and fails with a message.

**Cost:** None.

**Test:** `test_a_node_that_may_open_too_few_files_says_so` in tests/http/test_monitoring.py.

## typescript-aborts-freeze-the-process

**Many aborts froze a TypeScript process**

**Found by:** a model testing the clients and HTTP.

**How it showed:** Aborting 12,000 calls, each with its own signal, blocked the event loop for over 4 s, and 40,000 for 82 s.

**Cause:** Each abort searched all pending calls for those with its signal.

**Fix:** An operation knows its engine and its attempt's number, so an abort removes it directly.

**Cost:** None (reasoned).

**Test:** tests/sdk/node_only.js requires that an abort walks no table.

## typescript-charge-after-a-timeout-ignores-the-cancel

**In TypeScript, a step after a caught error couldn't be cancelled**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A workflow let a wait time out, left its `catch` block, and charged. The bank was down, the customer cancelled, and the charge was retried until it was made.
The release before made no such charge.

**Cause:** [The fix for a dropped refund](cancels.md#cancel-ends-a-refund-with-another-cause) took every step that began in the turn of an error for a compensation.
`catch { await refund }` and `catch {} await charge` leave the same history, and make the same promises in the same order.

**Fix:** The two differ only in their text, so the SDK reads that. From a run's first error on, it notes the stack at each operation, and at each `await`, so that a
helper keeps its callers. When a cancel or a result makes it matter, it gets the script from V8 through a local inspector session, and finds the block by tokens and brackets.
The file on disk wouldn't do, since a loader may have compiled it.

So all three SDKs have one rule, and the later steps of a `catch` block need no mark any more. A function that a handler calls and doesn't await counts only for its first step: that is how a limiter
starts its next job, and one declined card would otherwise shield all the rest. Without the text, the earlier rule holds.

An explicit `cancellable` overrules all this, either way. And the text only chooses what a live run calls: a run whose history goes on past its result follows that, whatever it sees.

**Cost:** Replaying a step took 7 to 10 µs, and still takes about 10 before the run's first error. After it, it takes about 40. Measured on a shared machine, with 3,000 steps.
A step that is called costs an append, of a millisecond or more. The tests also passed on Node 18 and 24.

**Tried in vain:** On paper:

- Going by the kind of error. A refund follows a `WaitTimeout` as often as a charge does, and a charge follows a declined coupon.
- Going by whether the step was reached before the cancel. Both were.
- V8's own asynchronous stack. It ends at a promise with two reactions, and the SDK adds one to each.

A first version asked whether a `catch` block lay *before* the step. In a loop that charges and then waits, it lies after.

**Test:** `tests/sdk/node_compensations.js` has 29 shapes of code, and `node_texts.js` resumes histories with other texts, and with none. Also `tests/sdk/test_workflow_cancels.py`, `test_a_step_after_a_handler_is_no_compensation`.

## typescript-dropped-branch-loses-its-second-refund

**A dropped TypeScript branch loses its second unmarked refund**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break the rule for steps after a result, which brought it. The code before that makes the refund, and the release before doesn't (run).

**Promise:** A step in a `catch` or `finally` block is a compensation, and the workflow's result waits for it.

**How it shows:** A workflow aborts a branch and ends. The branch compensates in one `catch` block and goes on to a wait with the same signal. The handler around that wait never makes its step.
So a loop over three parcels refunds only the first. A marked refund is lost too if an unmarked step precedes it in that handler. Of 250 drawn workflows with unmarked steps 8 lost a refund in comparison, and none of 250 with marked ones.

**Cause:** After the second abort only a step with `cancellable: false` may begin. Otherwise a dropped loop that reports each error would never end.

**Fix:** None. Mark the handler's first step, or await the branch.

**Test:** The case of this name.

## typescript-drops-a-refund-upon-the-cancel

**TypeScript dropped a refund that began upon the cancel**

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A branch heard of the cancel through `.catch(() => false)`, through `Promise.allSettled`, or in a `catch` block that awaited a helper. It then refunded. If another branch had passed the cancel on first, the refund was dropped.

**Cause:** To tell a refund from a limiter's next job, the SDK asked whether a rejected promise had just woken the code. That was true for one microtask.

**Fix:** It [sees `catch` blocks](cancels.md#typescript-charge-after-a-timeout-ignores-the-cancel) now. And in all SDKs a branch makes the step that it begins upon the cancel, in whatever order the branches get that, unless it [seems to be a job](cancels.md#typescript-limiter-charges-after-the-cancel).

**Cost:** A branch that swallows the cancel makes one more step, though another has passed it on. That used to depend on the workflow's ID. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_each_branch_makes_the_step_that_it_begins_upon_the_cancel`.

## typescript-finally-loses-its-stored-steps

**A TypeScript `finally` block lost the steps that it awaits later**

**Found by:** A model testing the SDKs. The release before loses these steps too.

**How it showed:** `finally { const jobs = items.map(free); await Promise.all(jobs); }`. If a cancel came during a step of the `try` block, the jobs were stopped. If it came at a wait there, and another branch passed it on, they were dropped. Written as one statement, they were made.

**Cause:** `placeAt` counted a call as awaited by a later statement only in a `catch` block.

**Fix:** A call in a `finally` block also counts if the block assigns or pushes it, and uses that name later. It counts only while the block is waiting, and not if it enters the block's function again.

**Tried in vain:** The rule of `catch` blocks, by which any later `await` will do. A job that a limiter starts from `finally` then runs after the cancel. And a stored step that loses a race there [holds the result](cancels.md#race-in-finally-holds-the-result). Both have tests.

**Left:** A call that is stored by a callback, as in `items.forEach((it) => jobs.push(free(it)))`, or by another method than `push`, still needs `cancellable: false`. So does one that the block returns without an `await`, and any in code that is compiled for ES2016.

**Cost:** A cancel no longer stops ordinary work that is stored so. If the cancel finds the block waiting, a stored step that later loses its race holds the result. Both reasoned. No record changes.

**Test:** The case of this name, and `STORED` in `tests/sdk/node_compensations.js`, whose five shapes fail without the fix.

## typescript-limiter-charges-after-the-cancel

**In TypeScript, a limiter's jobs charged after the cancel**

**Found by:** A model testing workflows on real processes.

**How it showed:** Five parcels were charged two at a time. The workflow refunded the two on its cancel, while the limiter let the next ones in, which stayed charged.

**Cause:** A queued job has no operation that could get the cancel, and [looks like a worker that is handed a refund](cancels.md#queued-branches-charge-after-the-cancel).

**Fix:** The SDK needn't know which it is. It defers such a step while the handlers compensate. If the workflow then ends, nobody needed it. If nothing else can go on, it is called.
Deferring changes no order of outcomes, so runs needn't agree on it.

Node's promise hooks show two signs. One is a branch that has waited since before the cancel, and is woken by a call of `resolve` from outside a handler. If the workflow has its result, or a `catch` block is still waiting, as for a
place at the same limiter, that step is recorded as cancelled, so that its own handler runs. The other is a step that no resumed function awaits, as when a limiter calls its next job. That one is only deferred.

| charges after the cancel, of 4 queued jobs | no handler | the handler refunds | it refunds through the limiter | `allSettled` |
| --- | --- | --- | --- | --- |
| before, with any of these | 0 or 1 | 3 | 3 | 3 |
| p-limit 6, async-mutex | 0 | 0 | 0 | 3 |
| p-limit 3, p-queue 8, a chain of promises | 0 | 0 | 3 | 3 |

What is left is [still open](cancels.md#typescript-settled-limiter-charges-after-the-cancel).

**Cost:** Deferred steps are called one at a time. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_limiters_jobs_charge_nothing_while_a_handler_refunds`.

## typescript-plain-wait-at-a-limiter-misses-the-refund

**A plain wait at a limiter misses its refund**

**Found by:** A model acting as tester. It is open.

**How it showed:** Of three charges whose waits queued at p-limit, one was refunded after a cancel. Every run then failed, and named the wait.

**Why it is open:** The limiter's next wait and a handler's wait for a returned parcel both begin in the turn in which the error is given, from reactions to the same rejected promise. Giving the error to such waits once the function has ended was tried. The case then passed, but such a handler skipped its refund in silence. Today it refunds when its signal comes. `cancellable: true` says which is meant.

A second model checked this, and tried giving the error on trial: it stood only if the branch then began a step, and otherwise the round was replayed without it. The case passed. But a handler that waits, refunds, and frees a dock in `finally` begins a step too, and it ended without its refund. Today's failure at least names the wait.

**Test:** The case of this name, which is expected to fail.

## typescript-queued-wait-never-gets-the-cancel

**In TypeScript, a queued job that begins with a wait never gets the cancel**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break the second set of fixes of cancelling. **It is still open,** and the release before has it too.

**How it shows:** Three charged parcels take turns at p-limit to wait for customs. After a cancel only the first is refunded. With `Promise.allSettled`, the workflow also goes on waiting.

**Cause:** The other two have no operation when the cancel is given, and their waits are "later operations".

**Fix:** None. Such a job must ask `context.cancelled`.

**Tried in vain:** In code, about 90 lines. A limiter gives out a promise from `new Promise`, and later resolves it with the job's own, which Node's promise hooks show. A wait got the cancel if its async function was called after
the cancel, and a promise that was made by hand before the cancel then adopted that function's. Waits in a `catch` block or after `context.cancelled` were spared. A patch for each wait, `$cancel KEY`, was to keep replays independent of the text.

The case passed, and so did a refund that a handler queues at the same limiter. But this lost its refund in three runs of three, though it is marked, and today's code makes it (measured):

```js
const undo = async () => {
  await context.sleep("settle", 100);
  await context.step("refund", refund, { cancellable: false });
};
await new Promise(async (resolve) => {
  try { await context.waitFor("customs") } catch {}
  resolve(undo());
});
```

So did `.then(resolve, () => resolve(undo()))`, and the same after `Promise.allSettled`. p-limit's own code has that very shape: it catches a job's error, and resolves an older promise with the next call.
Only the file's path could tell them apart, which a bundle loses and a library's fallback shares.

**Cost:** None, since nothing was changed.

**Test:** The case of this name.

## typescript-settled-limiter-charges-after-the-cancel

**In TypeScript, a limiter's jobs charge after the cancel if the workflow waits for them**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model that tried [its own fix](cancels.md#typescript-limiter-charges-after-the-cancel) on four libraries. **It is still open,** and the release before has it too.

**How it shows:** A workflow awaits its limiter's jobs with `Promise.allSettled`, or refunds through a limiter that calls its jobs directly. After a cancel, the queued jobs charge. A job that such a limiter calls is never told of the cancel either, so its own handler doesn't run.

**Cause:** The workflow can't go on until the job's step has an outcome, so the SDK must either call it or cancel it. These two programs differ only in the step's name:

```js
first.finally(() => open());  await opened;  await context.step("charge", charge);  // The next job of a limiter.
first.finally(() => open());  await opened;  await context.step("refund", refund);  // It waits until a queue is idle, as with `onIdle`.
```

`first` is rejected with `Cancelled` in both. Neither hooks, nor `AsyncLocalStorage`, nor the text can tell them apart. Python can, because a `Semaphore` and an `Event` are different classes.

**Fix:** None. The step is called, as "later operations work as usual" has always promised. A step with `cancellable: true` is right, and so is a job that asks `context.cancelled`.

**Tried in vain:** Cancelling every step that was woken in this way. The case then passes, and `test_a_step_that_seems_queued_is_made_if_the_workflow_needs_it` loses its refund.

**Cost:** None, since nothing was changed.

**Test:** The case of this name.

## typescript-with-a-changed-file-ignores-the-cancel

**With neither the inspector nor the file, TypeScript takes a step after a caught error for a compensation**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** The model that wrote [the fix which reads the file](cancels.md#typescript-without-its-text-ignores-the-cancel), as that fix's limit.

**How it shows:** A charge that directly follows a caught `WaitTimeout` is retried through a cancel until it is made. The release before stopped it. That takes code which is compiled to ES5. Or Node forbids the inspector, and a loader has compiled the file, or it has changed since.

**Cause:** Nothing but the text tells that charge from a refund in the block.

**Fix:** None. The SDK must choose, and calls the step. The charge is then recorded, so the workflow knows of it and can refund it. The release before chose the other side, and
[dropped a refund that had begun](cancels.md#cancel-ends-a-refund-with-another-cause) with nothing to show for it, which is worse. `cancellable` is right either way.

**Cost.** None, since nothing was changed.

**Test:** The case of this name.

## typescript-without-its-text-ignores-the-cancel

**Without its text, TypeScript takes a step after a caught error for a compensation**

**Found by:** The model that wrote [the fix which reads the text](cancels.md#typescript-charge-after-a-timeout-ignores-the-cancel), as that fix's limit.

**How it shows:** Under Node's permission model, a charge that directly follows a caught `WaitTimeout` is retried through a cancel until it is made. The release before stopped it.

**Cause:** The model forbids the inspector, and code that is compiled to ES5 has no `catch` blocks. Nothing else tells that charge from a refund in the block.

**Fix:** Where the inspector is refused, the SDK reads the script's file, and uses it if its SHA-256 is the hash that the stack gives. The permission model lets a program read the modules that it loads.
The text only decides what a live run calls, so replays are as before. [A part stays open](cancels.md#typescript-with-a-changed-file-ignores-the-cancel).

**Cost:** One read and one hash for each script, when a cancel or a result first needs it (reasoned).

**Test:** The case of this name, and `tests/sdk/node_texts.js`.

## undos-error-loses-its-class

**An undo's error lost its class**

**Found by:** A model acting as tester.

**How it showed:** A parent couldn't catch its child's `RefundRefused`.

**Cause:** The result kept only the message.

**Fix:** It has the classes and attributes too. `Cancelled` is left out, since a failed undo must not look like a clean cancel.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## undos-escape-their-steps-limit

**Undos escaped their step's limit**

**Found by:** A model acting as tester.

**How it showed:** After `cancel_all`, a carrier with a limit of two had 20 calls at once.

**Cause:** An undo had no limit.

**Fix:** It has its step's.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.

## workflow-cancelled-before-its-first-run-charges

**A workflow that is cancelled before its first run still charges**

**Found by:** A model acting as tester. It is open.

**How it showed:** Its first step was a plain charge, which nothing stops.

**Why it is open:** A first plain step may as well refund what its starter has charged, and the manual promises that step. The two programs differ only in what the step's function does.

A second model tried the narrowest fix, in Python: only the first turn's plain steps are stopped, and only if the cancel precedes every claim, so that `finally` still runs. The case passed, but a workflow whose first step is a refund then ended as cancelled without it. `undo=` or `cancellable=True` stops the charge.

The same goes for plain steps that queue at a limiter when a cancel comes, since refunds queue there too.

**Test:** The case of this name, which is expected to fail.

## undos-see-a-dict-that-the-loop-refills

**Python's undos each saw the last item of a dict that their loop refilled**

**Found by:** A model acting as tester.

**Cause:** The check compared only which object a variable named, and looked for a loop only around the undo's own definition.

**Fix:** It compares [what the undo reads](../values-and-names.md#what-a-python-undo-reads), and also looks at the loops around the step's call.

**Cost:** A step with an undo takes about 0.2 ms more (measured once, on a busy machine). An undo that passes on a whole object stops if the loop overwrites any part of it.

**Test:** `tests/sdk/test_loop_undos.py`.
