# Bugs in the dispatcher

## backlog-outlasts-the-functions-timeout

**Twins multiply when a backlog of signals outlasts the timeout**

**Found by:** A model reading the SDKs' workflow code.

**How it shows:** A workflow had 200,000 untaken signals, a checkpoint after each, and a timeout of 1 s. In 200 s on a busy machine it got 53 calls and finished one round in Python, and 43 calls and two rounds in TypeScript. No answer was wrong.

**Cause:** Each call reads the whole backlog, so calls time out and their runs pile up. When one makes the checkpoint, each of the others reads everything again and suspends. Each suspension ends the dispatcher's backoff, which adds several more runs to the same process.

**Tried in vain:** A run whose call had timed out stopped once a twin had ended its round. TypeScript then finished three rounds in 91 s, and Python in 207 s. Such a run also neither suspends nor ends, which the random workflows rightly refuse of a call that succeeds, and they allow it no failure. It was undone.

**Fix:** A handler answers 502 at once while an earlier call for that workflow has timed out and is still reading. So the backoff grows, and the one run gets the process to itself. Its suspension then brings the next call.
A call within its timeout refuses nobody, so ordinary twins run as before.

**Cost:** Each round still reads the whole backlog. With 200,000 signals on a busy machine, the three rounds took 24 s, 26 s and 14 s in blocking Python, asyncio and TypeScript (measured once). In a run on a busier one, two of those missed the case's 30 s.
A read that hangs keeps that workflow from that process until the client's timeout. Reading only what a round takes would be faster, and changes the checkpoint's bookkeeping.

**Test:** `test_a_call_adds_no_run_to_one_that_has_timed_out_and_still_reads` in `tests/sdk/test_handlers.py`, and its twin for Node. The case of this name depends on the machine's speed.

## blocking-read-sleeps-on-a-cut-off-engine

**A blocking read slept on an engine that was cut off**

**Found by:** a model testing ordering and engines.

**How it showed:** A client with two engines waited on one that was then cut off. A record was acknowledged through the other. The read slept for its
remaining 19 s, and returned an empty page.

**Cause:** A sleeping read had only its own timer, and the engine still answered pings. A read that was awake had its whole wait to get a fence or a
shard's answer.

**Fix:** While it has blocking reads, an engine takes a fence each second. If one has not passed two looks later, it refuses the sleepers, by tag and
of the whole log. A blocking read that is awake has its timeout, or at least 2 s, and no more. Clients retry elsewhere with what is left of the wait.

**Cost:** One fence a second for each engine loop with blocking reads. An outage of all sequencers that outlasts a read's wait and timeout now ends it
with `unavailable`, where it got an empty page (reasoned). The read of the case ended after 2.9 s (measured once).

**Test:** `StuckReads.SleepersAreRefusedWhenTheirEngineIsCutOff`, `TheirWaitIsNotForAFence` and `NorForAShard` in
tests/sim/stories/stuck_reads_test.cc.

## busy-function-bunches-a-rate-limits-calls

**A busy function bunched a rate limit's calls**

**Found by:** a model acting as a tester.

**How it showed:** Under one call in 5 s, two came 0.01 s apart after the function had been full.

**Cause:** A start was spent when its permit was made, however late that was used.

**Fix:** A call that begins late moves the reservation in the log to one interval after itself. Each engine may still have one late permit of its own.

**Rejected:** Letting the permit expire. A function that always has a backlog would then never make a limited call.

**Test:** `Limited.AFullFunctionDoesNotBunchARatesCalls` in tests/dispatcher/limits_test.cc.

## cpp-read-by-id-ignores-a-limit-of-zero

**A read by ID with a limit of 0 gave a record**

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** By reading. `Read{.tag, .limit = 0, .id}`, a cursor for no records and HTTP's `id=ID&limit=0` would all return the record.

**Cause:** An engine ignores the limit of a read by ID.

**Fix:** With a limit of 0 the client leaves the ID out, and gets the empty page that any such read gets.

**Cost:** None (reasoned).

**Test:** `Client.ReadsNoRecordByIdWithALimitOfZero` in tests/client/callbacks_test.cc.

## dead-engines-busy-or-retried-call-leaves-its-limit

**A dead engine's busy, retried or dropped call left its limit**

**Found by:** A model acting as tester.

**How it showed:** The only engine was killed, and each of three limits of one then had two calls at once.

**Causes and fixes:** The search for a lost dispatcher's calls missed three kinds.

| the workflow | why it was missed | fix |
| --- | --- | --- |
| had got 70 signals | Only its newest records were read. | The search reads back to a suspension that is older than the timeout, for up to 32 pages. |
| had failed in eight runs | Calls under the eighth claim leave no record. | That claim counts as a call that has just begun. |
| had dropped its step | Its last suspension named no limit. | The workflows that were active within a timeout are searched too. |

**Cost:** The last two can't be told from calls that are over. So after a crash they may keep places idle for one timeout. The search also reads the lately active workflows under the limits' prefixes, while those limits are shut.

**What remains:** A workflow that was ended by force is in no table, so its running call isn't found. An attempt had the dispatcher list such a call in the log as soon as the workflow had ended. The place then outlasted a crash. But nothing records that call's end, so a later clean stop of another engine held the limit up for 276 s, though the call was long over. It was taken out.

**Test:** The tests `HungCall.IsFound...`, and the case of this name. `HungCall.IsFoundThoughItsWorkflowWasEndedByForce` is expected to fail.

## dead-function-keeps-a-cut-off-engine-in-place

**A dead function kept a cut-off engine in place**

**Found by:** A model acting as a tester.

**How it showed:** One engine was cut off from a function, and four others were down for all. The first one's workflows took 39 s, against 5 s.

**Cause:** An engine reports only the functions that it has called lately. The healthy one named a dead function that the other had never called, and so seemed no better.

**Fix:** Engines no longer compare what they miss. Each function by itself gets its calls from an engine that reaches it, as [errands](../errands.md). The case then took 6 s, as its control did.

**Test:** `CutOffFromAFunction.OneThatIsDownForAllChangesNothing`, and the case of this name.

## dead-runners-cold-call-exceeds-a-limit

**A dead engine's cold calls exceeded a limit**

**Found by:** A model acting as tester.

**How it showed:** Calls with places under a limit of 12 met a cold start, and the engine that made them was killed. The carrier then had 17 to 19 calls at once if they were [errands](../errands.md), and 24 if the dispatcher itself died, as in 0.4.0.

