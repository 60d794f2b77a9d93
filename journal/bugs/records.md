# Bugs in appends and reads

## a-leak-test-stepped-by-256-kib

**A test for leaks depended on chance**

**Found by.** a model whose unrelated change made `KnownLeaks.UniqueTagsAndIdsDoNotPileUpInAStorageNode` fail.

**How it showed.** The node's memory rose by 3.8 bytes a record, and was 256 KiB higher in nine of sixteen boots. The test compares two boots and allows 8 bytes, which one such step just exceeds.

**Cause.** A hook on `free` named the block. The log's `Scratch` joins a record that spans two blocks, and kept its chunk for good once any read of a boot had needed one. It was no leak: it keeps at most 16.

**Fix.** `Scratch` gives its chunks back after half a second without use. The test measures after an idle second, so all sixteen figures now lie on one line, with half of the allowance to spare. The test is unchanged.

**Cost.** One allocation after an idle time (reasoned).

**Test.** `Scratch.KeepsItsMemoryOnlyWhileItIsInUse` in tests/log/scratch_test.cc.

## a-request-id-makes-a-tag-unerasable

**A request ID such as `$op/1` made a plain tag unerasable**

**Found by.** A model acting as a tester.

**How it showed.** `erase` refused it as a key, and `erase --key` as no key.

**Cause.** The first went by the last record's ID alone, even if that record was another tag's.

**Fix.** It now looks behind such records for a state of the tag's own, as `erase --key` does, and that also clears a malformed state. Behind four such records in a row it still refuses, and any further append frees the tag.

**Test.** `test_no_request_id_makes_a_tag_unerasable` in tests/objects/test_state.py.

## another-large-amount-passes-for-a-repeat

**Another large amount under a used ID passed for a repeat**

**Found by.** A model acting as a tester.

**How it showed.** Adding 10^20 + 5000 after 10^20 + 1 got the first answer, and wasn't applied.

**Cause.** The JSON parser rounds long numbers to doubles before they are compared.

**Fix.** Long whole numbers are compared by their digits.

**Test.** `ObjectValues.AreComparedWithAllTheirDigits`.

## backward-scan-flags-the-wrong-end-of-a-batch

**A backward scan flagged the wrong end of a batch**

**Found by:** a model testing the clients.

**How it showed:** The manual's loop put halves of two batches together, and never stored the last record.

**Cause:** `batch_continues` always meant a higher number, though the manual says a later record of the scan. Both checkers and a story had copied the mistake.

