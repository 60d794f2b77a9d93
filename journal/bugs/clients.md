# Bugs in the clients and the command line

## api-call-is-repeated-without-an-id

**One call of `api` without an ID made two records**

**Found by.** A model acting as a tester.

**How it showed.** Its connection broke before the answer came, and the client repeated it.

**Cause.** The engine drew a new ID for each attempt.

**Fix.** All three clients give every call but a GET an ID and a date, under [the rule for late attempts](../late-api-calls.md).

**Test.** `tests/sdk/test_late_routes.py`.

## api-path-with-a-query-changes-its-last-value

**A query in `api`'s path got a `?` added to its last value**

**Found by:** a model testing the clients.

**How it showed:** `api("POST", "/v1/erase?upto=1&tag=python")` erased the tag `python?`, and said `purged`.

**Cause:** Both SDKs always put `?` after the path.

**Fix:** The parameters are joined to the path's own query. Python also repeats a tuple as it does a list, where it used to send the tuple's text.

**Cost:** None.

**Test:** tests/sdk/test_api_calls.py.

## blocking-context-in-threads-never-ends

**A blocking context in threads never ended**

**Found by:** A model acting as tester.

**How it showed:** With four steps in a thread pool, half of the workflows kept failing after their charges.

**Cause:** One thread's step passed for another's inner step.

**Fix:** A helper thread's operation is refused while another helper is in one, with the advice to use asyncio.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.

## busy-client-fails-calls-beside-a-healthy-engine

**A busy client failed calls beside a healthy engine**

**Found by.** A model acting as a tester.

**How it showed.** A TypeScript client made 4,000 appends a second, and its first engine was cut off from storage. Hundreds of 80,000 timed out.

**Cause.** The cut-off engine filled up, and told the client to send less. The calls that waited there, for up to 4 s, then held all the places of the client's one window.