**Cause:** Only a claim in the log shows that a dead engine's call is under way, and a function that is still starting has made none.

**Tried:** Errands first kept their places until the call's timeout, with or without a claim. This case passed, but [the limit then stood still for five minutes](dispatcher.md#dead-runners-errands-stop-a-limit).

**Fix:** Before such places go to others, the dispatcher appends `revoked/LAST` to the history whose claims it has counted. That record and a claim both have a condition, so one of them sees the other. A run that has lost drops its claim, which thus costs no attempt, and asks for a place again.
The record is no note, and so wakes nobody. It names a time, so the calls that follow it keep their places.

**Cost:** A successor doesn't know which waiters had calls, so it appends one record for each workflow that waits at the lost dispatcher's limits.

**Limits:** SDKs before 0.5.0 ignore the record. A claim goes without its condition after three conflicts, or beside a signal to another workflow. Then the old excess is possible, and nothing worse.

**Test:** `Limited.ADeadDispatchersCallsWithoutAClaimHaveTheirPlacesRevoked`, `CutOffFromAFunction.PlacesThatWentToADeadRunnerAreSoonFree`, two stories in `tests/sdk/test_workflow_limits.py`, and the case of this name.

## dead-runners-errands-stop-a-limit

**A dead runner's errands stopped a limit**

**Found by:** A model acting as a tester of [errands](../errands.md), which had caused it.

**How it showed:** A limit's only place went with an order to an engine that had just died. No step ran until the call's timeout.

**Cause:** A lost errand with places was closed only once its run had ended.

**Fix:** The sender reads the history each second, and gives the call up if it has no open claim.

**Test:** `CutOffFromAFunction.PlacesThatWentToADeadRunnerAreSoonFree`, and the case of this name.

## dispatcher-keeps-a-paused-address

**The dispatcher kept calling a function's paused address**