**Fix:** The scanner marks each row in the order of the scan. Refusing the combination was simpler, but it can be done rightly. This needs [cluster version 2](records.md#mixed-backward-scan-marks-batches-both-ways).

**Cost:** None.

**Test:** `SharedScans.ABatchEndsWithItsLastRecordThatTheReaderGets`, and both checkers, which now go by the manual.

## bench-burst-hides-failed-calls

**`metalog bench --burst-rate` ended with 0 whatever had failed**

**Found by.** A model that read the code.

**How it showed.** With a token that may not append, every step failed, and the command succeeded.

**Cause.** A flood is meant to time calls out, and the rule for that covered all errors.

**Fix.** Only `overloaded` and `unavailable` are results of a burst, or of an open-ended run.

**Test.** `test_only_timeouts_are_results_of_a_burst` in tests/commands/test_bench.py.

## boot-removes-drafts-and-then-waits-for-them

**A boot removes its drafts, and then waits for them**

**Found by.** a model acting as a tester.

**How it showed.** The storage nodes restarted as their disks began to refuse even overwrites. With room again, each said that `drafts` was missing, and all waited for each other for good.

**Cause.** `DraftFile::reset` removed the file if it had no room to blank it. The anchor, which couldn't be saved either, still said that there was one.

**Fix.** The file is cut to zero length, and stays. On a node that 0.4.0 has left in that state, an empty file named `drafts` ends the wait.

**Test.** `RefusingDisk.CostsNoBootItsDrafts`.

## busy-event-loop-refuses-a-new-append

**A slow answer got a new append refused for good (a regression of 6384439)**

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Late appends: "A new call after the trim is a new append." The exceptions are a trim that *hasn't been acknowledged*, and an engine and primary that both heard of it late. Neither applies here.

**Harm.** An append with a freed ID, begun after `trim` has returned, fails with `trimmed`, `retry=false`, "appended before". A caller that believes this drops a new record. A second call works.

**How often.** Every run, if the call begins right after the trim and each answer is read over 150 ms after it left. In general, if the trim's age at the call's beginning is less than that delay. Two triggers:
- `busy-event-loop-refuses-a-new-append.py`: TypeScript, with other tasks of 200 ms each in its event loop. No fault at all. It makes six rounds, since an answer may slip in between two tasks.
- `slow-answers-refuse-a-new-append.py`: Python, with 0.3 s on the way back.

**Cause.** A trim counts as older than the call only if `time read - age <= began` (`clients/python/src/metalog/_dates.py:38,48`, `clients/typescript/src/dates.ts:29,45`, `src/client/dates.h:25`). The answer's delay is all charged against the trim, and only the 150 ms of the late acknowledgement cover that. The refusal's fresh ages have the same delay, so `_on_trim` (`_session.py:334`) gives up.

**Previous release.** a4a6fed passes both scripts.

**Fix.** No client can tell the two apart at every delay (see below), but it can know when it can't. Undoing 6384439 would bring back a second record.

- The attempt's round trip bounds the delay of the ages. A refusal is final only if, even with that delay, no higher trim can have been acknowledged before the call. Otherwise the client sends the same attempt again for a quicker sample, and ends with `unavailable`.
- A trim is acknowledged after 500 ms, not 150, so one answer that is read within that time settles it. Clients count on 400, which leaves a margin for an engine that heard of the trim later.
- Sending again could outlast the shard's memory of the ID. The answer is then "too old", after which a client begins again, and would make a second record. So a call that has met its ID never begins again.

**Cost.** Each trim returns 350 ms later. Where every round trip takes over 400 ms, a true repeat that began just before the trim takes its whole timeout, and gets `unavailable` instead of `trimmed`. Both reasoned. A trim whose own timeout is under 500 ms is acknowledged at that timeout, and covers less delay.

**Tried in vain**, on paper.

- No rule in a new client can tell. A new call whose answers take 0.3 s, and a repeat that began 0.3 s earlier and whose requests take 0.3 s, see the same messages at the same times. Further samples don't differ either.
- Only acknowledging a trim later moves the limit, and leaves the false refusal beyond it.
- Keeping the best earlier sample of the engine's clock would help a client that has had a quiet moment. But if that clock then stood still, as on a suspended host, a repeat would make a second record.

**Test.** Both cases, and in `tests/sdk/test_dates.py`, with all three clients, `test_so_is_one_whose_first_refusal_was_too_slow_to_tell` and `test_nor_does_one_that_is_sent_again_until_the_shard_has_dropped_its_id`.

## carried-chain-stops-a-batch-with-deadlines

**A carried chain stopped a batch with deadlines**

**Found by:** A model, while it tried to end [endless polls with deadlines](cancels.md#checkpoints-keep-a-cancel-from-polls-with-deadlines). That attempt never landed.

**How it showed:** A cancelled shipment stopped at parcel 101 of 150, and never got to the wait whose handler refunds.

**Cause:** The attempt counted the steps since the cancel over all rounds, and then interrupted a booking's deadline.

**Fix:** The attempt was dropped.

**Test:** The case of this name.

## check-accuses-a-correct-cluster

**`metalog check` accused a correct cluster**

**Found by.** a model following the manual as a new user.

**How it showed.** With `--partial` it reported breaches on the second run of the manual's commands, after an earlier erasure, and with a retention.

**Cause.** The checker knew only its own history's trims, erasures and holds.

**Fix.** With `--partial`, what the log had when the history began may have been trimmed or erased, and if it had anything, any tag may be held. `metalog record` refuses a cluster with a retention.

**Cost.** On a log that wasn't empty, `--partial` no longer notices a trimmed record in a read by tag. A second reader saw that this weakened the fault runs and the scale checks, so those pass `--no-past`, which is the old rule. A token without the admin right can't see the retention.

**Tried in vain.** Having the recorder state what it finds at its start. It can't list released tags whose records are still kept, nor the erased tags' names.

**Test.** `Partial.AllowsWhatCameBeforeTheHistoryAndNothingLater`, and `tests/commands/test_recording.py`.

## closed-callers-keep-their-waiting-reads

**HTTP callers that had hung up kept their blocking reads**

**Found by:** a model testing tokens and limits.

**How it showed:** Of 6,400 HTTP callers with blocking reads 200 were left, and the engine still had 4,369 reads in flight, which was the token's
whole share.

**Cause:** 32 blocking reads share a session, and only closing it takes them back. One caller that stayed kept the reads of 31 that had gone.

**Fix:** Twice a second, a session in which more than a third of the reads are abandoned is closed. The others are sent again on another, with what is
left of their wait. The engine of the case kept 238 reads (measured once).

**Cost:** Each hang-up has up to two other reads sent again (reasoned). The protocol is unchanged.

**Test:** `test_and_so_are_they_beside_callers_that_stay` in tests/http/test_crowds.py.

## compensation-ignores-the-half-timeout

**Compensations ran past the function's timeout**

**Found by:** A model testing workflows on real processes.

**How it showed:** After a cancel, 12 refunds of 0.4 s ran past a timeout of 2 s. Calls timed out, twins began, and refunds were sent more than once.

**Cause:** A late run went on whenever the history had a cancel, so that it could record steps as cancelled.

**Fix:** It goes on only with the steps that it will record as cancelled.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_late_run_leaves_further_compensations_to_the_next`.

## crowd-of-takes-fails-as-too-large

**A crowd of takes failed as too large**

**Found by.** A model acting as a tester.

**How it showed.** Jobs of four delays were due, and 3,000 consumers asked at once. All but one failed for good, since "the batch has 1281 records".

**Cause.** A round appends a record for each call that gets a lease. Its jobs were bounded for each lane, and not in all.

**Fix.** A round stops delivering when its append is full, and the next follows at once.

**Test.** `LateAttempts.TheLeasesOfACrowdFitTheirRoundsAppends`.

## delayed-apply-counts-twice

**A delayed `apply` or `put` counted twice**

**Found by.** A model acting as a tester.

**How it showed.** First attempts arrived after a trim and the window of IDs. Six calls made 11 charges, and an acknowledged job came again.

**Cause.** No SDK dated these calls, and the engine gave the stray operation to another caller's turn.

**Fix.** They are dated under [the rule for late attempts](../late-api-calls.md). A turn names the oldest date of its operations, so its commit carries that through any engine.

**Test.** `tests/sdk/test_late_routes.py`, and `LateAttempts.NoOtherCallerCommitsAnOperationWhoseIdIsGone`.

## deno-is-taken-for-a-web-page

**Deno was taken for a web page**

**Found by:** A model acting as a tester.

**How it showed:** Its plain `fetch` got 403 from a cluster without tokens.

**Cause:** [The first rule for browsers](records.md#web-page-reaches-an-insecure-cluster) excused only Node, by its `Sec-Fetch-Mode`. Deno names a language too.

**Fix:** The rule doesn't apply on loopback, where browsers say what they are. It also excuses a caller that accepts Brotli, which browsers do only where they send `Sec-Fetch-Site`. Excusing the language `*` wouldn't do, since a page can send that.

**Test:** `WebPages.AreToldFromProgramsOnOtherMachines`.

## empty-page-says-more

**A read with `limit=0` always said `more`**

**Found by.** a model following the manual as a new user.

**How it showed.** A tag that never had a record gave `more: true`. With `wait`, the read returned at once.

**Cause.** Such a read lost its tag, and became a read of the tail.

**Fix.** It fetches one of the tag's records, and tells whether there was one.

**Cost.** It needs the tag's shard, and can fail with `trimmed`. A read of the tail has no tag, and is as before.

**Test.** `test_a_page_with_no_room_says_truly_whether_there_is_more` in `tests/sdk/test_long_reads.py`.

## engines-that-start-together-miss-lost-calls

**Engines that start together missed lost calls**

**Found by:** A model acting as tester.

**How it showed:** Both engines were killed, and started at the same moment. In 4 of 28 such restarts, a limit of eight then had 12 or 13 calls. With the starts 50 ms or more apart, none of 30 did.

**Cause:** A dispatcher searched for the calls of its last boot only if the last heartbeat named it. A first heartbeat names only its sender. So one that read another's first heartbeat took itself for a newcomer, and never searched its partitions.

**Fix:** It also searches if that heartbeat says that its sender is searching.

**Cost:** A true newcomer that joins during a search keeps its limits shut until all have searched, as a restarted one does.

**Test:** `SixOpenCalls.KeepTheirPlacesIfTheOthersAreBackRightAfterOnesFirstBeat`, in which a limit of six had eleven calls without the fix. The case of this name is a race, so it could pass without the fix too.

## error-with-slots-loses-its-attributes

**An error with slots lost its attributes**

**Found by:** A model testing workflows on real processes.

**How it showed:** A handler read an attribute of a dataclass with `slots=True`, and failed with `AttributeError` at every run.

**Cause:** Only `vars(error)` was recorded and restored.

**Fix:** Slots are too.

**Cost:** None. An older record still lacks them. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_an_error_keeps_its_slots`.

## failed-anchor-saves-go-unnoticed

**Failed saves of the anchor go unnoticed**

**Found by.** a model acting as a tester.

**How it showed.** Syncs of `anchor.new` failed on one node. `erase --wait` never ended, and neither the node's log nor `/healthz` said why.

**Cause.** `Anchor::poll` and `Purger::save` dropped the failure, and tried again.

**Fix.** Both log the first failure, and report it as the node's problem until a save succeeds.

**Test.** `RefusingDisk.ShowsThatItsAnchorOrAPurgeCannotBeSaved`.

## failures-seen-once

**Failures that were seen once (open)**

Neither has a case on real processes. The story `MostRelaysSlow` shows the first, and is expected to fail. The second is no bug any more: a trim has ceased to [free an ID](../window-of-request-ids.md), and the code that dated releases for that is gone. It met no forgetting, so it wasn't the refusal after one. Seeds drift, so replay each at its commit.

| found by | how it showed | what is known |
| --- | --- | --- |
| `metalog-sim --seed 7023775` at ef0eb93, one of two failures in 25,000 seeds | With 18 of 19 relays very slow, an engine served nothing for over 10 s, and ended a blocking read. | The answer was true. The engine didn't leave its slow way. [The earlier fix](ordering.md#slow-fences-end-a-blocking-read) only waits longer. |
| A model reading changed tests, with `tests/outside/run.py --seed 5 --seconds 70` at 6892744 | After a `release` with `before`, a whole release and an acknowledged trim, an append with the given-up ID was refused for good. | The tag's last record and the `before` were both above the trim point. Not repeated. |

### The slow relays
That seed passes today, but a short story shows the same: 4 engines and 19 relays, of which 18 get a link delay of 2 s after 3 s. Some engines then settle on a slow relay, where each read takes 8 s, though one relay is quick (two of three seeds).
With a cost of 60 ms for each message in place of the delay, three reads in a row timed out after 12 s each. It wasn't tried on real processes.

By reading, an engine compares its relay only with its spare and a few that rank higher. A spare that is as slow still answers its probes, so it is never replaced. Timeouts follow the round trip, so soon no fence counts as late.

**Tried in vain,** in `Upstream`, and taken out again:

- Taking another spare every 200 ms while a fence is over 1 s late. Two of three seeds still failed.
- Doing that also while the relay's round trip is over 1 s, and keeping a spare that is quick. In two of eight seeds one engine was still slow. Why wasn't traced. It may go back to a slow relay that ranks higher.

## fake-cluster-sends-too-large-a-page

**The benchmark's test failed on a fast machine**

**Found by** CI, where `OtherJobs.PassATruthfulCluster` failed once. It had passed on slower and busier machines.

**How it showed.** Every scan timed out with "the peer doesn't speak Metalog's binary protocol".

**Cause.** The fault was the test's fake cluster's, and not the product's. It ended a page only at the read's limit, which for a scan is 100,000 records. An engine also ends it after 4 MiB.
The scan reads what three timed jobs of 0.3 s have left. Where they made over about 55,000 records, the page passed the 16 MiB of a message, and the client rightly refused it.

So a test can depend on speed in either direction, and [stalling it](../tests-under-stalls.md) shows only one.

**Fix.** The fake ends its pages as an engine does. The failing test is unchanged.

**Cost.** None.

**Test.** `OtherJobs.ScanALogThatNoMessageCouldHold` fills 70,000 records at any speed. Without the fix it fails with the same message.

## first-start-is-told-started-before

**The only start of a workflow was told that it was started before**

**Found by:** A model testing the SDKs on real processes.

**How it showed:** The answer to `metalog workflows start` was lost, and the command retried by itself. It then said that the workflow had been started before. HTTP shares the code.

**Cause:** Its `workflow/start` was `{}`, so a duplicate might have been another's start with the same input.

**Fix:** The start has a nonce, as the SDKs' has. A duplicate is then the call's own.

**Cost:** About 40 bytes for each start. Reasoned.

**Test:** The case of this name, and `Requests.AStartTellsItsOwnRepeatFromAnothersStart`.

## frozen-error-is-retried-for-ever

**A frozen `TerminalError` was retried for ever**

**Found by:** A model acting as tester.

**How it showed:** Each call failed with `FrozenInstanceError`, and the earlier charge wasn't refunded.

**Cause:** A generator's context manager sets the traceback of an error that passes through it.

**Fix:** It is a class now.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.

## get-many-mixes-two-moments

**`get_many` showed an erasure that was later than its snapshot**

**Found by.** A model acting as a tester.

**How it showed.** A transaction set two keys from 49 to 50, and the second was then erased. A reader whose engine stalled got 49 and `initial`.

**Cause.** If the value at the snapshot was gone, and the tag's latest record too, the key counted as empty, whenever that had happened.

**Fix.** If the loss reaches past the snapshot, the read begins again with a newer one. A trim has no number of its own, so a key also counts as lost only if it already was in the pass before.

**Cost.** A read of several keys takes two passes if one of them is erased or deleted.

**Test.** `ObjectLosses.AReadOfSeveralKeysSeesNoLaterErasure`.

## hints-outgrow-engine-memory

**Hints outgrew an engine's memory on many shards**

**Found by:** a model testing ordering and engines.

**How it showed:** With 2,048 shards, two loops and `engine.memory` at 64 MiB, blocking reads took an engine from 21 to 265 MiB.

**Cause:** Each shard's first hint made a ring of 64 KiB in each loop.

**Fix:** Past 64 shards the rings shrink in proportion, so a loop's fingerprints take at most 4 MiB.

**Cost:** With thousands of shards, a cut that brings one of them hundreds of records wakes all its blocking reads, which then fetch (reasoned).

**Test:** `Hints.TakeNoMoreRoomWithManyShardsThanWithAFew` in tests/feed/hints_test.cc.

## instances-that-register-together-time-out

**Instances that registered together timed out**

**Found by:** A model acting as a tester.

**How it showed:** Of 300 simultaneous calls of `register` or `set_limit`, up to a quarter timed out.

**Cause:** The registry is one record, and [a call that is older than that](../late-api-calls.md) must get a new date. So each round had one winner, even if all wanted the same.

**Fix:** Such a call succeeds without a record if the registry already has what it wants. The winner's record follows its date, and so shuts out every earlier call just as its own would.

**Test:** `test_instances_that_register_the_same_share_one_date` in tests/dispatcher/test_registration.py.

## large-conflict-on-a-slow-network-never-ends

**A large conflict on a slow network never ended**

**Found by.** A model acting as a tester of [a fix](records.md#repeat-kept-by-a-further-tag-is-told-conflict), which had caused it.

**How it showed.** At 50 Mbit/s, a conflict of 1 MiB with 31 further tags kept a link full until its timeout.

**Cause.** Each question carried the whole record, and all were sent anew after a second.

**Fix.** That fix was taken back.

**Test.** `Releases.LeaveAConflictWithNoNeedOfItsFurtherTagsShard`, and the case of this name.

## large-linked-append-refuses-itself

**A large append with further tags refuses itself, and fills the disks while it retries**

**Found by.** A model that tried to break the fixes of backups, disks and guards, at 439eaaa. The causes are its reading.

**Promise.** docs/limits.md allows 1 MiB with 31 further tags, and the cluster "keeps working" with no fault at all. No data is lost.

**Harm.** On an idle cluster whose status is "Healthy", one append fails as `overloaded` for its whole timeout. Each attempt writes a link, with
the whole record, and gives it up. So one call of 1 MiB took 86 to 122 MiB on every storage node in 10 s, which only a trim gives back.

**How often.** 3 of 3 runs, within the first four appends, with `storage.recent=8MiB` (the least that is accepted). The control passes, and so do records of 900 KB.
With default settings it showed once, for a batch of two 1 MB records with 31 further tags each, on disks whose writes take 150 ms (strace). At 30 ms that landed after 4 s.
It needs the links of one append that a loop writes, as primary or follower, to pass `storage.recent / 8` (at most 16 MiB) before they are synced.

**Cause.** `Log::congested` (src/server/storage/log/log.cc:201) is the loop's, and counts the append's own links. `Primary` refuses a link by it
(src/server/storage/replica/primary.cc:235). The exception for "a large append's own links" (`newest_linked_`, primary.cc:225-227) is kept for each shard, so it
doesn't cover the first link in another shard of that loop. The home passes the refusal on, and the retry is a new attempt that meets the same.

**Previous release.** It has it too (a4a6fed: the same script fails, with 130 MiB).

**Fix.** Load no longer ends an attempt that has written something. The home refuses an append only if every link was refused, and otherwise repeats the refused links until there is room, for at most 5 s after the
last that was ordered. The exception for an append's own links is now the loop's, so that they mostly go in one round.

The story then showed a second cause. The engine repeats a slow append, and the home refused that repeat for the load of the first copy's links, which ended the call. A repeat now joins its pending twin at any load.

**Tried in vain.** On paper, only making the exception the loop's: a follower's copies congest it too, and two large appends would still refuse each other. And letting the home insist on a link: a shard with a
hung disk would then have no bound.

**Cost.** Under overload, an append with several links may wait with some of them open, where it was refused at once. A refused link is sent again after 100 ms to 1 s, with its record (both reasoned).
A failover still begins a new attempt.

**Test.** The `LargeLinks` stories, and the case of this name. Without the fix none of the stories' appends landed.

## long-line-loses-its-order

**Waiters past the 128th lost their order**

**Found by.** A model acting as a tester.

**How it showed.** 35 later waiters of one engine got the lock before two earlier ones of another.

**Cause.** Each free place went to whichever engine had the next round.

**Fix.** The line has the 128 lowest [tickets](dispatcher.md#woken-engine-takes-a-waiters-place), and a lower one pushes the highest out. A ticket follows all that its engine has seen, and the wall clock, so only waiters of different engines that find the line full are ordered by clocks. A longer line would only move the limit, and each round writes all of it.

**Test.** `Waiters.KeepTheirOrderBeyondTheLinesPlaces`.

## long-pause-lengthens-the-next-timeout

**A long pause lengthens the next timeout**

**Found by:** A sweep of 100,000 fresh seeds, in which 13053582 failed.

**Promise:** The cluster recovers once the faults have ended.

**How it shows:** A storage node is paused, and misses a metalog entry. It resumes and asks for the entry, and that request is lost. It doesn't ask again for up to twice the length of the pause. In the seed, where its clock had jumped during the pause, that was 57 s.
Meanwhile it follows no cut, trim or failover. Nothing is lost, and no answer is wrong. The simulator said "store2 is behind or damaged". It hasn't been shown on real processes.

**Cause:** `Frames::measure` lets one sample raise the round trip by only an eighth, so that a pause does little. But every frame that waited for the node is such a sample, and a hundred of them raise it to the length of the pause.
The next fresh frame corrects it. By then `Applier::poll` has stored its deadline. The pullers of logs, markers and held records store theirs in the same way.

**Fix:** Above `surely_lost`, which is 2 s, the round trip rises by no more than the time since the peer's last frame. So frames that come at once leave it at about 2 s, for all who use it.

**Tried in vain:** On paper, a bound on `Frames::timeout`. On a link whose round trip really is longer, repeats of large requests would then queue up.

**Cost:** A round trip of more than 2 s may take longer to learn. A request that was lost just after a long pause still waited 4 to 5 s, until [the bound fell to 100 ms](../load-is-no-failure.md#a-woken-replica-waited-for-a-dead-peer).

**Test:** The story `LongPause.ANodeSoonAsksAgainForAMetalogEntryThatItMissed`, which fails without the fix.

## lost-indexes-are-never-copied

**Replicas that had lost a trimmed shard's index never copied it**

**Found by:** the simulator, with seed 54020315 at 2f166a1c.

**How it showed:** Two of three replicas had lost their index. Each logged "starts again at offset 29" once a second, for ever, and the shard took no appends.

**Cause:** Such a replica keeps its log, and asks a peer only for the markers and held records below its own base. The third replica had not passed that trim yet. It could not, because it had an open link, and closing that takes a quorum.

**Fix:** After four failed copies during which the shard has ordered nothing, the replica stops insisting on its own base. It has the peer read everything back, and then copies the shard from the peer's base, as a replica does whose base is unknown.
Letting the peer pass the trim early was rejected, since an open link may still get a number below the trim point.

**Test:** `TwoLostIndexes.*`.

## mixed-backward-scan-marks-batches-both-ways

**During an upgrade, backward scans marked batches both ways**

**Found by:** a model that tried to break the fix of [the backward marks](records.md#backward-scan-flags-the-wrong-end-of-a-batch).

**How it showed:** The same scan gave opposite marks, depending on the shard's primary. The fault run from 0.4.0 failed too.

**Cause:** The fix had no gate. Its author thought that half right was better than all wrong, but a reader then has no rule at all.

**Fix:** The new marks begin with cluster version 2. On a cluster that has version 1 when it starts, `metalog record` asks for marks only in forward scans, since 0.4.0's own answers fail the corrected check.

**Cost:** The old marks stay until the upgrade is finalized.

**Test:** `BackwardScan.MarksAsTheFirstReleaseDoesUntilTheUpgradeIsFinalized`.

## nested-apply-counts-twice

**`apply` inside an undo counted twice**

**Found by:** A model acting as tester.

**How it showed:** Its process died before the record, and a trim passed. The stock was then put back again.

**Cause:** An inner step had no claim, so nothing told `apply` since when its ID might have been used.

**Fix:** [Every call has a claim, which binds the code](../claims-bind-the-code.md). If 0.4.0 began the outer step, `apply` goes by that one's first claim.

**Test:** The case of this name.

## nested-bare-excepts-spin-for-ever

**Nested bare `except`s made a waiting workflow spin**

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A workflow had two nested endless loops, each with a bare `except`. From its first wait on it used a whole core, and under asyncio it stopped
the other workflows too.

**Cause:** A trace function raises the end of the run inside a handler that keeps catching it. Python stops tracing when a trace function raises, so that got
past only one handler.

**Fix:** Python also lets go of the function then. Its finalizer sets the trace again, so the error passes every handler.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_nested_loops_that_catch_everything_still_end_their_run`.

## new-engine-joins-the-old-cluster

**A new engine joins an old cluster that still runs (no breach)**

**Found by:** a model reading [its own fix](backups.md#old-node-sends-restored-nodes-to-the-old-sequencers), and then tried on real processes.

**How it showed:** The restored cluster's file named a host of the old one, which ran on. An engine that started while the new sequencers were down served the old log.
A caller with a mark of the restored log got `restored`.

**Cause:** The engine has seen nothing. A node of its file, with the cluster's ID and secret, names other sequencers, just as after they have all been replaced.

**Fix:** None, since no promise is broken. The manual says to "stop every node" for a restore, and that hosts which are still running "carry on". The engine
serves that one history, and no client mixes the two.

**Cost:** None.

**Test:** The case of this name.

## new-tzdata-is-ignored

**New rules of a time zone were ignored**

**Found by:** a model acting as a tester.

**How it showed:** After an update of the zone's file, even new schedules kept the old offset.

**Cause:** Abseil keeps each zone for the life of the process.

**Fix:** Each version of a file is loaded under its own spelling of the path. A stored next time that the new rules put off is skipped, so that the day doesn't get two starts. One that they bring forward comes late, once.

**Test:** The case of this name in tests/cases, and `Schedules.ATimeThatNewRulesHavePutOffStartsOnce` in tests/dispatcher/schedules_test.cc.

## old-start-passes-for-a-handover

**A cancel doesn't stop the charge of a workflow that the previous release started**

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** "A cancel stops waits, and steps that haven't begun", and unfinished workflows go on after the upgrade.

**Harm.** A step that no run has begun is called after the cancel was acknowledged. Here the customer is charged and the workflow *completes*. No run overlaps. It concerns every workflow that a4a6fed's command line or HTTP started, for its whole first round, whenever a step became due before the cancel and the next run comes within two timeouts of it.

**How often.** Every time. It passes if the new command line starts it (`--control`), or the old SDK serves it (`--old`).

**Cause.** `Twins` took a start without a `nonce` for a hand-over, beside which the caller's own run may be going on. The previous release's command line and HTTP write no nonce.

**Previous release.** Right.

**Fix.** A start is a hand-over unless it directly follows `input` with the same time, as one batch does. That is the rule by which a served name was checked already, and it holds for every release's starts.

**Cost.** None (reasoned).

**Test.** The case of this name, which failed before the fix. It needs the previous release's program.

## one-old-call-keeps-later-calls-from-timing-out

**One old call kept later calls from timing out**

**Found by:** a model acting as a tester.

**How it showed:** After a function's timeout was lowered, a lost call wasn't repeated while an older call was open.

**Cause:** Only the oldest call was checked, though each has its own timeout.

**Fix:** Open calls are ordered by their deadlines.

**Test:** `Dispatched.ACallTimesOutThoughAnOlderOneHasALongerTimeout` in tests/dispatcher/stalls_test.cc.

## optional-call-behind-void-never-stops

**A poller behind `void o?.f()` kept its workflow from ending**

**Found by.** A model that tried to break [the narrower rule for `void`](records.md#void-hides-a-later-compensation), which brought it.

**Promise.** When a run ends, its other operations stop, but for compensations. A call behind `void` is none.

**How it showed.** A `catch` block started a loop of steps by `void o?.f()`, `void o.f?.()`, `void o["f"]()` or `void new K().f()`, and then awaited something else. The workflow never ended (4 of 4 forms).

**Cause.** The chain behind `void` went on only through a dot or a call.

**Fix.** It also goes on through `?.`, an index and `new`.

**Left.** Brackets directly behind `void` still count as awaited. That is `void (async () => {...})()`, and `?.` once it is compiled for a target below ES2020. Exempting them would drop the refund of
`void (done = undo()); await done` in silence, which is worse. They are forms of [the open bug](dispatcher.md#poller-begun-in-a-handler-never-stops).

**Cost.** None (reasoned).

**Test.** The case of this name, and four shapes in `tests/sdk/node_compensations.js`. All fail without the fix.

## paged-read-ends-early

**A paged read ended as if complete when its tag was forgotten**

**Found by.** a model testing the clients.

**How it showed.** `trim --forget` ran between two pages. Of 30 records, the readers got 3 to 12, and then a normal end.

**Cause.** A forgotten tag has no marker, so its next page is empty and final, as an unused tag's is.

**Fix.** Only the reader knows that it goes on from a page with `more`. Going forward that is exact, so the clients take an empty page after it for `trimmed`. Going backward it isn't, so they look whether the last record that they gave is still there. A follower now finishes a snapshot before it waits again. [One that had caught up](lifetime.md#follower-skips-a-forgotten-stretch) was still not covered.

An HTTP request doesn't say that it goes on. So an empty page that could be a later one is `trimmed` if a forgetting since its snapshot covers its position, and the tag has neither a record nor a marker up to there. [The shard has since taken that decision over](lifetime.md#http-page-of-an-unused-tag-is-trimmed).

**Cost.** One more read if a backward read ends exactly at a page's end. Over HTTP, an empty page with `upto` and a position takes a fence, and one of an unused tag can be `trimmed` too, if its snapshot is no newer than the last forgetting. A program that pages by hand with an SDK's `read` must check for itself.

**Tried in vain.** The HTTP rule in the engine, for all clients, was dropped on paper. It would refuse reads that the SDKs can tell to be right, such as a workflow's search for its checkpoint.

**Test.** `test_a_tag_that_is_forgotten_between_two_pages_does_not_look_complete` in `tests/sdk/test_long_reads.py`, and its neighbours.

## passing-read-fault-deletes-the-second-copy

**A long read fault made a node delete the second of two copies**

**Found by.** a model that tried to break the fix for failed reads.

**How it showed.** Records were on two of three replicas. One of those couldn't read its segments for 35 s, and gave them up because the other was whole. Then the other lost its disk.

**Cause.** [The first fix](lifetime.md#one-failed-read-discards-a-trimmed-log) asked for one full copy elsewhere. That is right for a damaged copy, which is one of the f that may fail. A copy that only can't be read is not.

**Fix.** After a failed read, it takes f+1 full copies to give up a file, and f+1 peers to cut a log at a boot. Damage still takes one.

**Cost.** Reasoned: with a lasting bad sector and fewer than f+1 other healthy replicas, the loop stays down until there are, or its folder is emptied.

**Test.** `BadReads.CostNoneOfTheTwoCopiesThatARecordHas`.

## racks-not-respread

**New failure domains moved no replica**

**Found by:** a model testing the operator's tools.

**How it showed:** Six nodes were given three racks by the documented steps. Every shard kept two replicas in one rack, `status --check` passed, and
the loss of a rack stopped shards.

**Cause:** The search for a better placement ran only while the load was uneven.

**Fix:** It also looks at every shard that has two replicas in one domain. Each move lessens that or evens the load, so the moves end.

**Cost:** With fewer domains than replicas, the leader looks at every shard once a second (reasoned).

**Test:** The `Domains` tests in tests/sequencer/moves_test.cc.

## record-in-cluster-tag-crashes-engines

**One record in a dispatcher's tag crashed every engine at every start**

**Found by:** a model testing tokens and tenants.

**How it showed:** After one forged piece of a table, whose row had a list of parents that was cut short, both engines died with SIGSEGV in 6 of 6
starts.

**Cause:** Any client could append there, and `load_piece` kept the packed parents unchecked. Walking them ran past their end.

**Fix:** [The prefix is closed](security.md#signal-token-ends-workflows). `load_piece` checks each row's ID and parents, and a table with a malformed piece is
made anew.

**Cost:** None beyond that.

**Test:** `StoredForgery` in tests/dispatcher/forgeries_test.cc.

## repeat-kept-by-a-further-tag-is-told-conflict

**A repeat that a further tag keeps is told `conflict`**

**Found by.** A model acting as a tester.

**How it showed.** Seats were booked with `if_last=0`, each with a held customer as a further tag. After a trim and the window, a repeat got `conflict` if the customer was on another shard, and `trimmed` if it was on the same.

**Cause.** Other shards [look for a repeat](lifetime.md#held-further-tag-gets-a-record-twice) when they get its link, and an append whose condition fails sent none.

**Tried in vain, twice.** An earlier record of the same call would follow right after `if_last`. So both attempts acted only if the home tag may have lost such a record and its ID. After a forgetting, that includes each conflict of `if_last=0` with a further tag on another shard. Both passed the case.

1. b7f77e0f wrote the links before it answered `conflict`, and then gave them up. That [escaped quotas](quotas.md#conflicts-escape-the-stored-quota) and [stored erased data again](erasures.md#conflict-writes-erased-data-to-the-disks).
2. 4d72067f sent links that only asked. Beside a dead shard they [stopped appends between healthy ones](operations.md#conflicts-that-ask-a-dead-shard-stop-healthy-appends), and on a slow network [a large conflict never ended](records.md#large-conflict-on-a-slow-network-never-ends).

Both were taken back. Their four bugs hit ordinary conflicts, which 0.4.0 answers at once, while this one needs a repeat that outlasts a trim and the window.

**Fix.** See [chosen-ids](../chosen-ids.md).

**Test.** The case of this name.

## restart-takes-a-freed-id-back

**A restart took a freed ID back**

**Found by.** a model trying to break the fixes to releases.

**How it showed.** A tag was released without a record, and the next trim freed its IDs. After the storage nodes had restarted, a new append with one of them failed for good with `trimmed`, until yet another trim.

**Cause.** Such a release is dated by the trim point at its cut, but only records' trim points were kept. It took that of the shard's next record, or else the present one. On a replica that replayed its log, or had lagged, that was the later trim's, which is every new call's date.

**Fix.** The metalog remembers each shard's length when the trim point last moved. A release below that length is dated below the trim point.

A replica that settles a release after two trims still dates it between them. That can refuse only a call that overlaps the second trim.

**Cost.** Eight bytes for each shard at the end of a snapshot. One that lacks them opens as before.

**Tried in vain**, on paper. The trim point that the primary knew at its ruling is in the log already, but a trim between the ruling and the cut would then let [a repeat land again](lifetime.md#repeat-during-release-makes-second-record).

**Test.** `ReleasedIds.AnIdThatATrimHasFreedStaysFreeOnAReplicaThatHearsOfBothLate`, and the case of this name.

## restart-takes-the-next-orders-id

**A restart took the next order's ID**

**Found by:** a model acting as a tester.

**How it showed:** `acme~41` was restarted as `acme~42`, and order 42 was then never shipped.

**Cause:** Any number after a tilde was taken for a restart's.

**Fix:** The number counts up only if the `restart` record shows that a restart added it. After a checkpoint that record is out of reach, and the ID gets a further `~2`.

**Test:** `test_a_number_in_the_users_own_id_is_not_counted_up` in tests/sdk/test_workflow_restarts.py.

## restart-without-the-largest-zone-serves-nothing

**A restart without the largest zone served nothing**

**Found by:** a model acting as a tester.

**How it showed:** Nine storage nodes stood in zones of five, two and two. After a full restart without the first zone, no append worked, though each shard had two replicas.

**Cause:** The leader waited for five of its nine [witnesses](../witnesses.md), however they were placed.

**Fix:** It chooses whole shards that share no node first, and waits for no more than f+1 for each of those.

**Test:** The case of this name.

## restarted-apply-misses-its-operation

**A restarted `apply` missed its operation**

**Found by:** a model acting as a tester.

**How it showed:** An operation had counted, and its step failed in doubt. The forced restart failed with `id_reused`.

**Cause:** The search for the operation's ID began at the copy's first claim.

**Fix:** The copy's input has `keys_after`, where the SDKs begin that search for an inherited key.

**Test:** `Copies.HaveOneClosedClaimAndTheKeyOfEachStepInDoubt` in tests/dispatcher/history_copy_test.cc, and the case of this name in tests/cases.

## rolling-restart-takes-every-engine-down

**The documented rolling restart took every engine down**

**Found by:** a model testing as a new user.

**How it showed:** The new file had a mistake that only engines notice. `status --check` passed after each host, until no engine was left.

**Cause:** Engines are no members, so one that was down was simply not listed.

**Fix:** `status` lists each engine of the leading sequencer's file that doesn't run as down, and `--check` fails. A local cluster's own file did that
already.

**Cost:** An engine that is retired must leave the sequencers' files, and they must restart, before `--check` passes again.

**Test:** `Status.NamesTheEnginesOfTheLeadersFileThatDoNotRun` in tests/sequencer/working_test.cc.

## saved-position-splits-an-atomic-batch

**A saved position lay inside an atomic batch**

**Found by.** A model acting as a tester.

**How it showed.** A worker copied the log a whole batch at a time. A page ended inside a batch, and the worker died before it stored that. After its restart, the batch's first record never came again.

**Cause.** Both SDKs saved the page's end as soon as the caller asked for the next record.

**Fix.** While a batch is open, they save only the number before its first record, which may be on an earlier page.

**Test.** `test_a_position_never_lies_inside_a_batch` in tests/objects/test_locks_and_positions.py, and its twin in node_objects.js.

## shorter-window-of-ids-applies-unnoticed

**A shorter window of IDs applied unnoticed**

**Found by.** A model acting as a tester.

**How it showed.** Two sequencers had `retention.ids=1h`, and the leader 1 s. A repeat made a second record after 8 s, and `status --check` passed.

**Cause.** The leader went by its own file.

**Fix.** From cluster version 2 on, each sequencer's window is declared in the metalog, as its other retention is. The longest applies, also while its sequencer is down, and `status` reports a difference. It needed an entry of its own, since the declared policy's layout has been released.

**Test.** `Policy.TheLongestWindowOfIdsAppliesUntilItsSequencerIsRemoved`.

## slow-answers-refuse-a-new-append

**Slow answers got a new append refused**

The Python form of [busy-event-loop-refuses-a-new-append](records.md#busy-event-loop-refuses-a-new-append), which has who found it, its cause, its fix and the cost. The case of this name tests it.

## slow-repeat-makes-a-second-record

**A repeat whose request for a date was slow made a second record**

**Found by.** a model trying to break the fixes for late calls, in recorded fault runs and then with a script.

**How it showed.** A repeat of an append began while its record was kept. Its engine was paused for 0.5 s, and a trim took the record. The repeat was acknowledged as new, with a second number.

**Cause.** A call was dated by whatever trim point its client had when the first attempt went out. That could be later than the call's beginning: the answer to a slow request for a date, or any date that came while the call was queued, connecting, or reading the tail. It could also be earlier, which [refused](lifetime.md#seen-trim-refuses-a-new-append) [new calls](clients.md#idle-client-takes-an-old-date-for-new).

**Fix.** One rule for both: a call's date is the newest trim point that is known to have come before the call began.

- A call notes the time, and the trim point that its client knows, before it waits for anything.
- An engine tells a connection the newest 64 trim points and their least ages, ahead of any answer that may show a new one. So what a client has read is known to it, without a clock.
- A trim that the client hears of later counts only if it is older than the call. An age is taken when the message leaves, and compared when it has arrived, so every delay errs toward the earlier date.
- An append that is refused as `trimmed` gets fresh ages, and goes on if they give it a later date. An engine that was paused takes a trim for younger than it is, so the primary's refusal carries its own age for that trim.

Without clocks there is no fix, as for [an erase](erasures.md#sdk-erase-takes-later-record): the same messages may be a new call after the trim, or a slow repeat before it. The clocks need only run at one rate. A call with an attempt in doubt still never moves its date past a number that it hasn't seen before that attempt, so one call makes one record whatever the clocks do.

What is too close to tell is refused: a reused ID within the way of one answer after a trim that was neither acknowledged nor read by this client, such as a retention's. That was 100 ms. So is one whose engine and primary both heard of the trim only after the call had begun.

**Cost.** A new message of up to 1 KiB, once for each trim and connection that is in use, which a client asks for in a field of `Resume` that was zero. A reading of the clock for each append. Reads no longer ask for a date in passing, which saves up to 20 requests a second for each client. All reasoned.

**Tried in vain**, on paper.

- Dating the request by its arrival covers a paused engine only until the client fails over, and no delay on the way.
- A request that says how old its call is can't know its own delay, and would have to ask again.
- Counting a date's life from when its request was sent would make every append ask first once answers take 100 ms, which is when a cluster can least afford it.
- Sending a refused first attempt again with the newest date is the [old bug](lifetime.md#client-repeats-after-trimmed).

**Test.** `tests/sdk/test_dates.py`, with all three clients, and `tests/feed/rising_test.cc`.

## small-records-are-refused-the-last-room

**A tenant with small records got little of the last room**

**Found by.** A model that tested an earlier fix.

**How it showed.** Beside a tenant that had filled the disks, one with records of 20 bytes was refused after it had taken 7% of what was left.

**Cause.** [The rule](security.md#tenant-without-a-quota-fills-the-disks) charged a request's cost for the CPU, which counts 768 bytes for each record.

**Fix.** It charges the records' own bytes. That tenant now gets 35% (measured once).

**Test.** The case of this name.

## start-does-not-hand-over

**The SDKs' `start` didn't hand over a workflow whose first round was trimmed**

**Found by:** A model testing workflows on real processes.

**How it showed:** `start` succeeded for a self-run workflow with a checkpoint, and its function was never called.

**Cause:** The read of `workflow/start` failed with `trimmed`, which was taken for "nothing to do".

**Fix:** It then reads the newest round, and appends the start unless the checkpoint says `started`.

**Cost:** One read of the round, for a repeated start after a trim. Reasoned.

**Test:** `tests/sdk/cases/workflow_starts.json`.

## stepped-day-and-weekday-must-both-match

**A stepped day and a weekday both had to match**

**Found by:** a model acting as a tester.

**How it showed:** `0 0 */10 * 1` was next due in May, and `0 0 1,11,21,31 * 1` in January.

**Cause:** As in Vixie cron, a field that began with `*` counted as no restriction. The manual states the other rule.

**Fix:** It must also have all values.

**Test:** `Cron.EitherTheDayOrTheWeekdayWillDo` in tests/dispatcher/cron_test.cc.

## stopped-except-star-never-ends

**A workflow never ended if its group stopped a task in `except*`**

**Found by:** A model testing the SDKs, with random workflows. The release before has it too. It showed on Python 3.11.2, which Debian 12 has, and not on 3.11.7.

**How it showed:** A task caught an inner group's error with `except*`, and was at a wait there when its own group failed or got the cancel. Every run then raised a `BaseExceptionGroup`. Under `asgi_app` that passed the handler, which gave no answer of its own.

**Cause:** That Python wraps the `CancelledError` that leaves the block in a group. `recorded_form` took a group for terminal only if all its errors were.

**Fix:** It passes over each `CancelledError` in a group, at any depth. A group that has nothing else is still no result. Nothing else was tried.

**Left:** On such a Python the group is no `Exception`. So a workflow's own `except Exception` misses it, and `except* TerminalError` leaves the `CancelledError` over, which fails the run. A step's function that raises such a group fails the run too. All reasoned.

**Cost:** None. Only runs that recorded no result end differently.

**Test:** The case of this name, and `tests/sdk/test_error_groups.py`, which fails without the fix on any Python.

## taken-back-poll-times-a-later-wait-out

**A timeout that was taken back timed a later wait out**

**Found by:** A model acting as tester.

**How it showed:** The replay took an order, and its wait of an hour for the payment ended at once. No release had this.

**Cause:** That wait had the number of a void poll, and read its verdict.

**Fix:** Waits skip such numbers.

**Test:** The case of this name.

## two-slow-clocks-end-a-wait-early

**Two functions' slow clocks end a wait early**

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** "Deadlines go by the log's clock: a signal is in time if the log had it by then" (docs/workflows.md). Safety never depends on a clock.

**Harm.** The cluster's clocks are right. A wait of 4 minutes begins on a host that is 5 minutes behind. Another branch's signal wakes the workflow on a host that is 5 s behind. The wait times out within a second of its start, for good, and the payment's signal is never taken. Every time, with asyncio and TypeScript. It passes if the second clock is right. By reading, sleeps do the same, a timer is early by up to the difference of the two clocks, and one wrong clock is enough while the log is over 2 s ahead.

**Cause.** `clients/python/src/metalog/workflow/_timer.py:84` and `clients/typescript/src/workflow/timer.ts:86` take a log that is 2 s ahead of this host for one that has left an outage out. They then compare this host's clock with an end that another host's clock gave, and append the alarm.

**Previous release.** Wrong too, at a4a6fed with asyncio. TypeScript wasn't run there.

**Fix.** Only the log's time ends a timer. The SDKs no longer write `until_wall`, and the dispatcher still honours it for earlier ones.

**Cost.** While the log's time is ahead of the sequencers' clocks, an outage doesn't count toward a timer. It then ends late, by no more than the manual allows (reasoned).

**Test.** `test_slow_clocks_dont_end_a_sleep` and its twin for Node, and the case of this name. They replace two tests that asked for the early end, whose scene is this very bug to the run.

## unread-pages-ignore-engine-memory

**Unread pages ignored `engine.memory`**

**Found by:** a model testing tokens and limits.

**How it showed:** 1,000 connections asked for pages of 4 MiB and took none. An engine of four loops with `engine.memory` at 256 MiB reached 1.5 GiB.

**Cause:** Three bounds were constants for each loop: 256 MiB of answers not yet taken, 128 MiB of pages in a turn, and 64 MiB of buffers kept between
turns.

**Fix:** They are a half, a quarter and an eighth of the loop's memory, and at least 32, 24 and 16 MiB, so that the largest pages still fit. Pages of
held tags count too. The engine of the case reached 300 MiB (measured once).

**Cost:** With the default memory, a burst of pages is refused as `overloaded` sooner, and connections that hoard answers are closed sooner
(reasoned). A loop with under 64 MiB has more room for answers than its part.

**Tried in vain:** At least 8 MiB in a turn. That refused part of one client's 18 MB of small pages, which an older story expects.

**Test:** `FrugalTenants.OneRecordWakesNoMorePagesAtOnceThanTheMemoryAllows` in tests/sim/stories/tenants_test.cc, and the case itself, whose verdict goes
by memory alone.

## unrecordable-outcome-ignores-attempts

**A step whose outcome couldn't be recorded ignored `attempts`**

**Found by:** A model testing workflows on real processes.

**How it showed:** A step with `attempts=1` charged, and returned a set, or raised an error of over 1 MiB. The bank got 6 charges in 4 s, and the calls went on.

**Cause:** The outcome was encoded and appended outside the code that counts attempts.

**Fix:** It is encoded and measured inside, so such a failure counts as an attempt. An error's message is cut to fit. Without `attempts` the run fails at once,
as before, until the code is mended, unless the result is [too large](workflows.md#workflow-value-of-1mib-is-refused).

**Cost:** Messages end at 131,072 characters. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_an_outcome_that_cannot_be_recorded_counts_as_an_attempt`.

## void-hides-a-later-compensation

**A `void` hid a later compensation in TypeScript**

**Found by.** A model that tried to break [the rule for calls behind `void`](dispatcher.md#poller-begun-in-a-handler-never-stops), which brought it. a4a6fed has it too.

**Promise.** A cancel stops no step of a handler.

**How it showed.** After `p = c ? void log() : undo(); await p`, or after a `void x` that lacked its semicolon, the second unmarked step of `undo` was dropped.

**Cause.** The `void` counted up to the next semicolon or comma.

**Fix.** It counts only through the chain of names and calls that follows it.

**Cost.** The chain was first drawn too narrowly, which [brought a hang back](records.md#optional-call-behind-void-never-stops).

**Test.** Two shapes in `tests/sdk/node_compensations.js`, which fails without the fix.

## web-page-reaches-an-insecure-cluster

**A web page reached an insecure cluster**

**Found by:** A model acting as a tester.

**How it showed:** Another site's page fetched `http://db1.example/v1/records`, and got 200.

**Cause:** Over plain HTTP to another machine, a browser sends neither `Origin` nor `Sec-Fetch-Site` with a GET.

**Fix:** A browser always sends `Accept-Language`, which a page can change but not remove. So off loopback a request with that header is refused, unless it has [what a page can't add](records.md#deno-is-taken-for-a-web-page). Accepting only the node's own host names would have broken every load balancer's name.

**Cost:** A browser can no longer open `/metrics` of an insecure node on another machine.

**Test:** `WebPages.AreToldFromProgramsOnOtherMachines`.

## young-append-is-called-too-old

**An append that was 0.2 s old was called too old**

**Found by.** a model trying to break the fixes for late calls.

**How it showed.** A held tag was released by an append, and a trim passed that record. An append with an unused ID, dated just before, got `trimmed`. Over HTTP that took no fault. An SDK that had lost one attempt ended with an unknown outcome and no record.

**Cause.** A pass that copies held records forward dropped a tag's IDs as soon as any trim had passed its releasing record. So the shard could never be sure that it still had them, and refused every ID that it didn't find. The same gap [made a second record](records.md#young-repeat-makes-a-second-record).

**Fix.** A releasing record that is trimmed now counts as a release without a record does: its tag's IDs stay in the held file until the trim's grace is over. An ID that isn't found is then new. A record that releases a tag which isn't held takes no ID at all.

The blanket refusal had a second use, which two stories showed at once: it kept a late signal, cancellation or start out of the next workflow of that ID. That is now a rule of its own, for a tag whose `result` was released, trimmed and forgotten after the call's date.

**Cost.** A tag that is released while a pass is due may get a chunk for each ID, which the next pass drops. An append that overlaps a forgetting looks up one more ID. Both are reasoned.

**Test.** `Dates.ANewIdIsTakenThoughItsTagWasReleasedAndTrimmedMeanwhile` and `ReleasedIds.ARecordThatReleasesAnUnheldTagTakesNoId`, among the simulator's stories.

## young-repeat-makes-a-second-record

**A repeat that was 0.8 s late made a second record**

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** A record was only in the held file. While its repeat was on its way, an append released the tag, a trim passed that, and the shard copied forward. The repeat was acknowledged as new.

**Cause.** The pass was for a trim of 15 s before, but went by the newest, and dropped the IDs of the hold that this had just ended. The shard answered that it couldn't tell, and the client began again.

**Fix.** [Those IDs now get the trim's grace](records.md#young-append-is-called-too-old).

**Cost.** As there.

**Test.** `ReleasedIds.IdsOutlastAPassThatComesRightAfterTheReleasingRecordsTrim` in `tests/sim/stories/released_ids_test.cc`, and the case of this name.