**Fix.** The client [stays with an engine that has lately served](quotas.md#burst-past-a-quota-fails-calls-for-good), which left 12 to 27 failures. To a cut-off engine every shard is silent, so [the rule for a dead shard](operations.md#dead-shard-fails-calls-to-healthy-ones) ended the rest: none failed in three runs, against 99 with the same SDK and the servers of 0.4.0. From 268 to 500 calls took over 3 s, against 15,512. The tester's guess, a window for each engine in all three clients, wasn't needed.

**Test.** The stories `DeadShardAndSmallEngines`, and the case of this name.

## cli-append-fails-after-it-landed

**An append whose number couldn't be printed failed with no doubt**

**Found by.** a model testing the clients.

**How it showed.** With standard output on a full disk, `metalog append` failed as if it had done nothing. The record was in the log.

**Cause.** The failure to print was reported as the command's.

**Fix.** The message says that the command succeeded, gives its answer, and ends with the doubt that scripts look for. The `workflows` commands do the same.

**Cost.** None.

**Test.** `test_a_change_whose_answer_cannot_be_printed_is_not_denied` in `tests/commands/test_records.py`.

## cli-drops-the-word-plus-plus

**The command line dropped the word `++`**

**Found by.** a model testing the clients.

**How it showed.** `metalog append votes ++` appended standard input, and `metalog read ++` printed the whole log.

**Cause.** CLI11 takes `++` for the end of a subcommand.

**Fix.** The word is guarded as [an empty value](clients.md#cli-empty-id-swallows-next-word) is, and so is a plain value everywhere.

**Cost.** None.

**Test.** `test_two_plus_signs_are_a_value` in `tests/commands/test_records.py`.

## cli-empty-id-swallows-next-word

**`--id=` took the next word as its value**

**Found by.** a model testing the clients.

**How it showed.** `metalog append order/1 --id="$UNSET" paid` succeeded, with the ID `paid` and standard input as the data. Every option with a value did the same.

**Cause.** CLI11 reads `--name=` as `--name`.

**Fix.** Before parsing, such a word gets a zero byte at its end, which no real word can have, and every option takes that off again (`src/cli/words.cc`). So `--name=` means `--name ""`, and a flag refuses it.

**Cost.** None.

**Tried in vain.** Splitting the word into `--name` and an empty one would make the empty word the data after a flag such as `--hold=`.

**Test.** `test_an_empty_value_never_takes_the_next_word` in `tests/commands/test_records.py`.

## cli-read-prints-c1-controls

**`metalog read` printed DEL and C1 controls raw**

**Found by:** a model testing the clients.

**How it showed:** U+009B, which some terminals obey, and U+0085, a line break, came out unescaped.

**Cause:** It relied on JSON's escaping, which ends at U+001F.

**Fix:** `append_escaped`, which all commands use for users' text, also escapes U+007F to U+009F.

**Cost:** None.

**Test:** `test_every_control_character_is_escaped` in tests/commands/test_records.py.

## cli-takes-plus-plus-for-syntax

**`++` as data made a shell loop store its own input**

**Found by.** a model following the manual as a new user.

**How it showed.** A loop appended the lines `up`, `++`, `down` and `up`. No command failed, and the log had `up` and `down\nup\n`.

**Cause.** CLI11 takes `++` for the end of a subcommand.

**Fix.** The word is guarded as [an empty value](clients.md#cli-empty-id-swallows-next-word) is, and so is a plain value everywhere.

**Cost.** None.

**Test.** `test_two_plus_signs_are_a_value` in `tests/commands/test_records.py`.

## client-returns-to-engine-without-storage

**Clients kept returning to an engine that reached no storage**

**Found by:** a model testing the clients and HTTP.

**How it showed:** The first of two engines reached only the sequencers. 10 of 20 appends took over 0.8 s, and it never got better.

**Cause:** A suspect is tried with a read of the tail, which needs no storage. Passing it also reset the backoff, which was at most 0.5 s anyway.

**Fix:** Only a call that is served resets the count of failures. An engine that has wasted a call's time rests for twice that time, counting at most
the silence limit, and for twice as long with each further failure, up to 64 times. A suspect that is connected is still used if there is no other.

**Cost:** After an outage, a client may stay with a further engine for up to a minute. An engine without storage still delays a call about once a
minute (reasoned). Reads of the tail [undid the fix](clients.md#engine-without-storage-is-kept-for-its-tail) at first.

**Test:** `Retry.StaysAwayFromAnEngineThatPassesTrialsAndWastesTime` in tests/client/retry_test.cc, and tests/sdk/test_leaving_engines.py.

## command-line-takes-a-slip-for-a-value

**The command line took a script's slip for a value**

**Found by.** A model following the manual as a new user, among the manual's untrue statements and its leads.

**How it showed.** On real processes:
- `metalog workflows start ID "$INPUT"` with the variable unset started the workflow with null, which can't be taken back. So did `-` after a pipe that gave nothing, and so did `signal`.
- `metalog config --shards 010` made 8 shards, a number that can never be changed. `--data-dir ""` put the data in `/`, and `--secret-file ""` wrote a cluster with no secret. `metalog secret ""` printed the secret.
- `metalog config --storage 1` failed, though the manual gives it the flags of `up`, where f is then 0.
- `metalog status` printed the log's errors without their code.

**Cause.** The record commands had strict validators, and the commands that set a cluster up used CLI11's own, which reads a leading zero as octal and takes an empty word. An empty value and a missing one were the same
string. The rule for f was in `up` alone.

**Fix.** Every whole number goes through `whole_number`, and those paths through `not_empty`. A workflow's value defaults to `null`, and an empty one is refused. The rule for f is in the flags that both commands share.
`ask_sequencer` names the code. An HTTP request with no body still means null, since it has no other way to leave the value out.

**Cost.** A script that passed `""` on purpose must leave the word out. The changelog says so.

**Test.** `tests/commands/test_options.py`. All five failed before the fix.

## cpp-append-at-exit-uses-freed-memory

**An append at a thread's end stored other data**

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** A thread that had appended before appended again from `atexit`, or from the destructor of a static or a `thread_local`. Of 158 such
programs, 36 were acknowledged with other data than they gave, and 64 crashed.

**Cause:** Records were encoded in a `thread_local` buffer, which is destroyed before those run. `malloc` then gave its block to the message as well.

**Fix:** Records are encoded straight into the message. The client has no `thread_local` left.

**Cost:** None: it saves a copy (reasoned).

**Test:** `Client.AppendsWhatItIsGivenWhileAThreadEnds` in tests/client/callbacks_test.cc.

## cpp-callback-that-throws-breaks-other-calls

**A callback that threw broke the session's other calls**

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** A program caught a callback's exception around `Loop::poll`, and went on. Another append was told `not_applied` and was in the log,
and a call with a timeout of 1 s had no callback after 8 s.

**Cause:** The exception left the loops over lost calls, expired calls and one read's answers halfway. The rest stayed in flight on no connection, and
the alarm was not set again.

**Fix:** One function calls every callback. It catches the exception, and throws it again from a handler of its own, when the session is whole. Until
then the call counts as pending.

**Cost:** None (reasoned).

**Test:** `ThrowingCallbacks.*` in tests/client/callbacks_test.cc.

## cpp-documented-loop-drops-errors

**The documented loop ended before a refused call was told**

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** With a record that was too large or a mistyped endpoint, `while (session.pending() > 0) loop.poll(...)` ended at once, and the
callback never ran. In a forked child 252 of 1,000 calls were told.

**Cause:** A call that the client refuses itself takes no slot, and `pending` counted slots.

**Fix:** It counts the refusals that are posted too. The bound `max_pending` still goes by slots.

**Cost:** None (reasoned).

**Test:** `Callbacks.ACallThatTheClientRefusesIsPendingUntilItIsTold` in tests/client/callbacks_test.cc.

## cpp-read-by-empty-id-gives-a-record

**A C++ read by an empty ID gave another record**

**Found by.** a model following the manual as a new user.

**How it showed.** `Read::by_id("account/7", "")` gave the record `deposit-1`, which a caller would take for its own.

**Cause.** An empty `Read::id` means no filter.

**Fix.** `by_id` marks its read, and an empty ID is then `invalid`, as in the other clients.

**Cost.** None.

**Test.** The reads by ID in `tests/client/cluster_test.cc`.

## cpp-stopped-follower-leaves-its-read

**A C++ follower that stopped left a read waiting**

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** By reading, and then in a test: after `visit` had returned false, a blocking read stayed pending for 30 s, in the client and in the
engine.

**Cause:** `for_each_page` fetched ahead even when the next read would wait.

**Fix:** It fetches ahead only what is there, with no wait. A read that waits is sent after `visit`.

**Cost:** A follower that has caught up sends its next read after its `visit`, and no longer beside it (reasoned).

**Test:** `Client.AFollowerThatStopsLeavesNoReadPending` in tests/client/callbacks_test.cc.

## cpp-visitor-that-throws-skips-a-page

**C++'s `for_each_page` skipped a page after its visitor had thrown**

**Found by.** A model that read the code.

**How it showed.** A program that called it again got the records 1, 2 and 3, though it had failed to handle 2.

**Cause.** The cursor moved before the visit.

**Fix.** An exception puts it back.

**Test.** `Client.APageWhoseVisitorThrewComesAgain`.

## dead-shard-stalls-async-client

**Calls for a dead shard filled the Python client's window**

**Found by.** a model testing the clients.

**How it showed.** With one shard down and 5,000 tasks waiting for it, the same client's append to a healthy shard timed out, "queued behind other operations".

**Cause.** A call kept its place among the 4,096 through all its retries.

**Fix.** A call gives its place up once it is stuck: when one that was sent 0.25 s later has been answered, or nothing has been for that long (`_window.py`).

**Cost.** In an outage the client passes a further window to the engine every 0.25 s, up to `max_pending` (reasoned). A call behind 100,000 stuck ones still waits about 6 s.

**Tried in vain.** Going by age alone was dropped on paper: a cluster that is only slow would get more than it can serve, and a long `gather` would time out.

**Test.** `test_tasks_that_wait_for_one_shard_hold_no_other_up` in `tests/sdk/test_pending_calls.py`.

## delayed-http-append-makes-second-record

**A late HTTP append made a second record**

**Found by.** a model testing trims, holds and late calls.

**How it showed.** An attempt was held up on its way. Its retry was acknowledged as record 2, the log was trimmed, and the first attempt then made record 3.

**Cause.** An HTTP append had no way to carry a date, so it got the trim point at its arrival.

For an append without a date, no fix exists. In one run, an attempt is delayed past its acknowledged retry and a trim of that record. In another, the same bytes are a new call after that trim. The engine has the same state and the same input in both. The promises forbid a record in the first, and demand one in the second. Remembering every ID for ever would decide it, but then a trim would free no ID, and the index would grow without bound.

**Fix.** `/v1/tail` gives the trim point in the header `Metalog-Since`, and appends, starts, signals and cancels take it as `since`. The manual's first example does so. Without `since`, the bug remains.

**Cost.** A request for the tail now and then.

**Tried in vain.** Dating by `mark` was dropped on paper. Callers keep marks for days, and a date that old gets new appends refused.

**Test.** `test_an_attempt_with_since_makes_no_second_record_however_late_it_arrives` in `tests/http/test_late_requests.py`.

**Second reading.** A model that wrote none of this tried to refute the proof, on paper. It stands only if one undated request must itself make the record. An engine could refuse such a request, as it does an undated erase. Or it could apply nothing, and redirect to the same call with `since`: a caller that has given an attempt up never follows that. Neither needs a clock, but the first breaks every HTTP writer, and the second those that follow no redirect, such as plain `curl`. Even then, an undated retry that is first sent after the trim is a new call. So no fix keeps today's callers working, and for them the bug is open.

## delayed-http-command-takes-later-records

**A late HTTP erase, release or cancel took what came after it**

**Found by.** a model testing trims, holds and late calls.

**How it showed.** The three were sent without `upto`, were held up on the way, and timed out. When they arrived, they erased a record, ended a hold and cancelled a workflow that had all been acknowledged after they failed.

**Cause.** Such a call was dated by its arrival. The same bytes may be a new call or an old attempt, so [no engine can tell](clients.md#delayed-http-append-makes-second-record).

**Fix.** They are refused with 400, which gives the tail and says what to send. A 503 would be repeated unchanged. A release with `before` is refused too: late, it gave up older records that a later hold had just claimed. A trim stays as it was. It deletes what it names, and a late `forget` touches only tags whose records are all below that number.

**Cost.** A program that didn't follow the manual's advice to send `upto` breaks, and needs one more request. Commands that change members are still dated by their arrival.

**Tried in vain.** Dating `release?before=N` by N itself. The held file doesn't know where a hold began, so the call would have worked until the first trim, and been refused from then on.

**Test.** `test_what_could_touch_something_later_is_refused_without_a_date` in `tests/http/test_late_requests.py`.

## emptied-removed-node-forks-the-log

**Emptying a removed node, as the README advises, lets the log fork**

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** 1, 2 and 3, with one old sequencer of three and one old replica of three.

**Harm.** 30 was acknowledged. Then the tail is 10, an append is acknowledged as 11, and a sound storage node halts.

**Not the known issue.** That needs replicas "that have old disks or were removed while down". Here storage1 was up, recorded the growth, and was replaced alive.
With its folder kept it refuses consent (the control). The README's way to avoid the fork, "Empty a removed node's folder", is what causes it.
Nor does the advice help in the known case: with storage1 removed while down and then emptied, it forks too (1 of 1, and on a4a6fed).

**How often.** 2 of 2. The control is right.

**Cause.** src/server/sequencer/raft/consent.cc:28-36: `Seen` of an empty loop passes `tip_.has(...)` and counts toward the f+1. An emptied node is taken for one of the f
that may fail, but a removed one is none of today's replicas. An empty loop's consent is needed only for a founding (`tip_.index() == 0`), or a restore.

**Previous release.** a4a6fed forks too (1 of 1).

**Fix.** Loops whose disks are empty don't count toward the f+1, except at a founding. So that a shard with two replicas still restarts beside an emptied one, the word of all its replicas is enough too. What that leaves is [another bug](clients.md#old-hosts-with-a-removed-replica-fork-the-log).

**Cost.** A cluster with one or two sequencers doesn't restart while one replica of each shard is empty and another is down, which is more than f (reasoned).

**Test.** `OneSequencer.TheWordOfAnOldReplicaAndAnEmptyOneIsNotEnough`, and the case of this name.

## engine-without-storage-is-kept-for-its-tail

**A client kept an engine without storage, since that served its tail reads**

**Found by.** the model that fixed [the return to such an engine](clients.md#client-returns-to-engine-without-storage), by reading. A script then showed it.

**How it showed.** The first of two engines reached only the sequencers. A client that also read the tail lost a second on 20 of 20 appends.

**Cause.** A client keeps an engine that has served some call since a refused one was sent, since the trouble may be one shard's. Any call that needed the sequencers counted, and also reset the engine's backoff.

**Fix.** In all three clients, only an append or a strong read of a tag counts. 1 of 20 appends is slow now (measured).

**Cost.** A client that only scans never resets an engine's backoff, and so may stay with a further engine for up to a minute after a failure (reasoned).

**Test.** `Retry.DoesSoThoughThatEngineServesReadsOfTheTail`, and `test_an_engine_that_passes_trials_and_wastes_time_rests_ever_longer` in `tests/sdk/test_leaving_engines.py`.

## first-sequencer-forks-after-a-power-cut

**The first sequencer forked the log after a power cut**

**Found by:** a model testing the sequencers.

**How it showed:** A cluster grew from one sequencer to three. After a power cut the first came back with a disk from before the growth. The strong
tail went back from 30 to 10, and all storage nodes halted.

**Cause:** An election by all outvotes an old disk only if "all" are today's sequencers, but those were read from the very disk that was in doubt. It
named one, who elected itself.

**Fix:** An election by all of one or two sequencers, a founding included, first needs the consent of f+1 replicas of one shard. Each tells the newest
entry that it has applied and the one in its anchor, and consents if the candidate has both. At least one of them has a current disk. Anchors are now
saved at once when the members change. Without consent the candidate stays a learner, so it writes nothing, publishes nothing and halts no one, and
`status` says why. It asks the loops that look for a leader, so it dials no one.

**Cost:** A cluster with one or two sequencers that restarts has no leader until f+1 replicas of some shard are up. It could take no append before
that anyway, but `status` and reads of a lone replica now wait too. The election takes up to 40 ms longer (reasoned). Two new messages.

**Tried in vain:** Requiring the votes of the sequencers in the node's file, on paper: the file may be as old as the disk, and one that still names a
removed node would block every restart.

**Test:** The `OneSequencer` stories in tests/sim/stories/histories_test.cc.

## first-sequencer-forks-from-an-old-disk

**The first sequencer forked the log from an old disk**

**Found by:** a model testing the sequencers.

**How it showed:** The host of the first sequencer and an engine came back with a disk from before the cluster grew, and didn't reach the others yet.
That engine gave the strong tail 10 where 30 was acknowledged.

**Cause:** As [after a power cut](clients.md#first-sequencer-forks-after-a-power-cut).

**Fix:** As there.

**Cost:** As there.

**Test:** `TheWordOfFReplicasIsNotEnough` and `ItsDiskFromBeforeTheGrowthGivesNoFenceAndHaltsNoOne` in tests/sim/stories/histories_test.cc.

## http-idle-time-cuts-a-request-off

**A connection's idle time cut its next request off**

**Found by:** a model following the manual as a user.

**How it showed:** After 115 s of idleness on a kept-alive connection, an append that took 8 s to send was cut off after 5, with no answer.

**Cause:** One deadline of 120 s, set when the previous answer had been sent, covered both the idleness and the request.

**Fix:** The deadline is set again at a request's first byte.

**Cost:** A slow caller can keep a connection for twice as long. It still loses it when the room is needed (reasoned).

**Test:** `Patience.ARequestsTimeBeginsWithItsFirstByte` in tests/security/patience_test.cc.

## http-releasing-append-refused-by-idle-engines

**Idle engines refused a releasing append over HTTP**

**Found by.** a model following the manual as a new user.

**How it showed.** 5 s after a tag's last change, an append with `release=true` got 503 from each of three engines in turn.

**Cause.** It was dated by when its socket was last seen empty, which on an idle engine was its previous request.

**Fix.** It is no longer dated by its arrival, which was [unsafe too](lifetime.md#late-releasing-append-ends-later-hold). It needs `upto` or `if_last`, and with either it succeeds at any engine.

**Cost.** See there.

**Test.** `test_a_release_reaches_the_hold_that_its_engine_has_just_acknowledged` in `tests/http/test_late_requests.py`.

## http-take-says-not-applied-after-leasing

**A take over HTTP said `not_applied` after it had leased jobs**

**Found by:** A model acting as a tester.

**How it showed:** Slow readers filled the room for answers. A take of ten jobs got 429 and `not_applied`, and nobody ever got those jobs.

**Cause:** `Connection::respond` replaced any large answer by a refusal, from the time when only reads had large answers. An evicted take or acquire was told the same.

**Fix:** The answer to a call that may have had an effect has a second budget, which reads can't fill. If that is full too, or a waiting call is evicted, the outcome is `unknown`. A failure keeps its own code and outcome. `in_place_of` makes every such replacement.

**Cost:** Answers on their way may take half as much memory again.

**Test:** `tests/http/test_large_answers.py`, and `Answers.AFailureWithoutRoomKeepsItsCodeAndOutcome`.

## idle-client-takes-an-old-date-for-new

**An idle client took an old date for a new one**

**Found by.** a model trying to break the fixes for late calls.

**How it showed.** Python's `Client` read a record by its number and was then idle. A second after a trim, its new append with a freed ID failed for good with `trimmed`.

**Cause.** The read had asked for a date in passing. That answer came after the page, lay in the socket, and counted as fresh when the next call found it. A blocked event loop did the same in every client. It came with [the fix](lifetime.md#client-repeats-after-trimmed) that made such a refusal final.

**Fix.** [The rule for dates](records.md#slow-repeat-makes-a-second-record): reads no longer ask in passing, and an append that is refused for a trim which is older than its call goes on with that date.

**Cost.** Such an append is sent twice (reasoned).

**Test.** `test_so_is_one_whose_date_was_long_on_its_way` in `tests/sdk/test_dates.py`, and the case of this name.

## new-sdks-commit-fails-at-an-old-engine

**A commit failed at an engine of 0.4.0**

**Found by.** A model acting as a tester.

**How it showed.** During an upgrade, `apply` got its turn from a new engine and sent its commit to an old one, which refused it as `invalid`.

**Cause.** The turn had the call's date, with no gate.

**Fix.** Neither the turn nor its body has a date until cluster version 2.

**Cost.** Until the upgrade is finalized, only the window of IDs stops a late operation, as in 0.4.0.

**Test.** `Waiters.GetTurnsWithoutADateAtVersionOne`.

## old-hosts-with-a-removed-replica-fork-the-log

**Old hosts and a removed replica fork the log**

**Found by:** a model fixing [the same with a current file](clients.md#removed-replica-consents-to-a-fork).

**How it showed:** As there, but the first sequencer's file was as old as its disk, as in a snapshot of its whole host.

**Cause:** That sequencer, the replica with an old disk and the removed node are, byte for byte, the cluster as it once was, with one replica down.

**Tried in vain:** On paper, asking all of a shard's replicas. A cluster with one sequencer could then not restart while a storage node is dead, nor replace it.
And with two nodes that were removed while down, the third's old disk would still complete the set.

**Fix:** [Every storage node must consent](../consent-of-all.md), unless an operator excuses it.

**Test:** The case of this name.

## one-restart-freezes-an-engines-api

**One restart froze an engine's API**

**Found by:** a model acting as a tester.

**How it showed:** With an input of 700 KB and 5,000 steps, `/healthz` hung for 18 s, and another tenant lost its lock.

**Cause:** Each step's key took two walks through the whole input, on the thread that serves the API.

**Fix:** The input and each record are parsed once, and the records are counted before any key is made.

**Test:** The case of this name in tests/cases.

## python-alarm-hangs-a-call-for-ever

**A signal handler's exception was swallowed, and could hang a call**

**Found by.** a model testing the clients.

**How it showed.** About a quarter of the `TimeoutError`s that an alarm's handler raised never reached the caller. Within 135 alarms, one left `tail()` running for good.

**Cause.** The SDK took the exception for a broken connection, and went on with a session that had been interrupted anywhere. An operation that had left its connection's table and had no result yet was then in no place where a deadline would find it.

**Fix.** That of [the garbled append](workflows.md#python-signal-corrupts-data).

**Cost.** See there.

**Test.** `tests/sdk/test_interruptions.py`.

**A second cause.** The case later lost one to six of 1,000 exceptions, in four runs of four. The drivers were in a `WeakSet`, which runs Python code when one is freed, and Python ignores an exception there.
The set now has a callback in C, and the case passed in five runs of five. The workflows' weak dictionary and finalizers have the same shape, but run far more rarely (reasoned).

## python-error-is-caught-as-another-class

**A recorded error was caught as another class**

**Found by:** A model acting as tester.

**How it showed:** `except Bank.Refused` caught a `Carrier.Refused`. And a new process got a bare `TerminalError` for a class that only the step had imported. Both skipped a refund.

**Cause:** Only `__name__` was recorded, and a class that wasn't loaded was passed over in silence.

**Fix:** The record has the qualified name, and a match of that is preferred. An error whose class is missing gets it when that is defined, which must precede any test for it. Importing the recorded module was rejected, since whoever may append could then run any installed module.

**Left:** A class with slots can't be given to an error that exists, so import such a class at the top.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.

## removed-replica-consents-to-a-fork

**A replica that had been replaced consented to a fork**

**Found by:** a model reading its own fix, and another that showed it on real processes.

**How it showed:** A dead storage node was replaced, and the cluster grew from one sequencer to three. After a power cut the first sequencer and one replica came back
with old disks, and the replaced node's host booted too. The tail went back from 30 to 10, and 11 was given out again.

**Cause:** [Consent](clients.md#stopped-replica-consents-to-a-fork) counts the replicas that the old disk names. A growth waits for today's members, and a node that was
removed while it was down has recorded nothing.

**Fix:** If the sequencer's file names sequencers that its disk lacks, only replicas that the file names count. If the file is as old as the disk,
[the bug remains](clients.md#old-hosts-with-a-removed-replica-fork-the-log).

**Cost:** One or two sequencers whose file names a further one, and lacks most of the storage nodes, lead only once it is put right. `status` says so (reasoned).

**Test:** `OneSequencer.GetsNoConsentFromANodeThatWasReplacedWhileItWasDown` in tests/sim/stories/histories_test.cc, and the case of this name.

## replaced-node-in-the-file-forks-the-log

**A replaced node that the file still lists lets the log fork**

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** 1, 2 and 3, with one old sequencer of three and one old replica of three.

**Harm.** 30 was acknowledged. Then the tail is 10, an append is acknowledged as 11, and a sound storage node halts.

**Not the known issue.** That needs the sequencer's *file* from before the growth. Here it has the newest file, with all three sequencers. The row "replace a node" of
docs/operations.md never says to take the old node out of the file (only "remove a node" does), and no command or check asks for it.

**How often.** 2 of 2. The control, whose file has dropped storage1, is right.

**Cause.** a865e33, src/server/sequencer/raft/consent.cc:19-24: it doubts only replicas that the file lacks. The file here also has sequencers and a storage node (storage3)
that the disk lacks, and that is ignored. When `may_have_grown`, it could ask the file's other sequencers, or all replicas.

**Previous release.** a4a6fed forks too (1 of 1).

**Fix.** If its file names sequencers that its disk lacks, a sequencer needs the consent of every storage loop of that file. The file's own new nodes have seen the newer metalog, and refuse. This replaces the rule that only the file's replicas count. The manual now says to take a replaced node out of the file.

**Cost.** With a sequencer in the file that was removed or never added, a restart waits for every storage node of the file, or until the file is corrected. Its health check says so (run).

**Test.** `OneSequencer.GetsNoConsentFromAReplacedNodeThatItsFileStillLists`, and the case of this name.

## sdk-pages-by-hand-end-early

**Paging by hand ended as if complete when the tag was forgotten**

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** A program passed a page's `next` and `upto` to the SDK's `read`, and `trim --forget` ran in between. It took 3 of 10 records for all.

**Cause.** [The check](records.md#paged-read-ends-early) was only in the clients' iterators and in the HTTP server.

**Fix.** Every client sends a read that may be a later page of a tag's snapshot as [a follower's](lifetime.md#follower-skips-a-forgotten-stretch), and the shard judges it if it is empty. The HTTP server gets that from the C++ client, so its own rule and second read are gone. The iterators' later pages stay plain reads, since they can tell exactly.

**Cost.** Such a read needs servers of this release, and [may be stopped in vain](lifetime.md#old-forgetting-stops-a-reader) long after a forgetting.

**Test.** `test_nor_does_it_when_a_program_pages_by_hand` in `tests/sdk/test_long_reads.py`, and for C++ `test_nor_does_a_forgotten_tag_look_complete_over_http`.

## small-cluster-gives-a-shortened-metalogs-tail

**A small cluster gave a shortened metalog's tail**

**Found by:** a model acting as a tester.

**How it showed:** The storage nodes had halted, but `tail` went on answering 33 after 41 had been acknowledged.

**Cause:** The leader [waited for its witnesses](ordering.md#shards-without-a-witness-follow-a-shortened-metalog) only if it had nine.

**Fix:** It waits in a cluster of any size.

**Test:** `LastChunksLostBesideOtherLoops.ShardsWithoutAWitnessStopToo`.

## stopped-replica-consents-to-a-fork

**A replica that had been stopped consented to a fork**

**Found by:** a model trying to break the fixes for failed reads and old disks.

**How it showed:** A cluster grew from one sequencer while a storage node was stopped. After a power cut that node, the first sequencer's old disk and
one old storage disk started first. The tail went back from 30 to 10.

**Cause:** [Consent](clients.md#first-sequencer-forks-after-a-power-cut) relied on one of f+1 replicas having a current disk. But a current disk whose node
was down hasn't seen the growth either. Nor does a loop know anything that can't read its anchor, and it consented too.

**Fix:** A sequencer is added to one or two only while every storage node is up, and `member add` is done only once all their anchors have that entry.
A loop that can't read its anchor gives no consent.

A storage node that was removed before the growth has never seen it. That is [another bug](clients.md#removed-replica-consents-to-a-fork).

**Cost:** With one or two sequencers, a dead storage node must be started or replaced before a sequencer can be added. 8 bytes in a report (reasoned).

**Test:** `GrowsOnlyOnceEveryStorageNodeCanRecordThat` and `GetsNoConsentFromLoopsThatCannotReadTheirAnchors` in tests/sim/stories/histories_test.cc.

## typescript-api-call-without-parameters-misses-its-path

**A TypeScript `api` call without parameters missed its path**

**Found by.** A model that tested an earlier fix.

**How it showed.** `POST /v1/functions/resume` failed with "there is no such path".

**Cause.** One change left out the `?` of an empty query, while another added `&since=` to it.

**Fix.** The target always has its `?`.

**Test.** `tests/sdk/test_late_routes.py`, which had added that `?` itself.

## typescript-by-undefined-id-gives-a-record

**`byId` with no ID gave the tag's first record**

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** Plain JavaScript passed `undefined`, as from a missing header, so "was this charged already?" said yes.

**Cause:** Inside the SDK, `undefined` means a read with no ID.

**Fix:** `byId` refuses it as `invalid`, as it does an empty ID.

**Cost:** None (reasoned).

**Test:** tests/sdk/node_only.js.

## typescript-deadline-in-a-helper-stops-nothing

**A TypeScript deadline in a helper doesn't stop a stored step**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break [the fix for a deadline in a `finally` block](cancels.md#deadline-in-finally-stops-nothing). [Sparing stored steps](cancels.md#typescript-finally-loses-its-stored-steps) brought it. The code before that and the release before end the workflow (run).

**Promise:** A step can be raced against a timer.

**How it shows:** A cancel comes during a `try` block. The `finally` block stores a notice, and awaits a helper that races it against a timer. The workflow doesn't end while the notice's service doesn't answer.

**Cause:** The SDK sees only a race that is written out in the block. So the notice is spared, and the timer's cancel waits for it.

**Fix:** None. Give the step's own call a timeout, and the step `attempts`.

**Test:** The case of this name.

## undated-http-append-makes-second-record

**An HTTP append without `since` can make a second record**

**Found by** a model testing trims, holds and late calls.

**How it shows.** An attempt is held up on its way until its retry has been acknowledged and trimmed, and then makes another record.

**Cause, fix and cost.** [The account of the dated append](clients.md#delayed-http-append-makes-second-record) shows why no fix could both stop it and free the ID at the trim. Now [the ID stays taken for a window](../window-of-request-ids.md).

**Test.** The case of this name.

## undated-http-append-past-the-window

**An HTTP append without `since` can make a second record**

**Found by.** The model that made [the rule for late calls](../late-api-calls.md).

**How it shows.** A proxy holds an attempt until its call has succeeded elsewhere, a trim has taken that record, and `retention.ids` has passed. The attempt then makes a second record.

**Why it stayed in 0.5.0.** Take two histories that differ only in who sends the last request: that proxy, or a program that uses the ID for new work, as the promises allow after the window. The engine gets the same bytes at the same time, with the same log. So it must answer both alike. The promises allow it to refuse both, but a second reader agreed that this costs too much.
To refuse both, it would have to remember every ID for ever, so that a trim never frees the index. Or it would have to refuse every append that has an ID and no date once its tag may have lost a record, which is most of them in a log with a retention.

**Tried.** The engine gave each undated append the oldest date. The case then passed. But once one trim and its window had passed a tag's record, five of five undated appends with new IDs got 503 there.
Nothing would end that, so every HTTP program that leaves out `since`, as 0.4.0 allows, would stop.

Only the caller knows when its call began, and `since` is how it says so. All three clients send it.

**Fix.** See [chosen-ids](../chosen-ids.md).

**Test.** The case of this name. It forgets the tag, since after plain trims the ID was still refused 3 s past its window.

## waiting-call-overruns-its-buffer

**A TypeScript client could throw a `RangeError` from a `take` or an `acquire` that waits**

**Found by.** A model's benchmark of queues, at its first run.

**Cause.** A call without a fresh date first sends a question for one. That question was given the call's wait, at a place past its own end. The next message overwrote those bytes, unless the buffer ended there. From a socket's callback, the error ended the process.

**Fix.** The question has no wait.

**Test.** "calls that wait may be a client's first", in tests/objects/node_objects.js.