**Found by.** The model that fixed [the same fault in the clients](operations.md#name-keeps-its-paused-address), by reading.

**How it showed.** A function's name had two addresses, and the server at the first was paused. Its kernel still accepted connections, so every call went there and timed out. In 40 s the second address got no call.

**Cause.** Each dial began with the name's first address, and moved on only if the connection wasn't accepted.

**Fix.** A calling thread remembers, for each function, the address at which a call last got no answer. New connections begin after it.

**Cost.** None in the calm case (reasoned): one string for each function and thread.

**Tried in vain.** On paper, two simpler rules. The clients' rule, that each dial begins after the last winner, would send every second connection to the paused server, since a dispatcher has many.
Moving on after any failed call would let one workflow's own error send the others there.

**Test.** The case of this name, which failed before the fix. Its 40 s allow for one timeout of 2 s.

## dispatcher-never-tries-a-third-address

**Retries never get past a function's second address**

**Found by:** A model that tried to break [the return to the first address](dispatcher.md#dispatcher-stays-at-a-failing-address), at 87bb190e.

**Promise:** After a call that got no answer, new connections try the name's other addresses first.

**How it shows:** A name had three addresses, and the first two accepted connections and never answered, as a paused host with IPv4 and IPv6 does. One workflow's calls went to 1, 2, 1, 2, 1, 2, 1, and never to the healthy third.

**Cause:** 226c519b. The address that last gave no answer is also the place in the rotation. Every second retry times out at the first address, and so sets that place back. By reading, another workflow's call can get through if it begins just after a timeout at the second.

**Earlier code:** A build from before that commit went to 1, 2 and 3. a4a6fed stays at the first.

**Fix and cost:** None has been tried. A retry that goes back could leave the place alone.

**Test:** The case of this name, which is expected to fail.

**Fix.** A retry that went back to the first address no longer moves the others' place in the rotation. A first form did that only for broken connections, and missed timeouts, which end elsewhere.

**Cost.** None (reasoned).

**Test.** The case of this name, which failed before the fix.

## dispatcher-stays-at-a-failing-address

**One lost call moves a function to a failing address for good**

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** Failed calls are retried, and workflows go on while their function is healthy.

**Harm.** A function's name has a healthy first address, and a second that answers with errors, such as a standby gateway's 503. After one call loses its connection at the first (a restart; by the code, also a timeout), every new connection goes to the second and never returns. All of the function's workflows halt: 0 of 10 ended, with 82 calls at the gateway and no further one at the healthy server.

**How often.** Every time. It passes without the lost call.

**Cause.** 39b9a8b. `src/server/http/caller.cc:301,322` set `unanswering_`, and only another unanswered call changes it. It has no expiry, and a failure that was answered doesn't move on.

**Previous release.** Right: 10 of 10, with its binary in `METALOG_BINARY` and its SDK.

The script mounts over /etc/hosts, so it needs run.py's namespaces (`unshare --net --mount --pid --fork --mount-proc`).

**Fix.** Every second retry of a workflow goes by the name's own order again, and a success there ends the avoidance. So each workflow meets both addresses, whatever the others do.
An idle connection is used only by a call that would have dialled it the same way.

**Tried in vain.** On paper: leaving an address after any failure, or after failures with no success between. A gateway's error looks like a workflow's own, so a few failing workflows could keep sending a healthy one to a paused server.

**Cost.** Reasoned. While the first address is paused, every second retry of a failing workflow waits for the timeout. A lost call closes that function's idle connections.

**Test.** The case of this name, and `dispatcher-keeps-a-paused-address` for the other side.

## dropped-step-frees-its-place-under-a-limit

**A dropped step freed its place under a limit**

**Found by:** a model acting as a tester.

**How it showed:** TypeScript workflows raced a limited step against a deadline. The carrier had four calls at once under a limit of one.

**Cause:** The run answered while the dropped call went on, and the answer freed the place. The dispatcher also closed any call a second after the log showed its run's end, as after a forced cancel.

**Fix:** The answer and the run's end are now two things. The run records its suspension or result at once, and the dispatcher goes on with the workflow from that note. The handler answers only when its limited calls have ended, and the place stays taken until then. Python already cancels such a call and awaits it.

**Rejected:** Letting the run itself wait. The workflow's fallback would wait too, which defeats its deadline.

**Cost:** If the answer to a limited call is lost without a trace, its place stays taken until the timeout, and not for a second. A dropped call also keeps one of its function's places.

**Test:** `Limited.APlaceOutlastsItsRunUntilTheAnswerAndTheWorkflowGoesOn`, and `test_the_answer_waits_for_a_dropped_call_and_the_result_does_not` in tests/sdk/test_workflow_limits.py.

## dropped-steps-thread-leaves-its-limit

**A dropped step's thread left its limit**

**Found by:** A model, as what [the fix for TypeScript](dispatcher.md#dropped-step-frees-its-place-under-a-limit) left.

**How it showed:** An asyncio step under a limit made its call in a thread, and lost a race. The handler answered at once, which freed the place while the call went on.

**Cause:** Python cancels a dropped step's coroutine and awaits it, but a cancel doesn't reach an executor's work.

**Fix:** The loop's `run_in_executor` notes the work that a limited call stops awaiting. The handler answers once that has ended, or at its timeout. The workflow doesn't wait. A thread that a step starts by hand is beyond the SDK's sight, like a request that the outside system goes on with.

**Test:** The two tests `test_the_answer_waits_for_a_dropped_call_*` in `tests/sdk/test_workflow_limits.py`.

## engine-cut-from-a-function-keeps-its-workflows

**An engine that couldn't reach a function kept its workflows**

**Found by:** a model acting as a tester.

**How it showed:** One of two engines lost its route to the function's host. Half of the workflows hadn't run after a minute, though the other engine reached it.

**Cause:** A dispatcher couldn't tell that from a function that is down, and only retried.

**Fix:** After a call without an answer, it tries to connect once a second. From the third miss on, its beats name the function. The others then try too, and say so if they get through. If it still misses after that, they [make its calls](../errands.md) until it connects again. The new fields need cluster version 2.

**Rejected:** Stepping down without a witness. Every outage of a function would move all tables round the engines.

**Not covered:** A gateway that accepts one engine's connections and refuses its calls.

**Test:** The `CutOffFromAFunction` tests in tests/dispatcher/errands_test.cc, and the case `half-cut-engine-keeps-its-workflows --function`.

## engines-that-each-miss-a-function-keep-its-workflows

**Engines that each missed a function kept its workflows**

**Found by:** A model.

**How it showed:** Each of two engines couldn't reach one function that the other could. 11 of 20 workflows didn't run.

**Cause:** An engine gave way only to one that missed fewer functions, since they would otherwise [step down in turn](dispatcher.md#two-cut-off-engines-keep-calling-a-healthy-function-twice).

**Fix:** Nobody steps down for a function. An engine that reaches it makes the calls, as [errands](../errands.md).

**Test:** `CutOffFromAFunction.TwoThatEachMissAnotherCallEachWorkflowOnce`, `RandomWorkflows.AlsoThroughErrands`, and the case of this name.

## failed-sibling-frees-a-stopped-engines-place

**A failed step freed the place of the limited step beside it**

**Found by:** a model acting as a tester.

**How it showed:** A run makes a slow limited step beside one that fails, and its engine is stopped. The next dispatcher gave the place to another call while the slow step went on.

**Cause:** It took the end of any claim for the end of [the stopped engine's call](dispatcher.md#stopped-engines-calls-leave-their-limit).

**Fix:** It now follows all claims of that run. The place is free once the run has ended or failed and none of them is open, or at the timeout. So a dropped step keeps its place too.

**Test:** The `Orphaned` tests in tests/dispatcher/limits_test.cc, and the case of this name.

## frozen-engines-calls-leave-their-limit

**A frozen engine's calls left their limit**

**Found by:** a model acting as a tester.

**How it showed:** One of two engines was paused while slow bookings ran under a limit of four. The other took its places, and the carrier had more than four calls at once.

**Cause:** Only an engine that is [stopped cleanly](dispatcher.md#stopped-engines-calls-leave-their-limit) listed its open calls.

**Fix:** When a dispatcher is dropped or steps down, the gates for which it had bids are shut. Its successors read the histories of the workflows that wait there, and list those with an open claim as its calls. The gates open when every beat says that the search is over, or after the function's timeout. This needs cluster version 2.

**Rejected:** Keeping its places for one timeout, which would stop a limit for a minute or an hour after each crash. Naming the open calls in the beats, which misses the newest and makes every limited step dearer.

**Cost:** After a takeover, those limits pause for one read of each waiting workflow that has moved. A limited run that ended with its engine's connection is repeated only after its timeout.

**Not covered:** An engine that dies and is back before it is dropped, or that was the only one. A call that hasn't made its claim by the search, or that has none of its own because its step has failed eight times.

**Test:** `SixOpenCalls.KeepTheirPlacesIfTheirDispatchersFreeze`, and the case of this name.

## gateways-504-frees-a-dropped-steps-place

**A gateway's 504 freed a dropped step's place**

**Found by:** A model acting as tester, as what [the fix for a 504](dispatcher.md#gateways-504-frees-a-running-calls-place) left.

**How it shows:** After a 504, a workflow drops its running step, or is ended by force. A limit of two then has eight calls.

**Cause:** The call is closed once its run is over. Only the answer would have told when the dropped step's function ended, and the gateway has cut that off.

**Tried:** `Calls::close_finished_calls` kept such a call open, and `trace_lost_call` closed it only once the run was over and its history had no open claim. The case then passed, with `--force` too. But nothing closes a dropped step's claim, so the limit stalled. In a variant whose carrier answers after six seconds, both places stayed taken after the two calls had ended. The other six workflows had made no call when the run was stopped after 45 seconds, and only the timeout of five minutes would have freed the places. Dropping a slow step is ordinary use, so the change was not kept.

**Fix:** [The run records the end of a dropped step's function](../answers-and-places.md#only-the-run-frees-a-place).

**Test:** `GivingUp.*`, and the case of this name.

## gateways-504-frees-a-running-calls-place

**A gateway's 504 freed a running call's place**

**Found by:** A model acting as tester. Release 0.4.0 has it too.

**How it showed:** A gateway stopped waiting after two seconds, while the function went on. A limit of two had eight calls at once, and rising.

**Cause:** Any answer freed a call's places.

**Fix:** After a 504, a call with places stays open like [a lost errand](dispatcher.md#dead-runners-cold-call-exceeds-a-limit). It ends when its run has suspended or ended, when the history has no open claim, or at its timeout.

**Cost:** If the function has died behind the 504, the place and the workflow wait for that timeout.

**Limits:** The places are also freed if the run [begins only after the 504](dispatcher.md#slow-start-behind-a-gateway-never-gets-its-place), or once it has ended while a dropped step goes on. A 502 or a broken connection still frees the places. Those mostly mean that the process is dead, and each deploy would otherwise stop the limit for a timeout.

**Test:** `Limited.AGatewaysTimeoutFreesAPlaceOnlyOnceNoClaimIsOpen`, and the case of this name.

## handler-believes-the-calls-prefix

**A token for part of a prefix could sign calls**

**Found by:** a model testing tokens, by reading.

**How it showed:** A token for `ship/acme/` fetched the key of that prefix, and signed a call that named it. A handler for `ship/` believed it, though
the cluster has no such function. So a tenant could run the handler's code for IDs that the cluster never routes there, and past its bound on calls.

**Cause:** A handler took the prefix from the call, and engines give a key for any prefix that a token covers.

**Fix:** Each call has a `voucher`, which only the secret can make, for its function's prefix. If that prefix is longer than the handler's own, the
handler asks for the keys with the voucher, and gets none unless it is right. Engines couldn't just refuse unknown prefixes: one that joined by a seed
knows no functions.

**Cost:** 77 bytes in each call, and an optional field in `FunctionKeys`. A handler of this release whose prefix is shorter than its function's needs
servers of this release, which are upgraded first anyway. One of an earlier release still believes any prefix.

**Test:** `test_only_the_cluster_calls_for_a_part_of_a_functions_prefix` in tests/sdk/test_function_keys.py.

## keyed-limit-floods-the-log-with-heartbeats

**A keyed limit flooded the log with heartbeats**

**Found by:** a model acting as a tester.

**How it showed:** 3,000 workflows each ran one step of 3 s under `customer/KEY`, about 900 at once, with two engines. In 19 s the dispatchers appended 34 MB, and the workflows 1.1 MB.

**Cause:** Each new key makes an early beat, and each beat repeated the bid of every open key.

**Fix:** From cluster version 2 on, a beat with more than four bids has only the changed ones, and names the beat on which it builds. A reader whose last beat of that member is another one treats its bids as unknown, so it takes no further place, and asks for all of them.
That one rule covers a newcomer, a trim, a member that was dropped, and a beat that lands after it was given up. An engine also opens no gate beyond 10,000 bids, so that a full beat fits into a record.

That alone left 1.1 MB against 1.2 MB, in 2,900 beats. So an engine with more than 32 bids also batches a steady flow of new keys, which can delay a key's first call by 50 ms.

**Rejected:** Only batching. The regular beats alone outweighed the workflows.

**Test:** The `ManyKeys` tests in tests/dispatcher/limits_test.cc. The random tests also shorten beats from the first bid on.

## lambda-deadline-fails-a-short-step

**Lambda's limit failed a short step**

**Found by:** A model acting as tester.

**How it showed:** A run began a step with `attempts=1` just before Lambda killed it.

**Cause:** The handlers ignored the time that Lambda says is left.

**Fix:** A run goes by that if it is shorter than the timeout.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.

## last-dispatcher-is-safe-to-stop

**The domain of the last dispatcher was safe to stop**

**Found by:** a model testing the operator's tools.

**How it showed:** Once a function's machine ran an engine of its own, `status` called every domain safe. Without the file's only engine, no workflow was called.

**Cause:** Any engine counted as one that is left, but only the file's engines dispatch.

**Fix:** If the file has engines, only those count.

**Cost:** None.

**Test:** `SafeToStop.IsNoDomainWithTheLastEngineOfTheFile` in tests/sequencer/files_and_status_test.cc.

## late-errand-exceeds-a-limit

**A late errand exceeded a limit**

**Found by:** A model acting as a tester of [errands](../errands.md), which had caused it.

**How it showed:** A stalled runner woke after its sender's places had gone to others. A carrier with a limit of 12 had 17 calls.

**Cause:** An order never expired.

**Fix:** A runner starts calls only while its own recent heartbeat shows that it can't have been dropped, and fails an order that is over 2 s old.

**Test:** `CutOffFromAFunction.ARunnerThatWakesMakesNoOldCall`, and the case of this name.

## lists-of-failed-workflows-are-empty-without-a-function

**Lists of failed workflows were empty without a function**

**Found by:** a model acting as a tester.

**How it showed:** `ended` had a failed and a cancelled workflow, while `failed`, `cancelled` and a search by label had none.

**Cause:** Those read only the index, which dispatchers write.

**Fix:** If no dispatcher is at work, they read the results among the notes. A search by label then misses a workflow whose input is trimmed.

**Test:** `Finding.EndedOnesAreFoundWithoutADispatcher` in tests/dispatcher/finding_test.cc.

## lost-workflow-keeps-only-one-of-two-limits

**A lost workflow kept only one of two limits**

**Found by:** A model acting as tester, and one that read the code.

**How it showed:** A workflow dropped a slow booking, and booked with another carrier. After its engine had stopped, that carrier got a second call at a limit of one.

**Cause:** A dispatcher took a workflow's second listed call for a repeat of the first.

**Fix:** It knows a repeat by the workflow and the limit.

**Test:** `HungCall.IsFoundBesideADroppedCallUnderAnotherLimit`, and the case of this name.

## many-failed-groups-keep-a-function-busy

**A thousand failed TaskGroups kept a function busy**

**Found by:** The model that fixed [the same for a cancel](cancels.md#cancel-of-many-groups-freezes-the-process).

**How it showed:** If 1,000 groups of one asyncio workflow failed together, and their handlers queued for a lock, the function's process was busy for seconds.

**Cause:** The SDK held failed groups back, and asked every held group at each turn.

**Fix:** The simpler rules for cancels had already deleted that code when the case was written. The groups take 1.2 s of CPU, and the same workflow with `gather` takes 0.9 s (one run).

**Test:** The case of this name, which compares those two times. It has not been run with the SDK that had the bug.

## many-schedules-starve-anothers-schedule

**Many schedules starved another tenant's**

**Found by:** a model acting as a tester.

**How it showed:** Beside 20,000 schedules for every second, another tenant's only one fell 30 s behind in 30 s.

**Cause:** All due schedules stood in one line.

**Fix:** The next one is drawn so that each branch has the same chance wherever the prefixes part. Storing each schedule's tenant would have needed a new format, and left the existing ones out.

**Test:** `Schedule.IsNotHeldUpByAFloodUnderAnotherPrefix` in tests/dispatcher/schedules_test.cc.

## odd-event-name-spins-the-dispatcher

**An odd event name had a waiting workflow called without pause**

**Found by:** a model testing workflows.

**How it showed:** A TypeScript workflow waited for an event whose name had half a surrogate pair. It was called hundreds of times in 5 s, and each
call added a record.

**Cause:** The dispatcher's parser refused the suspension, and one that can't be read means "call at once".

**Fix:** As for [the deep note](cancels.md#forced-cancel-with-a-deep-note): users' JSON is read by `json::View`, which takes half pairs.

**Cost:** None.

**Test:** `JsonView.ASuspensionForHalfACharacterHasNoTimer` in tests/dispatcher/json_view_test.cc.

## one-deploy-runs-all-steps-in-single-file

**Partly open: one deploy runs all steps in single file**

**Found by:** a model acting as a tester.

**How it showed:** Twelve workflows were in a step with `attempts=2` when their process was killed once. On its healthy successor, their steps of 1 s ran one after another, in 12.3 s against 1.1 s. Without `attempts`, two kills did the same (`--twice`).

**Cause:** Open claims make a workflow a suspect, and a function had one place for all of those.

**Fix:** The SDKs' answer 409 now says whether the step has attempts to spare. Such suspects are called in a group, which begins with one, doubles while its calls end well, and is one again after a crash. The twelve take 4.2 s.
A whole group takes the one place, so the dispatchers' heartbeats don't change. The SDK refuses to make a last attempt in a group.

On AWS Lambda no neighbour can take a last attempt, so the SDKs make it at once there. They go by `AWS_LAMBDA_INITIALIZATION_TYPE`, and only by the values that mean one call for each process. This was tested with that variable, and not on Lambda itself.

**Still open:** Elsewhere, a last attempt that follows a lost one is made alone, so the case fails without `--twice`.

**Tried:** Letting last attempts into the groups. The case then passed, in 4.2 s. But beside one step that does kill its process, 1, 1, 3, 4 and 4 of 11 healthy orders with `attempts=2` went to their fallback, in five runs.

**Why no rule does both:** After the first kill, each of the twelve histories has one open claim, whether a deploy killed the process or any one of the steps did. Suppose that a rule calls two of them, A and B, at once after a deploy. Up to then, all looks the same if A is a step that kills its process, since it hasn't been called again. So the rule calls them together there too, and the platform may give both to one process.
B's second call then dies. Either B fails though it is healthy, or it gets a third call against `attempts=2`. Both are wrong outcomes, where single file only takes time.
A second reader found that this holds wherever calls may share a process.

**Test:** `Fairness.SuspectsWithSpareAttemptsGoInGrowingGroupsBetweenThoseWithout`, `Fairness.ACrashLeavesAGroupOfOne`, a story in `tests/sdk/test_workflow_claims.py`, and the case with `--twice`.

## pause-or-edit-drops-a-schedules-missed-times

**A pause or an edit dropped a schedule's missed times**

**Found by:** a model acting as a tester.

**How it showed:** Schedules were paused or edited during a takeover. Times that had passed before the change never got their workflows.

**Cause:** The record had one next time and one expression, and the change replaced both.

**Fix:** A change that finds times without a start keeps the old settings in the record, as `owed`, until those have started. A paused schedule starts nothing, so a pause still stops a flood at once.

**Rejected:** Having the request start those workflows first. That needs no new format, but a pause after a long outage would time out.

**Cost:** `owed` needs cluster version 2. Before that, and past 32 such changes, the change gets an error that clients retry until the times have started.

**Test:** `Schedule.MissedTimesStayOwedThroughEveryShortRowOfChanges` and `Schedules.WhatAPauseFindsOwedStartsAfterIt` in tests/dispatcher/schedules_test.cc.

## plain-poller-in-a-handler-never-ends

**A poller of plain steps in a handler never ends**

**Found by:** A model. It is open.

**How it showed:** A handler left a tracker running and returned. After 1,000 more steps the run failed with that step's name, and the workflow was left retrying.

**Why it is open:** [Nothing stops a plain step](../../docs/cancelling.md), since it may be a refund. With `cancellable`, the workflow ends.

**Tried:** In TypeScript, the step at which the run fails got `Abandoned` instead. The case passed. A handler that left 1,200 refunds running then completed with 1,004, and nothing showed the rest. Today that workflow fails its runs and names the step, until a deploy marks it.

**No fix exists:** Say that the tracker is ended after N steps. A branch of N + 1 refunds has the same history up to there, but for names, so it loses its last. The manual of 0.4.0 promises that nothing stops it.

**Test:** The case of this name, which is expected to fail.

## poller-begun-in-a-handler-never-stops

**A polling branch that a handler starts keeps the workflow from ending**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** "When a run ends ... its other operations stop, but for compensations", and a failed `TaskGroup` stops its tasks. In TypeScript a compensation begins in a `catch` block or in a function "that those await".

**Harm.** No cancel or fault is needed. A fallback in a `catch` or `except` block starts a background loop of steps, and the workflow returns, or its group fails. It never ends, and the loop calls the outside system and grows the history for ever.

**How often.** Every time: TypeScript, asyncio, and an asyncio `TaskGroup`. All pass if the same fallback follows the handler.

**Cause.** Each of the loop's steps counts as a compensation, without bound. TypeScript: c319bda, `blocks.ts:54` takes a call for awaited if the `catch` block awaits *anything* later, even `void track(context)`. That contradicts docs/protocol/compensations.md. Python: a task inherits `is_handler` for life (`_branches.py:102`), so `_compensations.py:23-30` waits for ever. That is the documented rule, and older than these commits, but the hang is no known issue.

**Previous release.** All three end (`--old`).

**Fix, in part.** TypeScript no longer takes a call behind `void` for awaited, which is the documented rule. That costs nothing (reasoned). A call without `void` still counts if its block awaits later, since `jobs.push(undo())` looks the same. So does a `void` in a helper that the block awaits. Python is unchanged.

**Tried in vain.** A bound, in Python: once the workflow had its result or the step's group was held, only 32 more unmarked steps counted as compensations. The case then passed. But this made 33 of its 50 refunds and ended without a word, where today's code makes all (measured):

```py
except workflow.TerminalError:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(refund_all(context))  # 50 unmarked steps
        tasks.create_task(context.step("recall", decline))
```

So did a `create_task(refund_all(context))` that the handler never awaits. These are the case's own two workflows with refunds in place of the tracking, so any bound, and any rule about tasks, ends both or neither.

**Why the earlier fix stays.** The old bug was worse. It dropped those refunds silently and for good, while this one shows as a workflow that keeps running, and a mark or a forced cancel ends it.

**Test.** The case of this name for asyncio. `tests/sdk/node_compensations.js` has `void`.

## raised-limit-gives-a-place-twice

**A limit that rose could give a place twice**

**Found by:** the simulator's story of a rolling restart, after an unrelated change had shifted its timing.

**How it showed:** When the calls of stopped engines ended, five calls began under a limit of four.

**Cause:** Each dispatcher works out what another's bid has got, by its own idea of the limit. They learn at different times that orphans have ended, or that an operator has raised the limit. The later one took the other's places for free.

**Fix:** When its limit changes, a pool assumes that the others have got all that they asked for, until their next beats.

**Test:** `Pool.APlaceThatAnotherHasTakenUnderARaisedLimitIsNotFree`.

## restart-takes-a-runs-label-for-the-functions-name

**A restart took a run's label for its function's name**

**Found by.** A model acting as a tester.

**How it showed.** A workflow that `run` had begun with a name was handed over to the cluster, failed at its first step, and was restarted. The copy never ran, since its function had another name.

**Cause.** A copy has its input and its start in one batch, so the SDKs took the label for a start's `--name`.

**Fix.** Both SDKs skip that check for a restart's copy, whose original had got under way with its function.

**Test.** `test_the_name_that_a_run_gave_is_not_taken_for_the_functions` in each SDK, and the case of this name.

## restarted-engines-calls-leave-their-limit

**A restarted engine's calls left their limit**

**Found by:** A model.

**How it showed:** The only engine was killed and started again at once. A carrier with a limit of four then had eight calls.

**Cause:** Dispatchers searched for a lost one's open calls only when they dropped it. One that came back under its name was never dropped.

**Fix:** From cluster version 2 on, a heartbeat names its writer's boot, and a new boot counts as the old one's loss. A dispatcher that finds itself among the members at its start searches too. If a lost one's bids are unknown, the search covers every limit. So it also works when all engines die and only some return.

**Cost:** If the function died together with the engine, its steps keep their places until the call's timeout, as after a takeover. While a shard is down the search can't end, so those limits then wait as long.

**Test:** `SixOpenCalls.*`, and the case of this name.

## retry-of-a-step-that-sleeps

**The retry of a step failed at its own inner names**

**Found by:** A model testing workflows on real processes.

**How it showed:** A step that calls `context.sleep` failed once. Its retry stopped at "uses the name twice". TypeScript counted that as the second attempt, and
gave a charged payment up.

**Cause:** Names that a step's function had claimed stayed claimed. In TypeScript, the run's failure reached the function as a rejection before the step was
dropped.

**Fix:** A later call of the same step may use its names again. Once the run has refused a step's function an operation, nothing that the function gives is
recorded or counted.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_a_retried_step_uses_its_inner_names_again`.

## rolling-deploy-of-a-patch

**A rolling deploy of a patch halted workflows for good**

**Found by:** A model testing workflows on real processes.

**How it showed:** New code recorded a patch and suspended. Old code got the next call, and recorded the old step. Under the new code every run then ended with
`HistoryMismatch`.

**Cause:** Old code ignores a patch's record, and new code believed it whatever followed.

**Fix:** A replay notes what it has believed. After a mismatch, the round is replayed without those beliefs, the newest first and then in combination, until the
whole history fits. A replay that doesn't fit has no effect, and one that fits has reached every record. Halted workflows go on.

**Cost:** Such a workflow replays twice until its next checkpoint. One whose code really doesn't fit replays up to 32 times for each call. Reasoned.

**Tried in vain:** On paper: stopping code that doesn't ask for a recorded patch. That would halt programs that delete the call, as the manual advises.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_old_code_may_go_on_from_a_patch`.

## schedule-stops-without-a-function

**A schedule stopped without a function**

**Found by:** a model acting as a tester.

**How it showed:** While the only function was removed, a schedule started nothing, and with `catch_up` lost those times.

**Cause:** The scheduler is part of the dispatcher, which ran only while there was a function.

**Fix:** It also runs while a schedule exists. An engine without functions finds out by a walk through the held tags: at its start, [unless nothing suggests a schedule](../the-drill.md#walks-through-the-held-tags), and after each change of a schedule, which appends an empty record to `$workflows/scheduling`. Release 0.4.0 never reads that tag, so it has no gate.

**Rejected:** Walking at intervals. That needs no record, but would load the storage of every cluster that uses no workflows.

**Cost:** One more append for each change of a schedule, and two more reads a second for an engine without functions.

**Test:** The case of this name in tests/cases.

## signal-frees-a-stopped-engines-place

**A signal freed a stopped engine's place**

**Found by:** a model acting as a tester, on real processes.

**How it showed:** An engine was restarted during a step under a limit of one, and that workflow then got a signal. Further calls began while the step still ran.

**Cause:** The signal brought a second run, which had no place and suspended. That was taken for the end of [the run that the engine had left](dispatcher.md#stopped-engines-calls-leave-their-limit).

**Fix:** A workflow isn't called while it has such a run, nor is a limited one while the list of those runs is being read. The watch now reads the history forwards, since a signal may follow the suspension before the next look.

**Cost:** If the run dies together with the stopped engine, its workflow waits until the call would have timed out, even if the limit has spare places. Before, it waited only if the limit was full.

**Test:** The `Orphaned` stories in tests/dispatcher/limits_test.cc.

## slow-start-behind-a-gateway-never-gets-its-place

**A slow start behind a gateway never got its place**

**Found by:** A model acting as tester of [the fix for a 504](dispatcher.md#gateways-504-frees-a-running-calls-place), which had caused it. No release had this.

**How it showed:** Each call reached its function over a second after the gateway had given up, and the limited step never ran.

**Cause:** The dispatcher found no claim, and revoked the places of every such call.

**Fix:** After a 504 it frees them without revoking them. Such a late run can thus exceed the limit, as in 0.4.0.

**Test:** `Limited.AGatewaysTimeoutFreesAPlaceOnlyOnceNoClaimIsOpen`, and the case of this name.

## status-misses-idle-dispatchers-that-died

**`status` couldn't tell that idle dispatchers had died**

**Found by.** A model auditing the journal's own leftovers.

**How it showed.** By reading: `status` couldn't tell that idle dispatchers had died.

**Cause.** Idle dispatchers write no beats, and `status` knew nothing else of engines.

**Fix.** No change of its own. Dispatchers run in the engines of the configuration, and since [the fix for engines that are down](records.md#rolling-restart-takes-every-engine-down), `status` names each of those that is down, and `--check` fails.
The line about workflows still gives the last beat's names.

**Cost and test.** As in that entry.

## stopped-engines-calls-leave-their-limit

**A stopped engine's calls left their limit**

**Found by:** a model acting as a tester.

**How it showed:** After a clean stop of one engine, a carrier with a limit of four had eight calls at once.

**Cause:** Only a dispatcher's memory counted its open calls.

**Fix:** Before it leaves, it lists those that have places in `$workflows/orphans`. Every dispatcher reads that tag when the members change, and lowers the limit by those places until the history shows that the run is over, or the call would have timed out.

**Rejected:** Keeping the bid of the leaver's last beat for one timeout. That needs no format, but would shut a limit for a minute or an hour at each restart.

**Not covered:** A cluster before version 2, and a dispatcher that starts after a trim has taken the list. [An engine that freezes](dispatcher.md#frozen-engines-calls-leave-their-limit) came later.

**Test:** `Limited.CallsKeepTheirPlacesThroughARollingRestartUntilTheirRunsEnd` in tests/dispatcher/limits_test.cc.

## stopped-group-drains-charges-in-a-handler

**A stopped TaskGroup makes every charge that queues in a handler**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break [the sparing of blocked handlers](cancels.md#failed-group-drops-a-refund-behind-a-lock), which brought it. The release before is right (run).

**Promise:** A cancel stops steps that haven't begun, and a failed group cancels its tasks.

**How it shows:** Each of 8 tasks waits for a veto, and charges in `except WaitTimeout`, behind a semaphore of 2. Two await their receipts when the group fails, or the workflow is cancelled. All 8 are charged.
Before the sparing, 2 were charged at a failure and 4 at a cancel. The same happens if the whole group is in an `except` block, as a fallback is.

**Cause:** Such a task counts as a blocked handler, so it is spared, and its unmarked step counts as a compensation. It is then cancelled at its wait, which hands the semaphore to the next. So the limit no longer holds either.

**Fix:** None. Give such charges `cancellable=True`, and then only the first 2 are made (run).

**Tried in vain:** Sparing no handler whose lock another handler holds. The case then passes, but the same workflow with refunds that have `cancellable=False` loses 6 of its 8 at a failure, and 4 at a cancel (run).
The group must decide before such a task has begun its step, so it can't see a mark.

The sparing stays, since a mark stops these charges, and nothing would save those refunds.

**Cost:** None, since nothing was changed.

**Test:** The case of this name.

## takeover-gives-a-limits-place-twice

**A takeover gave a limit's place twice**

**Found by:** a model acting as a tester of [a fix](dispatcher.md#frozen-engines-calls-leave-their-limit).

**How it showed:** One of three engines was killed while all places of 20 keys were in use. Half of the keys got a call too many.

**Cause:** A survivor got the lost engine's place while the gate was shut. The orphans then lowered the pool's limit, but a first place is kept for one turn whatever the shares are.

**Fix:** When its limit changes, a pool keeps only the places that the others leave.

**Test:** `Pool.AnUnusedPlaceGoesIfTheLimitFalls`.

## timers-block-new-workflows

**Not repeated: many timers delay new workflows**

**Found by:** a model acting as a tester, in 0.3.0. After [the queues began to take turns](../fair-calls.md), its case was still said to fail now and then. That script wasn't kept.

**Tried:** A new case lets 30,000 timers end together, and starts workflows meanwhile. It counts the sleepers that overtake each, so a stall of the machine can't fail it.
With a load average of about 190, none of about 300 new workflows in each of three runs was overtaken by more than 133, about twice the function's places.

**What remains:** A new workflow gets the next free place, and then shares a function that is full.

**Test:** `Fairness.StartsAndSignalsDoNotWaitForDueTimers`, and the case of this name.

## trim-during-a-rolling-restart-frees-a-limits-places

**A trim during a rolling restart freed a limit's places**

**Found by:** A model acting as tester.

**How it showed:** Two engines were stopped and started in turn, with a trim in between. A limit of four then had eight calls at once.

**Cause:** A stopping dispatcher lists its open calls in the log, and nothing held that list. A dispatcher that started after the trim never learned of them.

**Fix:** The list is appended with a hold. A dispatcher that finds all listed calls over releases it. If a full disk refuses the hold, the list goes without.

**Test:** `HungCall.StaysListedThroughATrimAndItsListIsReleasedLater`, and the case of this name.

## trim-resets-a-rate-limit

**A trim reset a rate limit**

**Found by:** a model acting as a tester.

**How it showed:** Under one call an hour, a second call followed the first at once, after a trim.

**Cause:** The reservation's tag wasn't held, and a trimmed one meant that nothing was reserved.

**Fix:** A rate below one a second holds its tag. Every five minutes, while there is such a limit or such a tag, one dispatcher releases those that have run out.

**Test:** `Limited.ASlowRateOutlastsATrimAndItsTagIsReleasedLater` in tests/dispatcher/limits_test.cc.

## two-cut-off-engines-keep-calling-a-healthy-function-twice

**Two cut-off engines kept calling a healthy function twice**

**Found by:** a model acting as a tester of [a fix](dispatcher.md#engine-cut-from-a-function-keeps-its-workflows), which had caused it.

**How it showed:** Two engines each missed another function. They stepped down in turn every few seconds, and each move repeated the running steps of a third function.

**Cause:** An engine gave way to any other that was alive.

**Fix:** It keeps its seat, and another makes the calls, as [errands](../errands.md).

**Test:** `CutOffFromAFunction.TwoThatEachMissAnotherCallEachWorkflowOnce`.

## typescript-misreads-ordinary-handlers

**TypeScript misread two ordinary handlers**

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** A cancel stopped the second step of a helper, if the `catch` block kept the helper's promise and awaited it in its next statement, or if the code was compiled for ES2016.

**Cause:** A helper counted only if the statement that called it had an `await`. ES2016 has `yield` for that, and the compiler's own functions beneath the workflow's on the stack.

**Fix:** Any later `await` of the block will do, as will a `yield`. The functions that resume a generator are left out. In ES2016, an async callback of `.catch` still counts only for its first step.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/node_compensations.js`, which now runs its shapes compiled too.

## woken-engine-takes-a-waiters-place

**An engine that woke sent a waiter to the end of the line**

**Found by.** A model acting as a tester.

**How it showed.** The waiter had gone on through another engine. Its old attempt then ended, and the order became 2, 3, 1.

**Cause.** An ended attempt took its call's ID out of the line, and the other attempt joined anew.

**Fix.** Each place has a ticket, which the waiter's engine remembers, so it returns to the same place. The ticket is part of the place's text, which release 0.4.0 takes for another waiter's ID, so the value keeps its format.

**Cost.** If the lock is released in the moment between the two rounds, the next waiter still goes first. Tickets [need cluster version 2](upgrades.md#rollback-leaves-a-free-lock-to-nobody).

**Test.** `Waiters.KeepTheirPlacesWhenAnEarlierAttemptEnds`.

## woken-engine-uses-lost-places

**An engine that woke used places that it had lost**

**Found by:** the dispatcher's random test, once it checked limits throughout.

**How it showed:** A dispatcher was paused for 2.8 s, and another took its places. On waking it made a third call under a limit of two.

**Cause:** It read an answer from before its pause, took that as proof that it was in touch, and gave out a place before it had learnt that it was dropped.

**Fix:** It gives out a limit's places only within two seconds of sending a beat that it has since read back, because nobody can drop it sooner. When that time runs out, its unused permits go.

If two beats in a row were slow, that time grows with them, or a slow log would stop all limited steps.

**Test:** `Limited.ADispatcherThatWakesUsesNoPlaceThatItHasLost`.

## copy-of-a-call-frees-its-place

**A proxy's second copy of a call freed the place that the first used**

**Cause:** A failed run's report freed its places once it had read the history, though the other copy could still claim. Under a step's eighth claim both copies called, and a claim that had lost three conflicts could follow its revocation.

**Fix:** [A report frees places only after a record that shuts a copy out](../answers-and-places.md#a-second-readers-finds).

**Test:** The three tests about copies and conditions in tests/sdk/test_workflow_limits.py.

## erased-workflows-call-leaves-its-limit

**After a crash, the call of an erased or trimmed workflow no longer counted**

**Cause:** The search for a lost dispatcher's calls goes by claims, and those were gone.

**Fix:** [The limits stay shut until such a call has timed out](../answers-and-places.md#calls-whose-records-are-gone).

**Test:** `HungCall.CountsThough...` in tests/dispatcher/limits_test.cc. `RandomLimits` now erases workflows too.

## forgetting-hides-a-new-schedule

**In a cluster without functions, a schedule went unnoticed if a forgetting took its announcement at once**

**Cause:** A forgotten tag reads like an unused one, and an engine walks through the held tags only after an announcement.

**Fix:** The last announcement is held, until an engine's walk finds no schedule.

**Test:** `ScheduleWatch.FindsOneAfterAForgettingThatCameBeforeAnyLook`.

## backoff-leaps-after-quiet-failures

**A workflow that a full platform had turned away often then waited a minute**

**Found by:** `Gateway.APlatformThatThrottlesWithAnyErrorFailsNoWorkflow`, in the sanitized build, after other changes had shifted its draws. It failed on 3 of 60 seeds (simulated).

**Cause:** Errors that may mean overload aren't recorded, and their backoff stops doubling at 1.6 s. They were counted all the same, so the first recorded failure could be the thirteenth, which waits 45 to 60 s.

**Fix:** The first recorded failure counts at most five before it. All 60 seeds then pass.

**Cost:** `show` may give a lower attempt than there were calls. While no failure can be recorded, the backoff stays at 3.2 s.

**Test:** `Gateway.AWorkflowThatLosesEveryRaceForAFullPlatformBacksOffWithNoLeap`.

## frozen-function-uses-expired-loans

**Twenty steps ran under a limit of 16, when a frozen function woke with old calls in its socket**

**Cause:** A loan's five seconds counted from the call's arrival. The dispatcher had written those loans off, and given their places to others. `RandomLoans` missed it, since its functions take their calls promptly.

**Fix:** A failure that is recorded after the lending ends a loan. The five seconds first went by the wall clocks, which left [the next bug](#lagging-function-uses-a-dead-engines-loans).

**Test:** The case of this name.

## lagging-function-uses-a-dead-engines-loans

**Twenty-one steps ran under a limit of 16, when late calls met a function whose clock lagged, after their engine's crash**

**Cause:** No failure was recorded, so only the function's wall clock could tell that the loans had expired. A claim that was held up on its way wasn't checked at all.

**Fix:** [The log decides](../loans.md#the-log-ends-a-loan), by the time that it gives each claim.

**Test:** The case of this name, the stories of late calls and claims in tests/sdk/test_workflow_limits.py, and `Loans.StayTakenUntilTheLogsOwnTimeHasPassedThem`.

## admitted-call-takes-two-places

**Only seven slow steps began under a limit of eight**

**Cause:** A call that came with a place borrowed another, though its workflow had no second limited step.

**Fix:** Such a call borrows only if its function's runs have lately wanted more steps than it has places. Never lending to it would make a long row of limited steps suspend for each, once its first loan had run out.

**Test:** `Loans.AreNotMadeToCallsWhosePlacesCoverTheirSteps`.

## shut-out-dispatcher-fails-healthy-workflows

**A full platform that says 500 gave up to 731 of 1,000 healthy workflows a failure**

**Found by:** `Gateway.APlatformThatThrottlesWithAnyErrorFailsNoWorkflow`, with other seeds.

**Cause:** Each dispatcher took the platform for full only while its own retries got through. One that lost every gap to another for 1.5 s stopped slowing down, and recorded its whole backlog. One with a single workflow left had no other retry to go by.

**Fix:** A dispatcher that meets errors and has retries served says so by a bid in its heartbeats, and the others count that as a served retry of their own.
Sparing the first 32 errors while another dispatcher wants places was tried first. It cured only the single workflow, and 2 of 200 seeds still failed. With the bid, none of 300 does (simulated).

**Cost:** While one dispatcher's retries get through, a workflow that always meets an error at another is shown only after twelve calls, as it would be at the first.

**Test:** `Gateway.AWorkflowThatLosesItsRacesToAnotherDispatchersRetriesHasNotFailed`.
