# Bugs in keys, locks and queues

## acknowledged-dead-letter-is-not-put-back

**A dead letter that was acknowledged before it was put back vanished**

**Found by.** The model that fixed [the other order](state.md#dead-letter-that-is-put-back-is-lost).

**How it showed.** After `letter.ack()`, `put(letter.body, id=letter.id)` returned as a duplicate, and the job was in neither queue.

**Cause.** The job's ID stays taken.

**Fix.** That `put` fails with `id_reused`, and says to use a new ID. It can't be carried out: a producer's repeat is the same request, byte for byte, and must not revive a job that an operator has discarded. Such a repeat now gets the error too.
A letter's request ID is its job's number, and a job that was put back has the letter's. So the engine follows the job through its deaths. After a trim it goes by [the letter's request ID](state.md#repeated-put-is-told-to-run-its-job-again).

**Cost.** A repeated `put` takes one more read, and two for each death of its job.

**Test.** `test_a_dead_letter_that_was_acknowledged_is_not_put_back_in_silence` in tests/objects/test_queues.py.

## acknowledged-job-becomes-a-dead-letter

**An acknowledgement succeeded, and its job became a dead letter**

**Found by.** A model that read the code.

**How it showed.** A consumer acknowledged its job after the lease of the last attempt had ended. The call succeeded, and the job was among the dead letters, for an operator to run again.

**Cause.** A job that was dying or gone was taken for one that an earlier attempt had acknowledged.

**Fix.** The call fails with `conflict`. If the job is no longer open, the engine searches for its letter, outside the queue's rounds, so a dead shard there stops no other call. [A trimmed letter](state.md#late-ack-of-a-trimmed-dead-letter-succeeds) counts too.
Taking the letter back was dropped on paper, since another consumer may have it already.

**Cost.** A repeated acknowledgement takes two more reads, side by side.

**Test.** `ObjectLosses.NoAcknowledgementOfADeadLetterSucceeds`.

## busy-key-rounds-money-otherwise

**A busy key rounded decimals otherwise than an idle one**

**Found by.** A model acting as a tester.

**How it showed.** About 1,300 of 1,600 fees of 0.025 became 0.02, and the rest 0.03.

**Cause.** Python ran other callers' operations in a new thread, which had no context variables.

**Fix.** That thread gets a copy of the caller's context. Thread-local variables can't be copied, and the thread is needed to get past a reducer that blocks, so the manual names them.

**Test.** `test_others_operations_run_in_the_callers_context` in tests/objects/test_state.py.

## cli-state-strips-a-keys-brackets

**The command line read a name in brackets as a list**

**Found by:** a model testing the operator's tools.

**How it showed:** `metalog state '[leeds]'` showed the key `leeds`. Every option that may be repeated did the same, such as `--also`.

**Cause:** CLI11 splits such words.

**Fix:** They get the guard that other words with a meaning to CLI11 have, for all commands in one place.

**Cost:** None.

**Test:** `test_brackets_are_no_list` in tests/commands/test_records.py.

## config-puts-most-sequencers-in-one-domain

**`metalog config` gave one rack most of the sequencers**

**Found by:** a model testing the operator's tools.

**How it showed:** Five hosts in racks of three, one and one got five sequencers, with no warning. Without the first rack, no append succeeded.

**Cause:** The number went by the hosts alone, and the warning only counted domains.

**Fix:** It takes three sequencers where those outlive any domain and five would not. It warns whenever one domain has half of them or more, and `--add` now warns too.

**Cost:** None.

**Test:** `HostList.GivesThreeSequencersWhereOneDomainWouldHaveMostOfFive`.

## copied-folders-lower-a-locks-fence

**Copied folders lowered a lock's fence**

**Found by:** A model.

**How it showed:** A frozen holder had the fence 62. After older copies of all folders were put back, the next holder got 2.

**Cause:** Copies leave no sign of a restore, so the fences got no offset.

**Fix:** [Every election by all raises the offset](../object-terms.md). So fences also jump after a plain restart of all sequencers.

**Test:** `tests/objects/test_restores.py`.

## crashed-transaction-blocks-a-keys-owner

**A crashed transaction kept a key's owner out**

**Found by:** A model acting as a tester.

**How it showed:** After an engine was killed amid transactions, 5 of 16 shops got `forbidden` for their own keys.

**Cause:** Aborting an open offer takes an append to the transaction's home, to which the key's owner had no right.

**Fix:** The engine aborts [a sealed offer](security.md#forged-offer-writes-to-another-tenant) with its own rights.

**Test:** `tests/objects/test_forgeries.py`.

## crowd-of-transactions-destroys-a-key

**A crowd of transactions made a key unreadable for good**

**Found by.** A model acting as a tester.

**How it showed.** 24,000 callers ran `transact` on one key. Afterwards `get`, `apply` and `erase` all failed with "the tag is in use, and not as a state", also after a restart.

**Cause.** Each caller that had lost four races appended a `$priority/` record with no condition, and all had read the tag before the first landed. Up to 18,535 followed the value, and the walk back to it gave up after 10,000 records.

**Fix.** An object's own records (priorities, fences and marks) never count toward that limit, which also heals keys that are already so. And an engine has one request for priority on its way for each key and token, so a crowd appends a few.

**Test.** `ObjectLosses.NoNumberOfItsOwnNotesHidesAKey` and `ObjectLosses.ACrowdAsksForPriorityOnlyAFewTimes`.

## dead-letter-that-is-put-back-is-lost

**A dead letter that was put back under its own ID vanished**

**Found by.** A model acting as a tester.

**How it showed.** The `put` returned with `duplicate`, and added nothing. Once the letter was acknowledged, the job was in neither queue.

**Cause.** A job's ID is the request ID of its item, and stays taken.

**Fix.** If the log knows a `put`'s ID, the engine looks for a dead letter with that ID which has been taken and not acknowledged. If there is one, the job is added again, once for that letter. Doing so for any dead letter would let a producer's repeat revive a job that an operator had discarded. For the same reason, a `put` after the acknowledgement [is refused](state.md#acknowledged-dead-letter-is-not-put-back): nothing tells it from such a repeat.

**Cost.** A repeated `put` takes one more read, and one for each letter that is taken.

**Test.** `test_a_dead_letter_that_was_taken_can_be_put_back_under_its_id_once` in tests/objects/test_queues.py.

## dead-letters-fill-the-reserve-for-good

**Dead letters filled a quota's whole reserve**

**Found by.** A model that tested an earlier fix.

**How it showed.** After a large batch had used up its attempts, neither the queue nor its dead letters could be taken.

**Cause.** Their copies left no room for the value that drops the buried jobs.

**Fix.** They leave the reserve's last eighth. The rest are buried as trims make room. That alone failed the case, because a burial dropped its jobs only when all its appends had ended. Now each is dropped as it lands.

**Test.** `QuotaReserve.KeepsItsEndFromDeadLetters`, and the case of this name in tests/cases.

## dead-waiters-keep-a-free-lock-shut

**Dead waiters kept a free lock shut for a second each**

**Found by.** A model acting as a tester.

**How it showed.** An engine died with 100 waiters. `acquire(wait=30)` then gave None, though nobody held the lock.

**Cause.** Only a waiter's own engine took it out of the line, and each got a promise of a second.

**Fix.** After three promises have lapsed in a row, the line is emptied for a second, and live waiters return by their [tickets](dispatcher.md#woken-engine-takes-a-waiters-place). Doing so after the first would cost their places to all who are just failing over.

**Test.** `Waiters.OfADeadEngineDelayTheOthersByAFewSecondsInAll`.

## deleted-queue-redelivers-through-a-second-engine

**A deleted queue delivered its done jobs again through a second engine**

**Found by.** A model that read [an earlier fix](security.md#signal-token-deletes-untaken-jobs).

**How it showed.** Twenty jobs were acknowledged through one engine. Just after a release and a trim, another delivered them all. A second tester showed that one such early `take` revived them for good.

**Cause.** Only the first engine knew the deleted value's number, and its next measurement had yet to release the items.

**Fix.** A round that finds items between the last value that its engine saw and the trimmed tag's last number waits for that measurement. So that number can delay jobs, but never delete them.

**Cost.** That one `take` lasts six seconds.

**Test.** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobs`.

## dropped-task-takes-an-item-from-a-queue

**A cancelled `queue.get()` took an item**

**Found by:** A model acting as tester.

**How it showed:** It lost a race against a sleep, and still took the receipt of a charge. Nothing was shipped.

**Cause:** The cancel of a task that wasn't at an operation was put off while any plain step of the workflow was pending.

**Fix:** A task that is nothing but a queue's `get` gets its cancel at once. One with code of its own, or under a dropped `gather`, [may still take an item](../held-tasks.md).

**Test:** The case of this name, and `Drops` in `tests/sdk/test_workflow_drops.py`.

## dropped-workers-go-on-taking-items

**Dropped workers go on taking items**

**Found by:** A model acting as tester. It is open.

**How it showed:** A cancelled worker finished its plain step, took the next item from a queue that had some, and was cancelled at its next marked step. Two of six parcels were never shipped.

**Why it is open:** Such a `get` doesn't yield, so the SDK sees it only by replacing `asyncio.Queue.get`. Two such fixes were built. Each passed the case, and broke a program that works today:

| fix | what broke |
| --- | --- |
| The task gets its cancel at the `get`. | A handler that [borrows a terminal from a pool](cancels.md#dropped-branchs-refund-behind-a-pool-is-lost) lost its refund. So did a task that charges, takes a label, and notes its charge for a refund when its marked step is cancelled. |
| The item is put back if the task's next operation is dropped. | A worker that notes its item in a handler of `CancelledError` had that parcel shipped twice. |

Those last two programs make the same calls of asyncio and of the SDK as the finder's, and differ only in a list of their own. So no rule suits all three. Mark the worker's last step `droppable`, or put the item back in a handler.

**Test:** The case of this name, which is expected to fail.

## early-take-revives-a-deleted-queue-for-good

**One early take revived a deleted queue for good**

**Found by:** A model acting as tester.

**How it showed:** A queue was released and trimmed, and a consumer took one job through another engine at once. Twelve seconds later, all 20 acknowledged jobs came again.

**Cause:** That take wrote a new value before the first engine had given the old items up. It is [the same bug](state.md#deleted-queue-redelivers-through-a-second-engine) that a reader had found, and has the same fix.

**Test:** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobs`, and the case of this name.

## engine-holds-a-deleted-lock-again

**The end of a lease held a deleted lock or queue again**

**Found by.** A model acting as a tester.

**How it showed.** An operator released and trimmed a lock whose holder had crashed. When the old lease ended, the tag was held again for good.

**Cause.** The round that ends a lease opened the object as any writer does, which replaces a lost value by an empty one. And every append of an object held its tag.

**Fix.** A round with no caller that changes something only looks, and what it writes begins no hold. Nor do fences and requests for priority.

**Test.** `ObjectLosses.NeitherALookNorTheEndOfALeaseBringsBackADeletedLock`.

## first-dead-letter-stops-a-full-queue

**A dead letter that had no room stopped its queue**

**Found by.** A model acting as a tester.

**How it showed.** A tenant was 8% over its quota. After one job had failed for good, every `take` timed out, so the backlog could never be worked off.

**Cause.** Each round first buried the dying jobs, and failed if that failed. The dead letters' tag wasn't held yet, so it got no room.

**Fix.** Burying runs beside the rounds. That alone would leave the tenant full for good, since no trim passes a dying job's item. So without room, the job moves once to the end of the items, and is buried from there.

**Cost.** An engine of 0.4.0 would deliver such a moved job again.

**Test.** `ObjectLosses.ADeadLetterWithoutRoomStopsNeitherJobsNorTrims`.

## first-dead-letter-stops-a-large-backlog

**A dead letter stopped a queue that took half of the disk**

**Found by.** A model acting as a tester.

**How it showed.** 698 of 700 jobs stayed, after one had failed for good.

**Cause.** That of [the full queue](state.md#first-dead-letter-stops-a-full-queue): no further tag could be held.

**Fix.** The same.

**Test.** The same.

## forgotten-key-applies-a-repeat-again

**A forgotten key applied a repeat again, in spite of `after`**

**Found by.** A model acting as a tester.

**How it showed.** A key was erased, released and forgotten. A repeat then brought the erased address back.

**Cause.** Reads by ID were exempt from the check of forgettings.

**Fix.** A search by ID that has an `after`, and finds nothing, is checked as any other read is.

**Cost.** An unused tag looks like a forgotten one, so an `after` that a forgetting has passed is also refused on a new key.

**Test.** `ObjectLosses.AForgottenKeyRefusesARepeatThatSaysWhenItsIdWasNew`.

## forgotten-queue-delivers-done-jobs-again

**A forgotten queue delivered its acknowledged jobs again**

**Found by.** A model.

**How it showed.** A queue was released, trimmed and forgotten within a few seconds of its first use. All 20 acknowledged jobs came again.

**Cause.** A forgetting leaves no trace of the cursor. [An earlier fix](state.md#released-queue-delivers-done-jobs-again) went by the last value that a measurement had seen, and those come five seconds apart. A `take` didn't ask at all.

**Fix.** An engine remembers the number of each value as it writes it, for all its threads and tokens. A round that finds no value begins there, and the next measurement releases the earlier items for the other engines.

That number is only in memory, so [a release also writes it down](state.md#forgotten-queue-of-a-dead-engine-delivers-again).

**Test.** `ObjectLosses.AForgettingBringsBackNoJobOfAQueueThatWasNeverMeasured`.

## forgotten-queue-of-a-dead-engine-delivers-again

**A deleted queue delivered done jobs again through an engine that never saw it**

**Found by.** The model that fixed [the same on one engine](state.md#forgotten-queue-delivers-done-jobs-again).

**How it showed.** The engine that had served a queue died. The queue was released without its items, and trimmed. Another engine then delivered an acknowledged job.

**Cause.** The deleted value alone said which of the held items were done. Afterwards the log looks as for a queue that never had a consumer, whose jobs must be delivered.

**Tried, and taken back.** Going by the trimmed tag's last number passed this scene, except after a forgetting. But it [lost jobs](security.md#signal-token-deletes-untaken-jobs) whenever that number was another record's.

**Fix.** Before an engine releases a tag whose value is a queue's, it appends a note with that value's number to the items. The note counts only once the value is gone, so a release that a later use undoes costs nothing. Releasing the items at that moment would have lost jobs.
The note is among the items because a tag of its own would stay held after they were released. The first has a fixed request ID, so a queue that was never released needs one lookup, and no search of its backlog.

**Cost.** Every release without a record reads the tag's last record first. A queue's release also takes an append, and needs the shard of its items.
An engine of 0.4.0 would deliver the note as a job, so there is none before cluster version 2. Nor is there one if the disk is full, since a release must work then. Only the engines' memory covers those two.

**Test.** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobsAfterEveryEngineHasStopped`, and the case of this name.

## freed-lock-charges-after-the-result

**Freeing a refund's lock lets another branch charge after the result**

**Found by:** A model that tried to break [the fix for a refund behind a lock](cancels.md#result-drops-a-refund-behind-a-lock), which brought it. The code before that fix and the release before make no such charge, and lose the refunds (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations."

**How it shows:** The lock's holder is a task of a `TaskGroup`, or of a `gather` with `return_exceptions`. After the result its parent goes on as if the holder had finished. It charges without the approval that the holder awaited, or bills the next month at once. It also sends its next signal, and makes a step with `cancellable=False`.

**Cause:** `cancel_blockers` cancels the holder alone, and both constructs pass over a cancelled task. The parent's next step is deferred, but is admitted if it takes the lock and a handler asks for that again.

**Fix:** The tasks that started a holder, or one that queues for its lock, are cancelled with it. If one of them has started the handler too, nothing is cancelled.

**Tried in vain:** On paper, sparing such a common starter and refusing its later operations. A loop there would start task after task without pause.

**Cost:** With such a common starter the refund is lost, as in the release before. The starters' `finally` blocks make their steps. A task that awaits a holder which it didn't start, by `asyncio.wait` for example, still goes on (reasoned).

**Test:** The case of this name, and `test_no_task_goes_on_past_a_holder_that_the_result_has_cancelled`. Both fail without the fix.

## freed-lock-freezes-the-process

**Freeing a refund's lock freezes the process**

**Found by:** A model that tried to break [the fix for a refund behind a lock](cancels.md#result-drops-a-refund-behind-a-lock), which brought it. The code before that fix and the release before end the workflow, without the refund (run).

**Promise:** "When a run ends ... its other operations stop, but for compensations."

**How it shows:** At the result a handler awaits a lock whose holder doesn't let go: it took the lock by hand, or sleeps in a `finally` block. A loop starts a task for each round, which queues for that lock. The workflow never ends, and the event loop is stuck, with all the other workflows of the process.

**Cause:** `cancel_blockers` cancels the queued task. The loop starts the next, which hasn't been cancelled yet, and so `_take_turns` never returns.

**Fix:** The loop's own task [is cancelled too](state.md#freed-lock-charges-after-the-result). In case it swallows that, only tasks that existed at the first try are cancelled, each once. So the tries come to an end.

**Tried in vain:** Nothing else.

**Cost:** A refund is lost if a newer task takes its lock and holds it at a wait, as in the release before.

**Test:** The case of this name, and `test_the_result_cancels_no_endless_row_of_tasks`. Both fail without the fix.

## held-group-hangs-at-a-lock-taken-by-hand

**A failed TaskGroup never ends if its handler awaits a lock that was taken by hand**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by.** The model that wrote [the fix for a polling branch](workflows.md#held-group-hangs-beside-a-polling-branch), as that fix's limit.

**Promise.** A failed `TaskGroup` stops its tasks.

**How it shows.** A handler in a failed group awaits a lock that a sibling took by `acquire`, or an event or a queue. That sibling is at a wait, so no deferred step can help. A branch outside always has a step pending. The workflow never ends. The previous release ended it, without the handler's step.

**Cause.** Nothing shows who would free the handler, so it may be the branch outside.

**Fix.** None. Giving up after a count would silently lose the refund where that branch does free it. That loss was the old bug, and is worse than a workflow that visibly keeps running.

**Cost.** None, since nothing was changed.

**Test.** The case of this name.

## hung-steps-shut-every-key-of-a-limit

**Hung steps shut every key of a limit**

**Found by:** a model acting as a tester.

**How it showed:** A step hung for 100 customers. Another customer's workflow waited for 15 timeouts, with 63 of 64 places free.

**Cause:** Queued suspects kept their permits, and only 64 gates of a limit may have unused ones.

**Fix:** Suspects and retries queue without a permit, and ask for one at the head of their queue. That place is kept for up to 250 ms, and whoever is admitted later goes ahead of the queue.

**Rejected, by reasoning:** Making every permit only as its call begins. Each dispatcher would keep a function's places for waiters whose limit is full elsewhere: with a limit of 20 and three dispatchers, 40 of 64 places would lie idle. Not counting the suspects' gates was rejected too, since each has a bid in every beat.

**Not covered:** A function that is full of first calls can still hold the 64 turns of a limit that it shares with another function.

**Test:** `Limited.HungStepsOfManyKeysHoldUpNoOtherKey` in tests/dispatcher/limits_test.cc.

## job-put-as-a-lease-ends-is-lost

**A job that was put on a released queue just as a lease ended was lost**

**Found by.** The model that first fixed [the wider bug](state.md#lease-ends-and-a-deleted-queue-loses-a-later-job).

**How it showed.** In the simulator, a job overtook the value that ended a lease, and that engine then died. After a trim, the job never came.

**Cause.** The value was written without a hold, and a second round was to hold the queue again if a job had got in before it. Between the two, the job lay before a value that a trim could take, and a deleted queue begins at its last value's number.

**Fix.** Every value of a queue is written with a hold. A round that no call has asked for first asks whether the tag is still held, and writes nothing if it isn't. The second round is gone.

**Cost.** Such a round lists the held tags near its own, on its own shard. A release that lands between that question and the append is undone, as by any other use, so the queue stays with all its jobs.

**Test.** `ObjectLosses.TheEndOfALeaseDeletesNoJobThatOvertakesItsAppend`.

## kept-key-counts-a-repeat-after-a-trim

**A key counted a repeat that came after a trim and the window of IDs**

**Found by.** A model acting as a tester.

**How it showed.** A delivery of 5 was repeated by a new call, with no `after`, and made a stock of 10.

**Cause.** An operation's ID lasts as long as an append's, as the manual says. Its record had been trimmed, and the window had passed.

**Why it stayed open in 0.5.0.** No fix is possible with bounded space. A new call with an old ID differs from one with a new ID only in the ID. To tell them apart without ever refusing a new one, a key must keep at least a bit for each operation that it has had, so a counter would grow for ever, and no trim could free it. Keeping the newest IDs' digests with the state would pass this case, which has 200 operations in between, and fail with a few more. The caller can supply what is missing, as `after`, and the manual now says how. `context.apply` does so itself.

**Second reading.** A model that wrote none of this tried to refute it, on paper, and it stands. Two different sets of past IDs that leave the same state need different answers to some call, so n operations need at least n bits.
There are two ways around it. The held file could keep each operation's ID for as long as the key lives, but at 53 bytes each, a counter with 100 operations a second would grow by 450 MB a day, and only deleting it would help.
Or a key that has lost records could refuse every ID that comes without `after`, which would refuse the new operations of programs that follow the manual.

**Tried, and dropped.** With keys that release none of their records, the case passed. But one counter then filled a quota of 2 MiB after 11,777 operations, and no trim freed it. Without that change, it did all 30,000.

**Fix.** See [chosen-ids](../chosen-ids.md).

**Test.** The case of this name in tests/cases.

## late-ack-of-a-trimmed-dead-letter-succeeds

**A late acknowledgement succeeded once its dead letter was trimmed**

**Found by.** A model acting as a tester.

**How it showed.** A consumer outlasted a job's last lease. The letter was put back, acknowledged and trimmed. The consumer's `ack` then succeeded, and the job was delivered again.

**Cause.** [The search for the letter](state.md#acknowledged-job-becomes-a-dead-letter) took `trimmed` for no letter.

**Fix.** It then asks whether the letter's request ID is taken, as a repeated `put` does, and both use one function. It also looks for the job that was put back, which may outlast that ID.

**Cost.** A repeated acknowledgement takes a third read, and a refused append if later letters are trimmed.

**Test.** `ObjectLosses.NorDoesOneOfALetterThatIsTrimmed`, and the case of this name.

## late-acquire-locks-for-nobody

**A late `acquire` took the lock for nobody**

**Found by.** A model acting as a tester.

**How it showed.** Its client had got the lock through another engine, and released it. The next caller then waited for a lease of an hour.

**Cause.** The lock knew a call's ID only while that held it or waited.

**Fix.** One ID and date get one lease, under [the rule for late attempts](../late-api-calls.md). And a lock that is granted after its caller has gone is freed at once.

**Test.** `LateAttempts.AnAcquireGetsTheLockAgainOnlyWithANewDate`, `LateAttempts.ALockIsFreeAgainWhereverItsCallerGivesUp`, and `tests/sdk/test_late_routes.py`.

## late-extend-shortens-a-lease

**A late `extend` shortened a lease**

**Found by.** A model acting as a tester.

**How it showed.** After a confirmed extension to ten minutes, an earlier one of 8 s arrived, and another consumer got the job.

**Cause.** Each extension set the lease to its own length.

**Fix.** An extension, a lock's renewal and a holder's repeated `acquire` all take the longer of their length and the time that is left. Taking the longer of the two lengths would make one long extension last for ever.

**Cost.** A program can no longer end a lease early by `extend`. It has `retry` for that. Two tests did so, and now check that the lease stays.

**Test.** `LateAttempts.NoRenewalShortensALease`, and `tests/sdk/test_late_routes.py`.

## lease-ends-and-a-deleted-queue-loses-a-later-job

**The end of a lease made a deleted queue lose a later job**

**Found by.** A model that tested an earlier fix.

**How it showed.** A queue was released while a job was leased, and another was put. After the lease's end and a trim, that one never came.

**Cause.** [A deleted queue begins at its last value's number](state.md#released-queue-delivers-done-jobs-again), and the engine had written a value by itself, after the job.

**Fix.** Such a round [writes nothing to a released queue](state.md#job-put-as-a-lease-ends-is-lost).

**Test.** `ObjectLosses.TheEndOfALeaseDeletesNoJobThatWasPutAfterARelease`.

## mended-clocks-still-hold-up-delayed-jobs

**Delayed jobs waited for a day after the sequencers' clocks had been ahead**

**Found by.** A model acting as a tester.

**How it showed.** With every clock right again, a job with a delay of a second wasn't delivered.

**Cause.** The delay ran from the record's time, which never decreases.

**Fix.** It runs from that time or from when a consumer's round first sees the job, whichever is earlier. Storing the due time in the item would make a repeated `put` differ from the first.

**Test.** `ObjectLosses.ADelayEndsThoughTheLogsTimeIsAhead`.

## one-dying-job-stops-a-full-queue

**One large dying job kept a small quota full**

**Found by.** A model that tested an earlier fix.

**How it showed.** Jobs of 50 kB filled 256 KiB, and the first used up its attempts. It never became a dead letter, and no trim passed it.

**Cause.** [A first fix](state.md#dead-letters-fill-the-reserve-for-good) gave dead letters only half of the reserve, and this one was larger.

**Fix.** They get seven eighths, which also leaves them room behind signals. That is enough for a job of under 9% of the quota. With a larger one, an admin may have to raise the quota.

**Test.** `QuotaReserve.KeepsItsEndFromDeadLetters`.

## paused-engine-takes-jobs-for-nobody

**An engine that woke leased jobs to a closed connection**

**Found by.** A model acting as a tester.

**How it showed.** With `attempts=1`, ten jobs became dead letters that nobody had seen.

**Cause.** A hang-up ended only a call with a `wait`.

**Fix.** It ends every call that leases, under [the rule for late attempts](../late-api-calls.md). Nor is one served whose timeout has passed since its arrival.

**Cost.** An HTTP caller that closes its sending side before the answer gets no job or lock.

**Test.** The case of this name in tests/cases.

## producers-fill-a-queue-past-all-takes

**Producers filled a queue until no take could succeed**

**Found by:** A model acting as a tester.

**How it showed:** With its consumers down, a tenant put jobs until its quota refused them. Then every take failed, and no trim could free the jobs.

**Cause:** Any held tag could use the reserve above a quota, so new jobs used up the room that a take needs for its own append.

**Fix:** `Meter::room_for` says what each append may use. Jobs get none of the reserve. Signals get half, since a workflow may need one to end. One that would by itself pass that half is refused. A queue's value and its dead letters may use all of it, even if their tags are new.

**What remains:** Each acknowledgement appends the queue's whole value, which is 1.4 KB while 100 jobs are leased. With a full quota of 128 KiB, ten or fewer of them fit in the reserve between two trims. With 1 MiB, all 100 did (measured once).

**Test:** `TenantQuotas.JobsAndSignalsLeaveTheReserveToWhatEndsWork` and `TenantQuotas.OneLargeJobCannotUseUpTheReserve`.

## put-back-of-a-shelved-job-is-lost

**A shelved job that was put back got lost**

**Found by:** A model acting as a tester.

**How it showed:** After an engine was killed, 10 of 52 dead letters were called duplicates when they were put back, and then acknowledged.

**Cause:** The shelf's label answered for the ID, though the job had died.

**Fix:** [The shelf was taken back](security.md#one-delayed-job-fills-a-tenants-quota) before any release had it.

**Cost:** None.

**Test:** The case of this name.

## queue-metrics-vanish-at-a-restart

**A queue's metrics vanished at a restart**

**Found by:** A model acting as a tester.

**How it showed:** With 20 jobs and no consumer, no engine showed the depth after a restart, so an alert would have cleared itself.

**Cause:** An engine measured only the queues that it had served since its start.

**Fix:** The configuration's first three engines go through the held tags at their start and every ten minutes, and measure up to 1,000 further queues that have jobs.

**Cost:** Three walks of the held tags every ten minutes, a page at a time. Unpaced, they [kept a loaded cluster from making up for a restart](../the-drill.md#walks-through-the-held-tags).

**Test:** `tests/objects/test_queue_metrics.py`.

## quoted-key-matches-an-id-with-quotes

**A quoted key matched an ID that has quotes in it**

**Found by.** a model following up earlier testers' leads.

**How it showed.** An SDK appended with the ID `"charge"`, quotes included. An HTTP append with the quoted key `"charge"`, whose ID is `charge`, was told `duplicate`, and made no record.

**Cause.** 0.2.0 stored a quoted key with its quotes. For retries across that upgrade, the primary looked for both spellings, for ever and in every cluster.

**Fix.** It looks only for the ID itself.

**Cost.** An HTTP call with a quoted key that 0.2.0 has stored, and that is repeated after the upgrade, makes a second record unless its quotes are escaped. The changelog has that step.

**Tried in vain.** Matching only records from before the upgrade. Nothing marks that point: it looks like any other restart.

**Test.** `test_an_id_with_quotes_in_it_is_another_id` in `tests/http/test_records.py`.

## refused-ack-drops-the-job

**An acknowledgement that failed as `not_applied` dropped its job**

**Found by.** A model acting as a tester.

**How it showed.** An engine stalled for longer than an acknowledgement's timeout. The call failed as `not_applied`, and the job was gone all the same.

**Cause.** A round changes the value for each acknowledgement, and then reads jobs for its takes. The doubt was set only before the append, so a call that timed out in between had none, and the value was still written.

**Fix.** `Waiter::decide` sets the doubt, so it covers every call of a queue, a lock or a position. It is cleared only when the round ends with no append in doubt.

**Test.** `ObjectLosses.AnAcknowledgementThatTimesOutInItsRoundIsInDoubt`.

## refused-call-removes-anothers-queue-metric

**A refused call removed another tenant's queue metric**

**Found by:** A model acting as a tester.

**How it showed:** A token kept asking for the size of a queue that it couldn't read. That queue's metric was missing in 19 of 20 scrapes.

**Cause:** Each token had its own gauge of a queue, which began before any right was checked, and erased the shared entry at its end.

**Fix:** `QueueGauges` has one gauge for each queue, under the engine's own session. Only a call that has succeeded starts one. A call for the size first shows its right with one read.

**Test:** `tests/objects/test_queue_metrics.py`.

## release-note-keeps-a-deleted-queues-jobs

**A release's note kept a deleted queue's jobs**

**Found by.** A model that tested an earlier fix.

**How it showed.** A trim had passed a queue's backlog. The queue and then its items were released, and after the next `put` a deleted job was delivered.

**Cause.** [The release's note](state.md#forgotten-queue-of-a-dead-engine-delivers-again) was the items' last record, and no trim had passed it. So the items stayed, and the `put` held them again.

**Fix.** If a trim has passed every item but the notes, the items' release first gives those up. A trim that comes after the release must still pass the note too.

**Test.** `ObjectLosses.ANoteKeepsNoReleasedItemsThatATrimHasPassed`, and the case of this name.

## released-queue-delivers-done-jobs-again

**A deleted queue delivered its acknowledged jobs again**

**Found by.** A model acting as a tester.

**How it showed.** After `metalog release` and a trim, 20 acknowledged jobs came again.

**Cause.** The cursor was deleted, and the items were still held, so the new value began at the oldest.

**Fix.** The value that replaces a lost one has its cursor at the number of the last value that the engine saw, which no earlier cursor can have passed. So the queue is deleted with its jobs, and later ones are delivered. An engine that measures a queue, as it does every five seconds while there are jobs, releases a deleted one's items up to that number.
At first the number came from the log, which [lost jobs](security.md#signal-token-deletes-untaken-jobs).

**Test.** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobs` and `AForgettingBringsBackNoJobOfADeletedQueue`.

## repeated-put-is-told-to-run-its-job-again

**A repeated `put` was told to run its job again**

**Found by.** A model that tried to break [an earlier fix](state.md#acknowledged-dead-letter-is-not-put-back).

**How it showed.** An older job kept the items, and a trim took a later dead letter. A producer's repeats then failed as `trimmed`, with the advice to use a new ID. One job was done, and the other had been put back and was waiting.

**Cause.** The way from a job to its put-back item led through the letter's number. And a read of trimmed letters can't say whether a finished job had one.

**Fix.** A put-back item's ID has the number of the item that died. If the letters are trimmed, the engine asks whether the letter's request ID is still taken, by an append whose condition can't hold. If it isn't, the repeat is a duplicate.

**Limit.** The log remembers that ID for at least `retention.ids` after the trim. A `put` of an acknowledged letter that comes later still is a duplicate, as any repeat of a kept record is.

**Test.** `test_a_dead_letter_that_was_acknowledged_is_not_put_back_in_silence`.

## repeated-puts-read-every-taken-letter

**Each repeated `put` read every taken dead letter**

**Found by.** A model acting as a tester.

**How it showed.** An operator had looked at 100 dead letters. Repeating an import of 2,000 jobs then failed nine in ten of them, and took the engine to 1.7 GiB.

**Cause.** A repeat may be meant to put a letter back, and only a letter's data has its job's ID. Each call searched by itself. The job's number would lead to the letter, but it is unknown once the item is trimmed.

**Fix.** One object for each queue and thread reads each taken letter once, and keeps its job's ID until ten seconds after the last repeat. A call reads only its own job's letter.

**Test.** `ObjectLosses.RepeatedPutsReadEachTakenLetterOnce`.

## restart-gives-an-inner-step-in-doubt-a-new-key

**A restart gave an inner step in doubt a new key**

**Found by:** a model acting as a tester.

**How it showed:** The bank's answers to an inner step were lost. After a forced restart it had two charges.

**Cause:** Inner steps had no claims, so the copy knew of no key to keep.

**Fix:** [A restart copies a prefix](../restarts-copy-a-prefix.md). Inner steps have claims now, and a history without those is refused.

**Test:** `Copies.HaveOneClosedClaimAndTheKeyOfEachStepInDoubt` in tests/dispatcher/history_copy_test.cc, and the case of this name in tests/cases.

## retried-jobs-fill-a-split-lane

**Retried jobs filled a split lane**

**Found by.** A model that tried to break [an earlier fix](lifetime.md#long-delays-hold-up-a-short-one).

**How it showed.** After a burst, only 512 of 700 failing jobs were delivered. Release 0.4.0 delivered all.

**Cause.** A split lane had only 256 places, to keep the value small.

**Fix.** Every lane has 1,024.

**Test.** `Delays.ASplitLaneHasAsManyPlacesAsTheFirst`.

## reused-id-repeats-step-keys

**A forgotten ID that is used again has the same step keys**

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../cancels-and-claims.md) ended it.

**Found by:** A model reading the SDKs' workflow code.

**How it shows:** Two orders ran under one ID, with a forgetting between them. Both completed, and a bank that honours keys booked one charge.

**Cause:** A key comes from the workflow's ID, its round and the step's name. A forgotten tag looks like a new one, so no start knows that it is the second.

**Not fixed:** Three designs were worked through, and none was kept, since each trades this for a double charge or for more:

- The input's number or the start's nonce in every new workflow's keys. An order that is started again after a restore, or by a late repeat after a forgetting, would be charged twice. Today its keys prevent that.
- A digest of the input. That keeps those repeats safe, and still drops a second order with an equal input. Earlier SDKs would make other keys for the same step. Naming a newer format stops those of formats 2 and 3 at every new workflow during an upgrade, and 0.2.0 doesn't look at it.
- Letting the first run choose. An earlier SDK's run may have called the step already, and left no record.

**No fix exists** while keys stay as the manual of a4a6fed gives them. Take two runs of a cluster. In each, an earlier SDK completes a workflow, whose charge has the key K, and the tag is forgotten. Then a start comes with the input X.

- In the first run, the first workflow had the input X too, and this start repeats it. The manual says that the key comes from the ID and the step's name, and programs rely on that against a second charge. So the key must be K.
- In the second, the first workflow had the input Y. To end this bug, the key must differ from K.

A forgetting drops all that tells these runs apart, and is there to do so. The cluster and the SDK have the same state and input in both, so they choose the same key. Only the caller knows which it means, and says so with a new ID or a suffix.

**A second model's verdict: it holds, but shows less than it says.** Its condition, that keys come from the ID and the name alone, is the bug itself. What it does show is that a first workflow of an earlier SDK leaves no way out.
Nor does any design end the whole bug, since a second order with an equal input can't be told from a repeat. But where no earlier SDK ever runs, as in the case, a digest of the input keeps repeats safe and books both orders. That takes a new setting and a change of the manual, so it is declined and not impossible. This is by reading.

**Built, and not kept.** The digest can do without a new format. Keys depend on the round, so the Python `start` added a checkpoint to its batch, whose `round` was 1 plus 48 bits of the input's SHA-256. On real processes the case then passed with both Python clients.
The SDK of a4a6fed made the same keys as the new one, and histories that it had begun kept theirs. But each of these, with a forgetting between the two starts, got two keys, where today it gets one:

| first start | its late repeat |
| --- | --- |
| by the SDK of a4a6fed, with the input `1` | by the new SDK, with the input `1` |
| `{"order": 1, "at": 1}` | `{"order": 1, "at": 2}`, as when a webhook's delivery carries its time |

Both programs follow the manual, and would charge twice. The program that the digest helps is one that the manual warns.

**Cost:** None, since nothing was changed.

**Test:** The case of this name. Its control adds the order to the key, as the manual advises.

## sequencer-restarts-lock-storage-out

**Many restarts of the sequencers locked the storage nodes out**

**Found by:** a model testing the core under faults.

**How it showed:** While storage was down, a sequencer was killed and started 1,030 times. The storage nodes then halted, spoke of a restore that
there hadn't been, and advised emptying the only copies.

**Cause:** Every election by all begins an incarnation, and only 1,024 were kept. An anchor whose incarnation had been dropped passed for one that a
restore took back.

**Fix:** The newest 1,024 stay as they were, and as many older ones are kept too. Among those, a run in which no record was ordered counts as one,
with no ID. While storage is down nothing is ordered, so nothing is pushed out. An anchor, or a paused node, that lies within such a run is accepted
if it has that run's tail. A disk that is older than all that is kept says so, and no longer speaks of a restore. One or two sequencers aren't even
elected while storage is down, since they [need its consent](clients.md#first-sequencer-forks-after-a-power-cut).

**Cost:** Up to 24 KiB more in a snapshot, whose layout stays (reasoned).

**Test:** tests/sim/stories/many_starts_test.cc.

## tokenless-connections-lock-out-http

**Silent connections without a token locked HTTP callers out**

**Found by:** a model testing tenants and limits.

**How it showed:** 4,000 silent connections to the binary port of an engine with 4,096 files made every HTTP append fail with 429. Idle connections to
a storage node's two ports likewise used up its files.

**Cause:** The acceptor let up to 16,384 connections that had shown no token take every file below the reserve. It closes them for its own clients,
but nobody else can.

**Fix:** They may take a quarter of the files for clients, and the oldest goes for a newcomer. A node that serves no API gives HTTP an eighth of its
files in place of five eighths.

**Cost:** With a limit below 66,000 files, fewer connections can be in their handshake at once.

**Test:** `test_silent_connections_to_the_binary_port_leave_files_for_calls` in tests/http/test_crowds.py.

## transaction-within-the-limits-is-too-large

**A transaction within the limits was refused as too large**

**Found by.** A model acting as a tester.

**How it showed.** 32 keys of 60 KB failed with `too_large`.

**Cause.** Its commit is one call, and each call's body had the limit of a record.

**Fix.** A commit's body may have 2.25 MiB.

**Test.** `test_a_transaction_has_room_for_the_most_keys_of_the_largest_size` in tests/objects/test_state.py.

## trim-lets-a-lock-delete-a-key

**After a trim, a lock with a key's name deleted the key**

**Found by.** A model acting as a tester.

**How it showed.** The mistaken name was refused until a trim had taken the key's older records. Then the lock was granted, and after 100 uses the key read as `initial`. And `metalog lock` appended to a plain tag, and held it.

**Cause.** The walk back took `trimmed` for a lost value, though it had passed records of another use. The lock then wrote a value, and released all that preceded it. Showing a lock opened it as a writer does.

**Fix.** A tag that has no value of the kind, and has others' records, is refused however the walk ends. A round whose callers only look writes nothing to a lost object.

**Test.** `ObjectLosses.ATagThatIsInUseIsRefusedAlsoAfterATrim`.

## typescript-rounds-a-jobs-number

**TypeScript rounded Python's large numbers in jobs and states**

**Found by.** A model acting as a tester.

**How it showed.** Account 1234567890123456789 was read as 1234567890123456800.

**Cause.** Only writing checked for them.

**Fix.** The answers for keys and queues give such numbers as `bigint`s, as workflows do. An error would have cost the job an attempt.

**Test.** tests/objects/node_objects.js.

## waiters-take-a-lock-from-its-live-holder

**Waiters took a lock from its live holder**

**Found by.** A model acting as a tester.

**How it showed.** With no fault, 500 functions with a token each began to wait for a lock. The holder's renewals timed out, and a waiter got the lock while the holder was in its block.

**Cause.** Each token has objects of its own, so 500 writers raced to join the line. Each that kept losing asked for priority, which broke all the others' conditions again.

**Fix.** Objects of one thread that have lost a race try again one at a time. Renewals, releases and acknowledgements go first, and a lock's waiters by their tickets. Only a lost race leads there, so a token with no right to the tag can hold nobody up. One that a quota holds back loses its pass after 250 ms.

**Test.** `Waiters.WithATokenEachLeaveTheHolderRoomToRenew`.

## compiled-private-fields-are-dropped

**TypeScript dropped private fields that a compiler had put into a `WeakMap`**

**Found by.** A model acting as a tester.

**Cause.** The encoder looked only for `.#` in a class's source.

**Fix.** It also refuses a class that [hands `this` over together with a map](../values-and-names.md#instances-in-typescript).

**Test.** `tests/sdk/node_handover.js`.

## first-take-fails-on-a-half-full-disk

**A queue that had filled half of a disk could never be drained**

**Found by:** A model acting as a tester, from a recorded run.

**How it showed:** Every take failed with `disk_full` if the jobs had come before the first consumer. Only consuming would have freed the room.

**Cause:** A take writes the queue's value, whose tag was new, and a loop that is half full of held records holds no further tag. Quotas had made an exception for that value, and disks hadn't.

**Fix:** Both now go by `serves_a_take`.

**Test:** The case of this name, and `CrowdedByHolds.TakesTheFirstValueOfAQueue`.

## poison-jobs-on-a-half-full-disk-never-die

**Jobs that had filled half of a disk never reached the dead letters**

**Found by:** A model acting as a tester, after [the fix for the first take](#first-take-fails-on-a-half-full-disk).

**Cause:** The dead letters' tag is a new hold too. Quotas let it pass, and disks didn't.

**Fix:** Both now go by `has_dead_letters`.

**Test:** The case of this name, and `CrowdedByHolds.TakesTheFirstValueOfAQueue`.

## sandbox-skips-past-a-last-lease

**In a sandbox, skipping past a job's last lease made no dead letter until the next `take`**

**Found by:** A model acting as a tester.

**Cause:** A queue without calls slept until the lease's end in real time.

**Fix:** In a sandbox it looks at the skipped time ten times a second.

**Test:** `test_leases_and_delays_go_by_it`, in tests/sdk/test_sandbox.py.
