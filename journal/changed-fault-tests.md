# Fault tests that were changed

A fault test that is changed after it failed may have been right. So each change was read again, from the history, by
a model that had not made it. The question was whether the replacement is as strict as the promise allows.

| change | was the old test wrong? | was the new one as strict? | now |
| --- | --- | --- | --- |
| The sequencers' chaos test revives them a second time, 1 s after the healing. | Yes. A sequencer that was told to stop may still be handing over at the first revival, and then stays down. | No. It revived any sequencer, whatever had ended it, and gave 6 s where there were 5. Both revivals also wiped out a halt before anything looked at it. | Only those told to stop are revived again, the 5 s count from the healing, and a halt fails the run at every revival. |
| Two stories retry an append that was refused as `overloaded` (721676c). | Yes. That answer is allowed, and invites a retry. | Nearly. They would have passed with every append refused. | The refusal must say `retry`, and most appends must be taken at once. About 680 of 3,000 are refused in one story, and none of 60 in the other (simulated). |
| A trim story waits 15 s and not 2 s before it measures the disk (721676c). | Yes. Freed segments are kept for 10 s. | It gave 3 s too many. | 12 s. |
| The leak stories allow 8 bytes for each of 60,000 records, not 40,000 (3d321c6). | For a storage node, which keeps its first records across the restart. | Not for an engine: it starts empty, so it does see only 40,000 more. And 12,800 of the 80,000 appends were being refused unnoticed, each with its 8 bytes. | 40,000 for the engine. Appends go 50 at a time, and all must be in the log. |
| A sequencer counts as settled by its `sequencer_voter` metric (3d321c6). | Yes. A late reply can make the metalog name a dead boot again, which is harmless. | No. It took the node's own word, so a node that wrongly called itself a voter was settled. | Some committed entry must also have named its present boot. |
| The checker accepts a duplicate, an `id_reused` or an `if_last` that rests on a record that was just trimmed or forgotten (7f294b8). | Yes. An append takes no fence, and such an answer is true of the log's history. | Yes. A client can't see when a shard applied a trim, so no bound can be checked. | Unchanged. |
| The checker accepts a second record of a call that a trim overtook (7f294b8). | Yes. Promise 4 holds while the record is kept. | Yes. It needs a trim past the very record, in time, and the condition must still hold at the new place. `not_applied` gets no such excuse. | Unchanged. |
| The checker allows a hole in the numbering for each call that overlaps a trim (48129f2). | Yes. | No. A call whose record was ordered before any trim can't have made an earlier one. | Those get no hole. `NumberIsSkippedByACallThatATrimDidNotOvertake` passed the old checker. |
| `test_beyond_f_shards_stop_and_say_why` makes its refused append after the history is checked (324e496 has only the new form). | Yes. An append that failed as `unknown` may land later, and a record that no recorded call made is rightly a breach. | Yes. The recorded load still goes through the loss of two nodes and the recovery, and is checked without `--partial`. The refusal is asserted in a second outage. | Unchanged. |
| `AgedShard` expects one finding from the checker, and not none (ec22158). | Yes. Its 2^32 and more old records are written straight to the disks, so no call made them. | Yes. The finding must be that gap, of exactly that size, and the only one. The story also asserts each new record's number itself. | Unchanged. |
| `AScanReadsAhead` sets `recent_bytes` to 0 (ec22158). | Yes. A boot now loads recent records, so the test no longer described a scan from disk. | Yes, with the same bound. But it would also have passed with no read of the disk at all. | It must make at least one. |

All the stricter tests pass on the system as it was, apart from the refused appends in the leak stories, which were the
stories' fault.

One tightening was itself wrong, and was taken back before it was pushed: it allowed an overloaded append a single,
immediate retry. Nothing promises that the second try finds room.

## A tightening that asked too much
The demand that a *committed* entry names each sequencer's boot failed 10 seeds of 201,897. In each, the sequencer had
won an election by all, and in the three that we read through, the next leader had replaced its first entry. It stays a
voter, as the protocol and the model say, since every sequencer had found its log up to date.

Leaders could have named every unnamed voter again. That would have passed the check, and also blinded it to a node
that wrongly calls itself a voter. So the check now follows both ways of becoming one: a committed entry names the
boot, or a winner's first entry does and the watcher saw every other sequencer vote for that winner in that term. It
still takes no node's word. The story is `AWinnerOfAllVotesStaysAVoterThoughItsFirstEntryIsReplaced`.

## An audit that went beyond f
Seed 5346573 (at 310cc18) got no answer to its last reads. With f = 1, one replica still had a flipped bit that nothing
had read. The audit cut the power, which made that replica end its log at the bad block, and then took a second replica
down for good. The third lacked the last ordered entry. That is two failures, and the shard was right to wait.

The audit still does all that. But if corrupt and stopped replicas of a shard exceed f, the stopped ones now return
after 2 s, and every read must succeed as before. The story is `AShardWaitsForTheOnlySoundCopyAndThenLosesNothing`.

## A watcher that missed an admission
In seed 5689967 (at 310cc18), a committed entry named a new sequencer's boot before it joined, and a late reply then
made the metalog name its dead boot. The watcher noted the boots of members only, so it never saw the first entry's. It
now notes every sequencer's. The demand is the same. The story is `AJoinerStaysAVoterThoughALateReplyNamesItsDeadBoot`.

## A watcher that skipped entries
In seed 5996731 (at 57eef80), entry 42 admitted a sequencer's boot, and entry 44 named its dead boot again after a late
reply. Nobody was subscribed just then, so both were published only inside a snapshot, and the watcher jumped over them.

It now keeps the entries that leaders send their followers. When a snapshot is published, it follows the hash chain back
from the snapshot's hash, and applies the entries on that chain, which are thereby committed. The demand is the same, and
the cuts among those entries are now checked too. The story is `AnAdmissionCountsThoughItIsPublishedOnlyInsideASnapshot`.

## A count of epochs
`AnEmptySequencerLearnsEveryEpochFromASnapshot` wanted four rows in a shard's table of epochs. An epoch that ordered nothing
no longer has a row. It now wants four epochs and three rows, and compares the end of every epoch, with a row or without.

## A fault budget that went beyond f
In seed 5699685 (at 310cc18), a read failed on one of the two replicas that held an ordered entry. No sequencer led, so
it sent no report of the damage, and the budget took its last one for a recovery. The other copy was then wiped, at
f = 1. A loop now counts as failed until it has reported afresh. This change has no story.

The changes for the tightening and for seeds 5346573, 5689967 and 5699685 were made by the model that diagnosed them. Another model read the first, the watcher's, and the
two small changes to when a damaged loop counts as recovered and whose boots the watcher notes. It found each as strict as
the promise allows. A third read the audit's change (e420520), and found it sound: progress isn't promised beyond f, and
no check of an answer is relaxed. It is a little generous: a flipped bit counts against all of its loop's shards, and all
stopped nodes return, so those seeds no longer show that the other shards go on without them.

## A victim chosen by one look
`Scale.paused-shard` failed once, sanitized, at a load of about 100: no node said that it was the primary at the instant
when the script picked one to pause. An epoch always names a primary, so the look must have missed it: the nodes are asked
one by one, and a starved one doesn't answer. Which of the two it was isn't known. The script now looks up to three times,
without waiting, and fails as before if it finds none. A fault that starts late now lasts its whole length; it used to
be cut short.

Another model read this change (496ca51), and found it sound: it only picks the victim, and relaxes no check of an answer. A
primary that is really missing for less than three looks would now pass unremarked.

## A wait that ended early
In run 9611 of the outside check, 1 of 1,727 empty blocking reads ended after 32 ms of its 40. The rule was then loosened to
allow 1% (0289312). The rule had been right. A loop reads its clock before its sockets, so a request can be younger than
the turn's time, and its wait counted from that time.

A wait, and the deadline on top of it, now count from a fresh reading of the clock. The turn's own time stays as it was, since
timers must not run ahead of the messages that a pause has held up. Only blocking reads pay for the reading. The three clients and
the HTTP side round a wait up to whole milliseconds, so they needed no change. The story is
`AWaitLastsItsTimeThoughTheTurnThatTookItReadTheClockEarly`, which fails without the fix. The rule is for each call again, and asks
for the whole wait, less 0.05% for the drift of two clocks. It used to ask for 90%.

## The changes between 0.1.0 and 0.2.0
A model that had made none of them read every change to a test, the simulator and the checkers.

| change | was the new one as strict? | now |
| --- | --- | --- |
| The watcher applies the entries behind a snapshot (9fa5230). | Yes, and stricter. It takes only entries whose hashes chain to a published state, so it takes no node's word, and it checks their cuts. | Unchanged. |
| `AnEmptySequencerLearnsEveryEpochFromASnapshot` counts three rows and four epochs. | Nearly. It compared `end_of` with `end_of`, so a fault in that function would have cancelled out. | It also compares with the table's rows, as it used to. |
| `ConflictHidesARecordThatIsKept` became `ConflictHidesItsOwnTrimmedRecord`. | The checker is stricter: the old lawful twin is now the breach. But the old breach, with no trim in reach, was no longer planted. | Both are planted. |
| Half of the seeds repeat no message, and two thirds keep 2 to 4 epochs. | Yes for each seed: nothing is excused, and both add cases. Without repeats an engine claims `not_applied` more often, as it does on TCP. Repeats get half as many seeds. But one bit of the seed chose both repeats and `storage.live`, so two of their four combinations never ran. | They take different bits. |
| The outside check allows 1% of waits to end early (0289312). | No. | See above. |
| The outside check spoils a run's answers in 12 ways, and not 15 (e3dc6bb). | No. It had gone from spoiling the evidence to spoiling single calls. That lost the four breaches that are found from a record's side, a condition that didn't hold, and `a trim holds`, and gained two about trims. Also, all ways but one were skipped in silence if the run had no fitting call. | All are back, and an early wait is new: 18 kinds. A skipped one is printed, and fails the run unless it needs an outage, a trim or a forget. |
| The outside check still let a trim excuse a `conflict` or `id_reused` whose record appeared. | It was unchanged, but the promise had become stronger (02ad39d). | Only the outcome `unknown` excuses that. |
| `small_run.py` wants no history or events of the scenario `calm`. | Yes. That one has no fault, and no suite runs it. | Unchanged. |

The other changes rename things, share helpers with the same limits, or add tests.

## A story that passed on half of its seeds
`WhileStorageIsSlowAFloodWaitsAndOthersGoAhead` gave storage a turn every 30 ms, so fetches waited 0 to 30 ms. The throttle closes when most
wait over 15 ms, and a trace showed 300 slow answers against 312 quick ones. It failed on 10 of 20 seeds, and on its own seed once probes
shifted the random numbers. A first guess, that intervals without answers reopen the throttle, changed nothing. Turns now come every
40 ms, which makes storage slow by the throttle's own rule. The expectations are the same, and 40 of 40 seeds pass.

## The changes after 0.2.0
A model that had made none of them read every change to an existing test, the simulator and the models, from e21aa9e to 7c42019. These
verdicts are model-made. Most changes follow a renamed field or add cases, and both history checkers became stricter.

| change | was the new one as strict? | now |
| --- | --- | --- |
| Three `Elections` stories, and the watcher, want the metalog to name a sequencer's live boot. | Stricter. A dead boot's name is no longer excused. | Unchanged. |
| `KnowingTheCommitIndexIsNotEnough` lets earlier entries through. | Yes. A learner needs them to name the boot that it replaces, and now lacks only its own admission. | Unchanged. |
| The model no longer has to fail without `PRE_VOTE_BOOTS`. | The model was right to drop it, since committing on all makes it redundant there. But the code keeps the rule, and nothing tested it. | `AnElectionByAllCountsOnlyTheBootsThatGaveIt`. |
| `ANewBootReplacesAHalfOpenConnection` dials until it is welcome. | Yes. The wait is what refuses twins, and the old boot must also have been asked. | Unchanged. |
| `AnOverloadedShardRefusesOneAtOnce` slows the disk. | Yes. That only keeps the shard overloaded, and the refusal has the same 10 ms. | Unchanged. |
| `PassesTheLeadToEachOfTheOthersInTurn` drops `Seekers`. | Yes, that is its premise. With real storage loops and no such filter, 45 of 45 runs also got an append through in 3 s (simulated). | Unchanged. |
| `AnEngineThatOutlivesOne…` drains the network between restores. | Yes. It is after the assertions, and no real connection outlives its process. | Unchanged. |
| `RelaysThatOutliveOneHalt…` depends on timing. | No, it hid a fault: its relays hear a sequencer before anyone hears them. | Three more stories, and a [fix](independent-check.md#after-020-a-search-and-a-second-reading). All four pass on 200 seeds each. |
| An idle cluster writes one tick in 10 s, and not nothing. | Yes. The count is exact, and retention needs the tick. | Unchanged. |
| Two tests in `retry_test.cc` append once before the engine goes bad. | The one on outcomes, yes, and it has a new twin. The other no longer had a client's first call meet the bad engine. | That is `LeavesSuchAnEngineInItsVeryFirstCall`. |
| `slow_connect_test.cc` passes over a question for the date. | No. It passed over any append numbered 1. And its append never got a date, so it couldn't have been sent whatever the client did. | It passes over only an append without a date, and also gives up a trim, which needs none. |
| The SDKs' broken engine reads two more messages. | Yes. | Unchanged. |
| Four `Strays` stories, and the planted holes in the numbering. | Stricter. A stray that used to make a record must make none, and a call that a trim overtook excuses no hole. | Unchanged. |
| "Signals cross languages" repeats a signal with the same value. | Yes. Another value must now be `HistoryMismatch`, and the manual always asked for determinism. | Unchanged. |
| The fork test moved. | Stricter: three children, two ways to fork, and no answer may be a duplicate. | Unchanged. |
| `Relays.CarryAllThatEnginesSay` no longer counts reports. | Yes. They go straight to the leader by design. | Unchanged. |
| `AClientThatIsAloneIsNotHeldBack` was replaced. | It tested the old design. Credits hold back a lone client too, and `DistanceIsNoQueue` and `AnOverloadWaitsInTheEngineAndTheShardStaysBusy` ask that its shard stays busy. | Unchanged. |
| `HugeCut` has more credit, and sends in two halves. | Yes. It is about one cut, which the usual credit would split. With that credit, the million sent at once is all acknowledged too (simulated once). | Unchanged. |
| The `Engines` fixture keeps 32 streaks. | Yes. A claim can then still come too late for its number. | Unchanged. |
| The tests of the pacer and the throttle went with their code. | Nearly. The `traffic` suite has their cases, but none for `TheEnginesOwnLongTurnsAreNoQueue`: credits do shrink when the engine itself is slow. That costs only time. | Unchanged. |
| `ANewLeaderDoesNotTakeItsFirstRecordsForTypical` went with the estimate that it tested. | Yes. `RetentionBySize` and `OneBusyShard` vary sizes and restart leaders on real logs. | Unchanged. |
| The list of mutations. | No. Two no longer matched the source, and `a-primary-rules-before-it-knows-the-engines-trim` was dropped though its rule stayed. | All apply, and a story catches the third. |

## A release with an old date
The checker now lets a release without a record stand at the tag's last record up to its `upto`, and no longer at `upto` itself. That accepts a few
more histories. [Seed 43417](judging-erasures.md#three-old-failures) showed that the product does so rightly.

## A storage twin's complaint
`TheNewcomerWaitsWhileTheIncumbentReports` failed when built with clang. The twin gets the name's messages for only half of the time, so whether it
had heard a heartbeat lately was luck, and that complaint comes before "yet to register". Uneven turns didn't help. The story now waits for the
same complaint, and only then asks that the incumbent still has the name.

## A reader whose first record was forgotten
The random runs' audit waits for a record, and excuses the reader if retention took that record first. With four of five relays slow and 300 ms of retention, the first
attempt was ordered, trimmed and forgotten before either client heard of it. The reader was rightly told `trimmed`, and the append's retry made a later record, which the audit
then expected. It now also accepts `trimmed`, but only for a record that was appended after the reader began and before the one that was acknowledged. The history's checker
still judges that answer.

## A release that landed twice
The second checker took a hold to end at its tag's last record. In one run a releasing append got no answer, a trim passed its record, and the teller's retry then rightly made another. The checker reported six breaches.
It now lets the hold end at the first releasing record. Where there is only one, nothing changes, and the planted breaches are still found.

## Workflows whose notes were trimmed
`RandomWorkflows.AlsoTheParentsOfErasedChildren` had been narrowed to always boot its dispatchers first, and `fixtures.old_data` to list old workflows only once a dispatcher ran. Both are as they were,
and the second now compares every state. The rig's children name their parent in their input, as the SDKs' do, and the story of a forced cancellation expects the `untaken` record.

## The scenarios of many machines
They report by the second, and still judge only answers and histories. Three things changed.

- The fallback engine of a machine that a fault spares is now on another such machine. Some appends go through it on purpose, and met the paused engines there.
- Without `nft`, a destroyed machine stays frozen and a cut is left out. The `Scale` tests always have it.
- `partition`, like the others, now takes `--bench`.

A model that hadn't made these read them. They are as strict: the same answers and histories are judged, and the machines that a fault hits still call their paused engines.
The hot tag's latencies can't be compared with earlier ones, though, since those included the detour.

## The changes after 2cda94a
A model that had made none of them read every removed or changed line of the tests, the simulator, the checkers and the models, from 2cda94a on. These verdicts are model-made.
Where it says that a story fails without a rule, the rule was taken out and the story run.

| change | was the new one as strict? | now |
| --- | --- | --- |
| The second checker ends a hold at its first release (15d963d). | As strict as before, but only half done. It still let the records be read until a trim passed the second releasing record, and no planted history had two. | The hold ends at the first for both rules, and a planted history fails without that. |
| Two `Engines` stories on hints use blocking reads. | Yes. No other read looks at hints. They fail if missing hints deny a record, or if either way of looking passes over further tags. | Unchanged. |
| The two stories on hints that cross a restore use blocking reads. | The one on the way up, yes. The other passed without its rule: the sleeping relay halts before it passes anything on. | It sends the old hints itself, and fails without the engine's check and without the relay's. |
| `ATagThatAlwaysHasOpenLinks…` pauses the relay (cafe03f). | Yes. Fetches that come in different fence rounds aren't meant to merge, the expectations are the same, and it fails without merging. It passes though an open link doesn't make a tag busy, since these links soon have numbers. That guess costs only time. | Unchanged. |
| The index's model test took over `Mentions`' test. | Stricter for each seed: it wants the exact first pending offset. But three seeds in ten no longer add postings the old way, and there were still 40. | 60 seeds. |
| The model of erasing lost `A_NEW_EPOCH` and `DATED_COMMANDS`. | Yes. It has the same four assertions, a call may now be late at each of its steps, and it fails without each of three new rules. A second attempt of one call is left to the stories. | Unchanged. |
| The `Links`, `DeadShard`, `Holding` and `Backups` stories keep a link open in other ways (39cf96d). | Yes, by reading. Outcomes now come with the cuts, and the stories expect the same answers. Those of the old way stay as `OldBackups`. | Unchanged. |
| `AReleaseInAPausedEngineLeavesALaterHoldAlone` waits 100 ms and not 10 (bc154cc). | No, and neither is the product: a releasing append now has 20 ms of slack. The promise was narrowed with it, to what holds for any append. Before, 300 of 300 HTTP releases that followed their hold through another engine got a 503 (measured). | Unchanged. |
| `RandomWorkflows` always started its dispatchers first when it erased (b83b1a2). | No. That hid a fault, as the commit said. | The fault is mended, the exception is gone, and a third run retires the dispatchers too (f5be335). |
| The test of old workflows waited for a dispatcher before it listed them (3139f9a). | No. It then asked only for some of them, in any state. | Stricter than before (0e77525): without a function, the list must have exactly these workflows and states. |
| The story of a replaced primary and a dropped number makes the primary deaf, and no longer pauses it (ed584e3). | Yes. It expects the same, and fails without its rule. | Unchanged. |
| The fault runs erase by a flag, and not by the seed's parity. | Yes. Each old run does what it did, and two are new. | Unchanged. |
| The tests of the tag cache and of the demand for hints went with their code. | Yes. | Unchanged. |

## The audit's reader, woken by an earlier call's record
Seed 41004570 failed with "a reader that waited for 73 got 71". The append had made record 71, and the reader rightly woke for it. On that seed's slow cluster, the retention trimmed the record before the append was acknowledged, so the append was told `trimmed`.
The audit then called anew, which is a new append, and expected the reader to have that one's number. It now also accepts one record with the round's own ID, if the first call was told of a trim past it. Seed 42013211 was the same.

My first version accepted any earlier number that was trimmed by then. A second model read the trace, agreed that the product was right, and showed that this would pass one call that makes two records. The conditions above are the ones that it asked for.
A third reader found that this check alone would still pass a late copy of the first call, which the second call then takes for its duplicate. It could also ask for `maybe_applied`. Neither is done.

## The changes after a4a6fed
A model that wrote none of these changes read every removed or changed line of the tests, the cases, the simulator and the checkers. No model in `models/` changed. These verdicts are model-made, and by reading unless they say that something was run.
Moved helpers, renamed calls and new fields are left out, and so is the conversion of the reported scripts into cases, but for the two that are named.

These were weaker than before. They have been made good since:

| commit | test | change | verdict |
| --- | --- | --- | --- |
| 72e26ca | `metalog check --partial`, and so `Faults.Workflows` and the sampled histories of many machines | If the log wasn't empty at the start, any tag may be held. | Right for a user's cluster, and weaker for these tests, whose tags have no past. `Faults.Workflows` starts at a tail of 11 to 14 (two runs), so it no longer saw a trimmed record in a read by tag. A planted history with one was a breach for a4a6fed, and passed after this change (run). Since 9b9470b the fault and scale runs have the old rule again, as told below. |
| b6e3798 | the case `delayed-http-append-makes-second-record` | It sends `since`, and no longer `mark`. | It tests the new parameter well. The reported calls still make a second record. Since b368136 a case of their own shows that. |
| 0caf99d | the case `queued-branches-charge-after-the-cancel` | Its TypeScript program asks `context.cancelled`. | The program now avoids the bug. The reported program still charges. Since b368136 a case of its own shows that. The asyncio half is unchanged. |
| 0caf99d | `test_dispatched_property.py` | In a workflow that will be cancelled, Python's group is a `gather`. | The languages now differ there on purpose, so the old comparison was wrong. But no drawn workflow cancelled a real `TaskGroup` any more. Since fd0261e three of each seed do, in Python alone. |
| 367cb31 | `test_only_the_wait_of_an_erasure_fails…` | It no longer asks for the outcome `unknown`. | Weaker for no reason that the change gives. A wait that said `not_applied` was one of the bugs. It asks again since b368136. |

These are as strict, or follow an intended change:

| commit | test | change | verdict |
| --- | --- | --- | --- |
| 2f163a0 | the case `sequencer-restarts-lock-storage-out` | Three sequencers in place of one. | As strict. One is no longer elected while storage is down, so it can't set the scene. The new form fails on a4a6fed, for the reported reason (run). |
| b6e3798, 72e26ca | five cases, the HTTP tests, the dispatcher's tests and the second checker's caller | Erases, releases and cancels send `upto`. | Intended: without it they get 400, which a new test asks of each kind. The dated forms must still touch nothing later. |
| b6e3798 | `tests/outside/ways.py` | A releasing append's 409 for a later hold counts as `unavailable`. | As strict. It was a 503 before, and only a conflict past `upto` counts. |
| b6e3798 | `AReleaseInAPausedEngineLeavesALaterHoldAlone` | It waits 10 ms again, and not 100. The HTTP test lost its pause too. | Stricter. |
| 756c6f7, 39ba766 | two late cancels, and `AnAttemptThatIsOlderThanATrimOfItsTagDoesNothing` | They expect `conflict` in place of `unavailable`. | Intended, since no retry could succeed. They must still do nothing. |
| 3872255 | the test of a quoted key | It expects two records where it expected one. | The old test demanded the bug. The changelog has the step for upgrades. |
| 72e26ca | the checker's rule for `limit=0` | A read of a tag may be `trimmed`. | Intended. It must then have lost a record, as for any other limit. |
| 756c6f7 | the checker's rule for `hold_if_new` | A `signal/` record may hold a tag that has records. | Intended, and only for such IDs. The checker doesn't ask whether the tag has an input. |
| 8fdeb3d | the second checker | An HTTP page may be `trimmed` after a forgetting. | It follows a narrower promise, below. The excuse needs a forgetting with that very point. |
| 30a09a9 | the simulator's shapes | A fifth of the seeds draw any f and any number of nodes. Lasting faults and the audit strike only as many nodes as are spare. | Wider. With 2f+1 replicas that is f, as before. The counts of seeds are the same, so the usual shapes get a fifth fewer. |
| b24f54d, 4fe5596 | the simulator's faults | Reads fail for a while on any number of replicas, and a third of the seeds use the old hash. | Stricter. A seed now draws another run, but no seed was taken out. |
| b24f54d | the log's rig | It removes a file that is beyond repair, which the log used to do. | Intended. No assertion changed. |
| dd74ffa | `OneThatMissesSomeTakesNoAnswerFromBeforeThem` | It holds the first answer with batches. | As strict: a probe's answer has none now. |
| 4fe5596, 1cf5834, 5992853 | the backups' rig and true log | Old backups have the old hash, the true log knows the conditional hold, and a restore's disk has its target's size. | As strict, and the last is stricter. |
| 4c5583c, 4c93f19 | the sequencers' fake storage, and `FaultyPeer` | The first consents to elections and dates its figures. The second stamps its forged batch. | As strict. Without these they wouldn't reach what they test. |
| 6810c6c | the dispatcher's stories | Some may append to the dispatchers' tags, children start as the SDKs start them, and the list has a self-run workflow. | Intended. They expect the same notes and results. |
| 0caf99d, c39dea4 | `test_dispatched_property.py`, and the story `branches` | Steps in a handler may be called after a cancel, and TypeScript marks them. | Intended. All other steps are judged as before. |
| 064372f | `test_released_workflows.py` | For format 3, it adds an alarm where a timer had ended. | Formats 1 and 2 are restored as before. Those of format 3 are new, and aren't quite the recorded histories. |
| 4acbd18 | the history of a newer format | It has format 5. | As strict: 4 is today's. |
| c2e4353 | the case `open-connection-hides-a-restore` | The engine may halt. | As strict. Each client must still be told `restored`. |
| 8e544ff | the case `unrestored-node-serves-the-lost-history` | Its setup no longer needs an unsaved anchor. | Needed, since saving it is the fix. The verdict is the same. |
| f5c69c8 | the case `lagging-engine-calls-a-new-append-trimmed` | Rewritten on the kit. | Stricter: it accepts no `trimmed`, even with `retry`. |
| 3a0ae63 | `OneRecordWakesNoMorePagesAtOnceThanTheMemoryAllows` | It allows 24 MiB of pages in a turn, and not 8. | The product's floor rose, because the first fix broke an older story. The test follows, with more readers, and still bounds both sides. |
| d109c73 | `BadSector.OnOneSequencerOfThree…` | It restarts only the sequencer that can't read, and no longer all three. | An easier fault, but the old test demanded what lost records: that an unread disk count in an election by all. `FailedReads.AreNoSecondLostDisk` now asks for the opposite. The cost is that such an election waits for that disk. |
| b368136 | the case `sdk-erase-takes-later-record` | The earlier record must be erased too. | Stricter. An erase that did nothing had passed. |
| several | the mutations | They follow the source's new text. | Each takes out the same rule. They weren't run. |

Most new text in the promises and limits is stronger, or closes a name that users could forge. These places say less than before, and none of them is a fix:

- An erase may take a record that is appended during its call. [No client can do better](bugs/erasures/sdk-erase-takes-later-record.md) without `upto`.
- Exactly once through a trim takes `since` over HTTP. The exception was there before, further down, and [the bug is open](bugs/clients/delayed-http-append-makes-second-record.md).
- A workflow's value may be a little less than 1 MiB. The old limit was never true, and its case still fails.
- An append can be too old after less than 15 s on a rebuilt replica, or for a released tag on a full disk. That is the unfixed rest of [a bug](bugs/lifetime/short-delay-on-a-full-disk-fails-as-trimmed.md). The open case `young-append-is-called-too-old` shows it for a released tag with no full disk.
- An HTTP page of a tag that lost nothing can be `trimmed` after a forgetting. That refusal is the price of [ending a wrong answer](bugs/records/paged-read-ends-early.md).

### The last changes, up to 9b9470b
A model that wrote none of these changes read every change to the tests, the simulator and the checkers after 3435a21. It ran nothing. The simulator didn't change.

| commit | test | change | verdict |
| --- | --- | --- | --- |
| 9b9470b | the fault runs and the scale checks | They pass the checker's new `--no-past`. | As strict as at a4a6fed. The flag turns off all three allowances of 72e26ca: earlier holds, trims and erasures. Each of the two has one call of the checker, and both pass it, also when only the history says that it is partial. The simulator's histories are whole. A new planted history must be a breach with the flag, and pass without. The rules for `limit=0` and for signals stay changed, as above. |
| 9b9470b | `test_it_changes_under_load_and_revokes_the_old_tokens` | None: it kept `--partial` alone. | That was weaker than at a4a6fed, whenever its other writer appended before the first read of the recorder. It changes the secret under load, and injects no fault. It now passes `--no-past` too, as the second reader asked. |
| 4993eb1 | `AShardWithManyPendingLinkedRecordsIsOrderedInParts` | 48 engines in place of 6, after it failed under clang. | Stricter, and the old test was wrong. By the commit's count only 384 of its 2,400 appends were pending together, so it filled a report by luck. The appends, the stall and both bounds are the same, and it now asserts that all 2,400 reached the shard during the stall. The other stories keep 6 engines. |
| f2e5d83, 8a195fd | `WritersThatHoldCannotStarveAReleasingAppend`, and six cases | New. | They only add demands. |
| c675846 | the case `charge-after-a-timeout-ignores-the-cancel` | It gains a TypeScript form, which is a case of its own. | As strict. Python and asyncio are judged as before. |
| c675846 | `expected-failures` | 58 cases leave it, and 12 join. | Stricter for those that leave. Of those that join, six are new, and six came with b368136 and c849b8c. They are open bugs, and listing them fixes nothing. |
| c675846 | `timed` | Six of those 58 go here, so `ctest` leaves them out. | No weaker, since they were allowed to fail before. But these cases guard their fixes only when run by hand. |

## The changes that had no second reader
The readings above left out 7c42019..2cda94a, and some later commits. An audit listed those that relax a test or change its model, and a model that wrote none of them read each. These verdicts are model-made.
The audit didn't open all 71 commits of that range which change a test, and nor did this reading.

| commit | test | was it as strict as the promise? | now |
| --- | --- | --- | --- |
| f0332d0 | The handlers' tests have one engine. | No. It hid a bug: the twin's cancel that its message describes is [a charge that lands after its refund](bugs/cancels/charge-lands-after-its-refund.md). | Two engines again, and a new test kills each in turn while a step is under way. |
| a89e13a | A held tag's `trimmed_before` may be below the log's. | Nearly. That is the tag's floor, and the next record must be one that may be kept. But the floor could fall again. | It may not. |
| 39de95b, 5901b51, d9fc601 | The backups' model. | Yes. The first is stricter: it works out a forgetting from the records, where it had believed the product's entry. The second adds trims that it had missed. The third follows the manual. The model does share the class `Hold` with the product, so only the history checkers would see a fault in that. | Unchanged. |
| 93e1c73 | `LoopsThatFallBehindInTurn` lets the delay grow. | It is narrower, and the old form fails today: one loop gets all six primaries (run). A jump of 200 ms is a silence, so each loop counts as dead, and the one before it is still on probation. No promise forbids that. | The jump is back as a second story: no shard may stop, and the primaries must spread again. The pile is left as it is. |
| ba41151 | The simulated function backs off on `overloaded`. | Yes. Every client does, and other errors still fail the run. | Unchanged. |
| 414eac8 | The storage twin's story waits for its complaint. | Yes. The incumbent must keep its name for longer than before. | It must keep it after every turn, too. |
| c5bfe13 | Retries, and the benchmark's tests. | The retries, yes: they expect the same counts and outcomes. Not `HandsShipmentsBetweenProcesses`, which began again after any failure. | Only after a start that came too late. |
| 3c5fff1 | The SDKs' lost attempts. | Stricter. The attempt is now certain to have been sent. | Unchanged. |
| ac369b9 | A dial leaves no socket open. | No. It stopped seeing the event and poll descriptors that each lookup has. | It counts those too. |
| b776e03 | Traces. | Yes. It wants the same legs, which are sampled. | Unchanged. |
| 58d03fb | `ItsOwnAppendIsReadWithoutAFetch` was deleted. | Yes. It tested a cache that [was taken out](engine-index.md). Promise 3 for one's own append is judged in every random run. | Unchanged. |
| 4715e25 | A damaged loop counts as failed until it reports afresh. | Yes. It only delays a further loss, which would be beyond f, and relaxes no check. | Unchanged, and still without a story. |
| 3cd82e6, 73c893e | Trimmed numbers may be missing beside dispatchers. | Yes, as strict as a history allows. | [Unchanged](why-the-checkers-passed.md#the-excuses). |
| 41212c8 | A late release may stand at its tag's last record. | That lower bound is right. The upper one was too high, and passed [a release that did nothing](bugs/lifetime/overtaken-release-is-acknowledged-and-ignored.md). | It stands below any hold after its `upto`. |
| 9dc7972, f982b83, 772c899 | The audit's reader may be told of a trim, or get an earlier record. | No, as the third reader said. | Both are gone. The append has one date, and a second record is a breach. |
| e6e6b71 | `links.pml` was deleted, and `outcomes.pml` rewritten. | For today's links, yes: it fails without each of eight rules. But the rules of the deleted model still serve the links in old data. No model has those now, or trims beside links. | Unchanged. Stories catch each of the four mutations of those rules (run). |
| ecc5f6f | The grid's tests. | Yes. It only adds one. | Unchanged. |
| 6f58aa3, ef563ac | `HeldRoom.IsNotNeededForAPurge`, and the mutations. | Stricter. The secret now lies all over the file, and the story fails without its rule (run). | Unchanged. |
| bc154cc | A releasing append got 100 ms and not 10. | No. | 10 ms again since b6e3798. |
| e420520 | The final audit brings all stopped nodes back if a shard is beyond f. | No. | Only those with a replica of such a shard. A flipped bit still counts against all shards of its loop, which share a log. |
| de2ce96 | The change of secret passes `--no-past`. | Yes, as strict as at a4a6fed. The flag only takes allowances away, and its cluster is new and never trimmed. | Unchanged. |

The planted history `NumberIsSkippedByACallThatATrimOvertook` changed with the checker. Its right form had one call make two records, and is now a breach of its own.

### Tests that failed now and then
All runs shared three cores with other work, on a machine with a load of 100 to 190 (measured). None was sanitized.

| test | result |
| --- | --- |
| The checks for a twin | [One cause is fixed](bugs/operations/stalled-node-admits-a-twin.md). `operations.identity` passed 12 of 12. It must still fail if the incumbent alone stalls for a second just as it is asked, since it is then rightly displaced. |
| `Scale.paused-shard` | 13 of 13 passed. A look asks each node with a timeout of 2 s, so a starved primary explains the one failure, but that isn't shown. |
| `http.crowds` | 12 of 12 passed. |
| `tests/outside/run.py` | Seed 31 passed three times, and 5 and 7201 once, with no refusal in the benchmark. The checker now also judges such refusals of its own appends. With root it takes a network of its own, so no other cluster can take a port. |
| `metalog-sim` | The two open seeds were [a repeat that was told `trimmed`](bugs/lifetime/repeat-told-trimmed-while-record-is-kept.md) and [a damaged held file](bugs/lifetime/damaged-held-file-waits-for-the-trims-grace.md). Both are fixed. 10,500 seeds passed the stricter checks. |

## The changes after de2ce96, up to 6892744
A model that wrote none of them read each file in `tests`, `sim` and `checker` that lost or changed a line. These verdicts are model-made, and by reading unless they say otherwise.

| test | change | verdict |
| --- | --- | --- |
| The audit's slow append (dde3e72) | Its date is the trim that it waited for. | As strict as the promise: the old date could precede an acknowledged trim. That this explains seed 7003002 isn't confirmed, since the seed didn't repeat. |
| The rest of the audit, and the workload | One date for each append, fewer restarts, more holds. | Stricter. A `trimmed` append is left to the history's checker. Seeds draw other runs. |
| The checker's past (8332161) | It may have many trims. | Looser only for records from before a partial history, and rightly. `--no-past` and whole histories are as before. |
| The checker's other rules, and the planted histories | Dates, floors, holes, late releases and `limit=0`. | Stricter. An erasure may now explain `trimmed` for `limit=0`, which [now reads its tag](bugs/records/empty-page-says-more.md). Recorded reads never use `Follow`, so this checker doesn't judge it. |
| The second checker's excuse for forgettings | It covers the SDKs and waits, but an unused tag only after 30 s. | The wider reach follows the open case `old-forgetting-stops-a-reader`. But it was weaker without need: the error could name a point that no trim had (run). It must name a trim's again. |
| The rest of the second checker | Refusals, late attempts and slow readers. | Stricter. Of three runs, seed 5 breached "a trim frees its IDs": an ID was refused for good 3 s after the trim that followed its release. The cause isn't known. |
| `test_workflow_property.py` | `gather` stands in for a `TaskGroup` that may compensate. | Narrower, and needed: an abort is another program. That is 12 of the 14 default seeds with a group (counted). They gain trials with a real one in Python alone. |
| `test_dispatched_property.py` | The same. | Weaker without need. In all 7 default seeds with a group, a real one ran only in trials that have a cancel. Three trials without one are back. |
| `SilentAddressesArePassedAndLeaveNothingOpen` | It counts more descriptors, but waits up to 60 s. | Stricter for those, and weaker without need for a socket that closes late. Sockets are counted at once again. |
| The case `secret-depends-on-its-encoding` | It accepts a refusal that names the form. | Weaker. It still allows no other keys in silence, and adds a form. But a4a6fed promised that the encoding makes no difference. Decoding would change a running cluster's keys. |
| The case `typescript-drops-a-refund-upon-the-cancel` | No mark, in place of `cancellable: true`. | As strict. That was the default when it was found, and now asks for the step to be stopped. |
| The record's limit, in four tests | 1,052,672 bytes. | As strict: each is still one byte past it. The case of a 1 MiB value is unchanged. |
| `LoopsThatFallBehindInTurn` | A second story. | It only adds. It allows the pile of primaries that the form before 93e1c73 forbade. |
| `expected-failures` and `timed` | 16 cases leave the first, and 18 join. | Two that leave, `http-followers-swell-engines` and `metrics-flood-stalls-http`, go to `timed`, so CI doesn't show their fixes. `flood-leaves-small-caches-on-the-disk` is on both. |
| `ALoopThatAsksForTheWay…` | It looks at every answer. | Stricter for the promise. Its control needs only one answer. |
| `test_books_property.py` | A depot's orders may give up. | The allowance is for those new orders alone. Each recall now needs its refund. |
| `Dates`, `Releases`, `HandsShipments…`, `AnswerParser`, and the SDKs' other tests and drivers | Fewer marks and excuses, and more forms. | As strict or stricter. |
| Three other cases, the mutations, the fake engine, old snapshots, the lost note, and versions' names | They follow the product. | As strict. |

## Five fixes of workflows, from 226c519b to 47f9f82d
A model that wrote none of them read each test that they changed. These verdicts are model-made, and by reading unless they say otherwise. 47f9f82d was then undone, and its two tests are as they were.

| test | change | verdict |
| --- | --- | --- |
| The case `patched-step-lands-after-old-codes-refund` | New code comes back when the step ends. | The old one was wrong: once the step is recorded, old code alone can't finish. It still fails without the fix (run). But it lets old code halt where no step is under way, which the case `cancel-in-a-rollback-halts` now forbids. |
| `changed_code.json` | A `begun/` stands between the patch and its step. | The old one was right, and the new one is weaker. A patch was recorded together with its step, and no longer is. That [gives a wrong answer](bugs/workflows/patch-outlives-old-codes-step.md), whose case now asks for the old behaviour. |
| `AStartThatMayNotRead…` and `workflow_starts.json` | A repeated start gives false, and not `forbidden`. | The old ones fixed a needless refusal in place. Stricter: both also check that nothing was appended. |
| `AStartKeepsTheDoubt…` | Its refusal comes once, with three codes. | Stricter. No read follows a conflict any more. The later failure says `not_applied`, so the doubt can only be the first one's. |
| `node_busy_tags.js`, and `AnErasedWorkflowIsReleased…` | Signals overtake `append` too, and 100 stand for one. | Stricter. |
| The case `plain-result-ends-a-workflow`, and `node_handlers.js` | A new option each. | As strict. The case still fails without its fix (run). |
| `expected-failures` and `timed` | `backlog-outlasts-the-functions-timeout` moves from the first to the second. | Its limits are unchanged, and it passed in all three SDKs (run once). CI sees only the handlers' tests of that fix. |

## Overlapping runs and timers (321f9893)
A model that didn't write it read each test that it changed. These verdicts are model-made, and by reading unless they say otherwise.

| test | change | verdict |
| --- | --- | --- |
| `test_a_sleep_ends_by_the_wall_clock…`, and its twin for Node | They become `test_slow_clocks_dont_end_a_sleep`, which asks for the opposite. | The old ones were wrong: they asked a sleep of 11 days to end at once by the log's clock, and a run can't tell their scene from two slow hosts. The new ones are as strict: the sleep must end, and not early. Python's fails with the old timer (run). What c8563de3 had fixed is back: an outage doesn't count while the log is ahead. The manual allows that. |
| `test_a_timer_that_began_while_the_log_was_ahead…` | It asks for `until` and no `until_wall`. | The old one was wrong for the same reason. Stricter: `until` is now checked, and exactly. The dispatcher's story of `until_wall` stays, for earlier SDKs. |
| `test_a_step_that_no_run_can_be_calling_is_stopped` | Its call has `seen`, at the cancel. | The old one wasn't wrong, but no longer like a real call. As strict, and at the boundary. It no longer covers a call without `seen`. |
| `test_calls.py` | It also checks `seen`. | Stricter. |
| `expected-failures` | Five cases leave, and one joins. | The five scripts are unchanged. |

## Steps in `finally` (e515df89)
A model that didn't write it read the test that it changed. This verdict is model-made.

| test | change | verdict |
| --- | --- | --- |
| `node_compensations.js` | `try { await first() } finally { await probe() }`, after a caught error, now asks that the step is called. | The old one asked for the very behaviour that the known issues listed as a bug, so it was wrong. The new one is as strict: both ask for one exact outcome. The old one also showed that an earlier error doesn't spare later steps, and other shapes still do. |
| The same | Three more shapes are spared, and three are not. One of the first is skipped for ES2016. | They only add. The skip hides a part of the bug that remains, which [its story](bugs/cancels/cancel-stops-a-finally-block.md) admits. No shape has a step that is still pending when its block ends, and [that goes wrong](bugs/cancels/race-in-finally-holds-the-result.md). |

## Three changes to storage (0c2ce99f, 09457047, a440e2f0)
A model that wrote none of them read each test that they changed. These verdicts are model-made, and by reading.

| test | change | verdict |
| --- | --- | --- |
| `FullLaggard.WithHoldsFreesWhatIsTrimmed…` | It goes, with the fix that was undone. | The old one was right, and the new story is weaker: the node must catch up only after a further trim. The old demand stays as the case `lagging-full-replica-with-holds-frees-nothing`, which is expected to fail, and as a known issue. |
| `FullLaggard.KeepsItsCopyWhileAPeerIsDown` | It becomes `KeepsItsCopyUntilATrimPassesItsLastRecord`. | Stricter on keeping the copy, since all peers are up. It also checks the held record on every replica. No peer is down any more, which only the removed code looked at. |
| The case `fresh-start-is-pinned-by-a-shard-that-stays` | It becomes `--held 5 --kept 330` of that open case. | The same scene, limit and verdict. CI runs only the default flags, but the deleted case was expected to fail too. |
| The case `rebuilt-replica-calls-a-young-append-too-old` | Its 14 s now span the trim and the call. | The old one was wrong: a slow trim or call could pass the promised 15 s and count as the bug. As strict for answers. A call that hangs until 14 s now gives no verdict. |
| `mutations.toml` | A parameter's new name. | As strict. |

## Erasures during a backup (3df857b4)
A model that didn't write it read the test that it changed. This verdict is model-made, and by reading.

| test | change | verdict |
| --- | --- | --- |
| `tests/backup/true_log.cc` | A record that was erased after the cut could be restored either way. Now it must be erased if the manifest lists that erasure, and whole if not. | The old one was wrong: it allowed the half-erased tag. The new one is stricter in all three checks, and no limit, workload or seed changed. It takes only the number of erasures from the manifest, and their content from the cluster, so a wrong list fails, and so does a short one if data is missing. Like the old one, it allows [an erasure without the appends before it](bugs/backups/restore-has-an-erasure-without-the-append-before-it.md). |
| `expected-failures` | `erasure-during-a-backup-is-half-restored` leaves. | Its script is unchanged. |

## Plain results and a relay's case (05eeb3a8, 3336a9e7)
A model that wrote neither read each test that they changed. These verdicts are model-made, and by reading unless they say otherwise.

No earlier SDK's result is refused. Those of 0.2.0, 2cda94a and a4a6fed each ended workflows with a value, with none and with an error, in blocking Python, asyncio and TypeScript, with and without a start, and the later two also with `hold` off (run).

| test | change | verdict |
| --- | --- | --- |
| `APlainResultIsRefusedOnlyOnAWorkflowsTag` | A dated `{"value":1}` is now refused. A new test sends it undated. | The old one was wrong: it stood for 0.2.0, and sent a request that 0.2.0 doesn't have. Stricter: three forms are refused, and the real request is taken. As before, only one of the three old forms is shown to be taken. |
| Two in `test_calls.py`, and `test_released_workflows.py` | Their results release the tag. | The checks are unchanged. The scenes are narrower, since the current clients can't write 0.2.0's result: these no longer list, show or replay a workflow that ended without a release. |
| `test_workflow_cancels.py` | Its child's result releases the tag. | As strict, and more like a real one. |
| The case `plain-result-ends-a-workflow` | A new option. | It only adds. |
| The case `lead-moves-to-a-sequencer-that-the-relay-misses` | No verdict if nothing is served and the lead moved without the leader's warning that it hears no engine. | As strict for its bug, which logs that warning, and for a leader that stays. Its limits are unchanged. Weaker otherwise: an outage of 30 s after an election, or after a slow leader gave way, used to fail it, and the promise covers those too. The excuse also depends on a log line's wording. |

## Slow refusals, twins, erased failures, forks and a lost relay (69355f30, b3568e4b, 2d137db6, 10ebfa7f, cfeca526)
A model that wrote none of them read each test that they changed. These verdicts are model-made, and by reading unless they say otherwise.

| test | change | verdict |
| --- | --- | --- |
| `tests/support/gate.py` | It can delay answers, and go on holding after `open`. | As strict: the defaults do what it did before. |
| `tests/cases/kit/workflows.py` | The balancer passes on each `Metalog-` header. | Needed, and more like a real proxy. Otherwise each failed run of over a second would look like a repeat, and cases of overlapping runs could pass for that reason alone. |
| `repeating-proxy-lets-the-refund-overtake-the-charge` | It gains `--patient`. | As strict: without the flag its timing and verdict are the same. The variant passes (run). |
| `erased-workflow-with-many-signals-stays-held` | It gains `--slow`. | As strict: the new delay is for a step that only that variant makes. `--busy` passes (run). |
| `test_dispatched.py` and the dispatcher's rig | They note one more header, and gain two fates. | They only add. No test asked what a cancel does after a cold start, and [that goes wrong](bugs/cancels/cold-start-charges-after-the-cancel.md). |
| `expected-failures` | Five cases leave, and one joins. | The five ask what they asked before. |

## Spared handlers (bbcfc74b)
A model that didn't write it read the stories that it changed. This verdict is model-made.

| test | change | verdict |
| --- | --- | --- |
| The two stories of `beside_a_poller` | With the holder at a wait, they expected no booking, and now expect the refund. | The old ones were wrong: they demanded the lost refund. The new ones are as strict, since they compare the whole list, so a fee or a poller that gives up still fails them. The workflow, its limits and the other holders are unchanged. Both pass, and both fail with the SDK before the fix (run). |

## Holders outside a group, and steps after a TypeScript result (40846487, e8288800, 85e6be8b)
A model that wrote none of them read each test that they changed, and ran it with the SDKs before and after. These verdicts are model-made.

| test | change | verdict |
| --- | --- | --- |
| `test_a_failed_group_awaits_a_locks_holder_outside` | It demanded the wait and the refund. Its successor demands that the group doesn't wait, with the holder outside or in the background. | Weaker, and the old one was right about the refund. This undoes a fix that [made queued charges](bugs/workflows/failed-group-waits-while-others-charge.md), and isn't a repair of the test. The demand moved to an expected failure, for [the bug that is open again](bugs/cancels/failed-group-drops-a-refund-behind-an-outsider.md). The successor fails before and passes after. It only looks for the apology, so a stray charge or a missing result would pass. |
| The story `behind_a_wait` | It gains `background`. | As strict: the other variants do what they did. |
| `node_workflows.js` | `dropping` passes more arguments, and takes a callback. Nine tests join. | As strict: no test was removed, and no check or limit changed. Eight of the new ones fail before, and all pass after. Those of a dropped loop demand what [loses a second refund](bugs/cancels/typescript-dropped-branch-loses-its-second-refund.md). |
| `node_compensations.js` | Four texts join. | It only adds. Three fail before, and all pass after. None has [its race in a helper](bugs/clients/typescript-deadline-in-a-helper-stops-nothing.md). |

## A storage node that is restored late (c0b8688d)
A model that didn't write it read the case that it changed, and ran it. This verdict is model-made.

| test | change | verdict |
| --- | --- | --- |
| `restoring-a-halted-storage-nodes-host-stops-its-sequencer` | It restores only the storage node, which was its control. The control moves the folder aside, and the old steps are under `--whole-host`. | As strict as the manual's new promise in what it asks: no halt, a healthy cluster and every record, with the same limits. It leaves out two things, which both work (run): the host's other nodes keep running, and the restored node is the only copy left. But it is weaker than the old case, and shows no fix: it passes on the program that had the bug. The old steps weren't wrong. They passed before a22b052b and still fail (run), and `ctest` no longer ran them. So `restoring-a-whole-host-late-stops-its-sequencer` now does, and the bug is open. |

## Restores, consent, one cut, secrets and whole fences (56586ffc, 758ba4c9 to c2cce8a8, 7b5965d3)
A model that wrote none of them compared each test that they changed with that of 0.3.0. These verdicts are model-made.

| test | change | verdict |
| --- | --- | --- |
| Four cases, `test_backup.py` and the stories of `SecondRestore` | A late host passes `--join`, and a sequencer that must halt is of another restore. | As strict: no verdict or limit changed. |
| `RestartsWithoutOneReplica`, `RestartsBesideAnEmptiedReplica` | They demand no leader, an excuse, and then the old success. | The new rule demands it, and they ask more than before. |
| The random runs' operator, and the fake storage loop | One excuses the nodes that a health check names, and the other claims an anchor. | The new rule demands both. The operator would also excuse a healthy node that is wrongly awaited, so a new story demands an unattended start with relays and loops that have no replica. |
| `LeavesNothingInTheBackupOfAClusterThatWasRestoredWithoutIt` | Deleted, since no backup writes such a manifest. | Weaker: a folder of 0.3.0 may have one, and the rule for it was left without a test. It is back, with the manifest written by the test. |
| `AnErasureAfterTheCutDoesNotPass...`, and the stories of `ErasingPastTheCut` | Their cuts now have the erasure. | The new rule demands it, and their oracle is stricter. The story of an old manifest has gained the later epochs that one of them had covered. |
| The secret's tests and case | They demand a refusal, and the same keys after `--convert`. | The new rule demands it. Two inputs that were dropped without need are back. |
| `ThatReachesOnlyTheLeaderIsPassedBy`, `OneThatReachesOnlyTheLeaderFailsItsHealthCheck` | Such nodes must now serve. | As strict. No test was left of a relay that hears the leader and gets no fence, so `ThatNoSequencerHearsIsPassedBy` joins them. |
| `Ageing.StopsWhileNoEngineGetsAFence` | Changed by this reader: its engines now miss the leader too. | Its engines did get fences, so it demanded that a serving cluster keep old records. Its old steps now demand ageing. |
| `age-retention-deletes-while-no-engine-can-read` | Changed by this reader: the leader is cut off together with the engines. | Its old scene is no outage any more. Its verdict and times are the same. |
| `MostRelaysSlow`, `lead-flaps-beside-a-relay-without-fences` | No skip, more seeds, and no failed call. | Stricter. |

## Cancels without guesses, and claims (be37352f, 38829c0f, 896f6281, 7f97e7e5, d56ee9f7)
A model that wrote none of them compared each changed case, story and property test with release 0.3.0's, and ran it. These verdicts are model-made.

| test | change | verdict |
| --- | --- | --- |
| The cases and stories that gain only `cancellable`, `droppable`, `asyncio.shield` or `key` | The options. | As strict: their books and limits are unchanged. |
| `dropped-branch-fails-a-finished-workflow`, `typescript-settled-limiter-charges-after-the-cancel` | Each became the same as its control. | The first was weaker. It repeats its name again, and demands the error. The second has a new control. |
| `dropped-branch-goes-on-after-the-result` | Its loser no longer had a `finally`. | Weaker. It has one again, and both tickets must be closed. |
| `freed-lock-freezes-the-process` | Its loop no longer swallowed errors, so it couldn't spin. | Weaker. The old program is back, and must make its refund and fail at the loop's step. |
| `patched-step-lands-after-old-codes-refund`, `parent-misses-an-erasure-during-the-upgrade` | Calls go back to the new code, and the command line starts the parent. | As strict. Old code must now halt there. |
| `old-receiver-drops-a-second-lifes-signal`, and two stories of format 3's receivers | The old SDK must refuse the history. | The books are the same. The blind sender's variant showed nothing more. |
| The story `shared_limiter` | It checked only the refunds, and TypeScript's had a mark. | Weaker. It has its old books again, and plain refunds. |
| `test_a_wide_fan_out_reads_each_record_once` | It counted different IDs. Its 600 signals share one. | Weaker. It counts all 3,602 records again. |
| `drivers/programs.*` | A run that met a name twice forgot what it had seen since. | Weaker, and left over from outcomes that were given early. It is taken out. |
| `drawn_workflows.py` | No real `TaskGroup` was resumed by TypeScript. | Weaker than its reason needs. Only groups that send signals are now added to the exceptions. 60 seeds pass. |
| `test_books_property.py` | An order that gives up may refund its other parcels, and may leave a bare charge only in a `TaskGroup`. | The rules demand the first, and the second is stricter. |
| `test_dispatched_property.py`, `workflow_checks.py` | Only steps that were claimed before a cancel may be called after it. A crash may use up `attempts`. | The rules demand both. Calls are bounded only where the last attempt crashed, and the stories of claims count the rest. |
| Stories of a `TaskGroup` that cancels a handler at a lock, and of branches that go on after `Abandoned` | They demand a loud error. | The rules demand it. Some of these programs did finish with 0.3.0. |
| Tests of frames, source text, handovers, `seen` and `Metalog-Run-Ms` | Deleted. | Their code is gone. |
| Conformance cases | Their numbers and lists include claims. | As strict. |

## Fair calls, lists and registered functions (56fff31e, ad45505a, bc9b930d)
A model that wrote none of them compared each test that they changed with that of 0.3.0. These verdicts are model-made.

| test | change | verdict |
| --- | --- | --- |
| `DispatchersBeyondTheSeats...`, `DeadWhileIdle` | They make a standby with `most_seats`, not with a low concurrency. | As strict: the same seats, faults and limits. |
| The tests of `Retry-After` and of an idle connection | They have one engine, where a second stood by. | As strict: the second took no part. |
| The dispatchers' random run | It gains refusals, suspects, labels and a function that comes and goes. | Stricter in what it checks. Each of the four old failures of a call is now a third rarer. |
| `await_ends` | It waits for at least so many ends, not exactly so many. | As strict: the count only rises, so the old form never caught an end too many. |
| Five stories `ACall...`, and two of `AnswerParser` | Deleted. | The new rule demands it: they tested only the fields that claims have replaced. |
| `test_an_error_is_shown_only_until...` | It expects a line about the missing function. | As strict. |
| `SteadySignalsKeepNeither...` | The hand-over must exist, and need no longer be the last record. | As strict for what it is named after. |

## Shared state, queues and locks
A model that wrote none of it compared each changed test with 0.3.0's. These verdicts are model-made.

| test | change | verdict |
| --- | --- | --- |
| Parcelwise's audit | The reservation left the outside ledger. The parcels' boxes must be exactly 1 to N. | As strict, but for one gap: a reservation that counts twice leaves a hole in the numbers only if a later parcel, or its own label, shows it. |
| `faults/backups.py` | The restore became a context manager. | The same reads and checks. |
| `http/api.py` | A status may match OpenAPI's `default`. | As strict for the paths that have no default. For the others, the body must still be an error's. |
| Three tests in `security`, and the fuzzer of HTTP | They use new constructors. | The same checks. |

## Lost files, failure domains and refills (cd9592db, ed61ee31, 24dac278, a7b07e3f, b20e53dd)
A model that wrote none of them read each test that they changed. These verdicts are model-made.

| test | change | verdict |
| --- | --- | --- |
| `append` in `tests/cases/kit/hosts.py` | Retries of one ID send the same data. | The old one was wrong, since it reused an ID. Limits and verdicts are the same, and so are the two cases that left `expected-failures`. |
| `FullLaggard.KeepsItsCopyUntilATrimPassesItsLastRecord` | Four stories replace it. | It demanded the opposite of the new rule. But its successors had dropped two checks: that a loop which waits stores no less, and that one which has healed isn't full. Both are back. The scene with a hold on every shard is left to `lagging-full-replica-with-holds-frees-nothing`. |
| The log's rig, and `AMissingFileShortensOnlyItsOwnShards` | The first boot must fail, and the rig then permits the cut. | Stricter. The permit lasts for one boot, and the old expectations stand. |
| The index's rig | It removes the manifest and reboots, as the index used to. | As strict about finding damage. The removal is now the loop's, so only stories test it. |
| The mutation `a-replica-is-removed-before-others-hold-the-log` | It follows the new text. | The same mutation. |
| The random runs | New faults and shared domains shift the seeds. | They only add. |
| `mislay_files` | It spares segments begun in the last 1.1 s, always waits that long first, and picks no file of zeros. | Weaker than its first form, which had found a real loss. That is beyond f faults, and 0.3.0 had no such test. The loss is listed, but its case has only the flipped bit, and not the missing segment. Undo this with the fix. |

## The window of request IDs, and readers behind a forgetting (abc75b51, cac8a2cb, b3e16e8b, a9a63808, 92d0d544)
A model that wrote none of them read the changes to their tests. These verdicts are model-made, and by reading unless they say otherwise.

| test | change | verdict |
| --- | --- | --- |
| Stories and cases that demanded an ID right after its trim | They demand a refusal, forget the tag first, or went with their code. | The new rule demands that. The three rewritten cases are stricter, since they add a restart and a rebuild. |
| The random runs | Three seeds in four have a window, of 50 ms to 3 s. | Stricter. Over 400 seeds the checker reported 25 early reuses if the leader kept no window, and 10 if it kept half. Three seeds failed if a release after a forgetting freed IDs at once (all run). The window's length isn't judged in a seed that skews a sequencer's clock. They had missed that a full disk ended the window. |
| Both checkers | They allow `trimmed` behind a forgetting, and a forgetting that comes later. | The rules demand that. Both now also report a skipped forgotten record and an early reuse. The second no longer demands that a forgotten tag takes its IDs if it has had a release. |
| `append-token-cannot-start-after-a-forgetting` | It wasn't changed. | It had become empty, since its 35 s were shorter than the window, and nothing was forgotten. It now sets no window, waits 18 s for a pass, and passes (run). |
| `test_dates.py` | Two tests went, in which a repeat was told that it was too old. | Weaker, since nothing then tested the limit of 10 s on a new date in TypeScript or C++. A new test does so for every client, and passes (run). |
| `OnlyTheReleasedTagsSlowAppendsAreRefused`, `outlast_a_forgetting` and `forgetting-refuses-a-live-workflows-signal` | A slow append must land only while no forgetting has passed its date. | The rule allows that, and by default a call has longer than before. |
| `test_late_requests.py` | Undated attempts get `unavailable`, and one with a new ID may land. | As strict, since the tests of repeats still demand an unchanged tail. |
| `SteadySignalsKeepNeitherAStartNorAHandOverOut` | The hand-over must exist, and needn't be last. | The old demand was wrong, since a signal runs beside it. |
| The dispatcher's rig | It takes a refusal that says "appended before" for a sent signal. | The rule causes that refusal, but the excuse depends on a message's wording. |
| The followers' stories, `test_long_reads.py` and the cases of unused tags | An unused tag now fails behind a forgetting. | The rule demands that. Reads from 0, from the point, and of held or marked tags must still work. |
| `sdk-erase-takes-later-record` | Its successor spares a later record only after an `upto` or a failure. | The old one demanded an order between overlapping calls, which isn't promised. |
| `AnUndatedResultEndsAWorkflowIfTheEarliestSdksMayHaveWrittenIt` | It went with its code. | This is a change of behaviour: release 0.2.0's plain result no longer ends a newer workflow. |
| The index's model, and the test of forks | They compare the wider hash, and gain a slow lookup. | Stricter. |

That reader also changed a story, and nobody else has read the change. `TheWindowOnASmallDisk` demanded that a disk which IDs had filled took appends again within 20 s.
It now demands that no repeat lands meanwhile, and that appends resume after the window. The mutation of the engine's `is_timely` went, since that story no longer reaches it.

## Admission, and the other readers' own changes (7e8b95c0, e91b51e9, eb29fde3, 24a85328, f4acf58e, 38a17392, 897246cf, ca007915, 961ee817)
A model that wrote none of them read the changes to their tests. These verdicts are model-made, and come from reading unless they say that something was run.

| test | change | verdict |
| --- | --- | --- |
| `RoomyTenants.TakeTurnsAtAShard...` | Its shard has a limited speed, and its first appends are delayed and not lost. | Weaker. With the old steps, 1,779 of the flood's 2,000 appends now end before the quiet tenant's last, where the limit was 500 (run). That one takes 37 ms, so the old steps are back as a story that bounds its time. The changed story fails for 2 of 60 seeds. |
| `backlog_test.cc` | It tests the new window and backlog with the old workloads. | As strict, now that 936b163b bounds each call's time in flight again. |
| `CallsThatWereRefusedAsOverloadedEndOnceEach`, `ColdFlood` and two timed cases of floods | It awaits fewer repeats, a setup moved, and the cases pass a long `--timeout`. | As strict: no check changed. But `metalog bench --burst-rate` now exits with 0 after any failed call, and not only after timeouts. |
| `Ageing.StopsWhileNoEngineGetsAFence` and its case | Their engines are really cut off. | The rule of whole fences demands it, and the old steps now demand ageing. Only the case has engines that still reach a sequencer. |
| `random-sagas-keep-the-books` | A declined step may be undone if it has two claims. | The new rule demands it. The case doesn't require that undo, but the stories of undos do. |
| The twins' counts of records | They leave out claims and `untaken`. | Claims demand it. Python's is stricter, since it names each record. |
| The renewal of locks | The lease doubles until it is renewed twice. | As strict, and a stall no longer fails it. |
| The tests of queues, and of a reducer that fails halfway | They allow for a lost answer. | Weaker, within what queues promise. Nothing bounds how many jobs are leased to nobody, and one conflict's outcome isn't checked. |
| `a signal that is sent again after a trim counts once` | It no longer checks that the repeat became a record. | Weaker, and not repaired. Storage may now refuse the repeat, so the case can pass without the SDKs' own check for repeated signals. This reader found no other test that aims at that check. |
| `TheWindowOnASmallDisk`, and a mutation | Appends resume after the window, and not within 20 s. | The new rule demands it, and it is stricter about repeats. The engine's `is_timely` is left without a test. |
| `append-token-cannot-start-after-a-forgetting` | It has no window, and waits for 18 s and not 35. | Stricter, since it forgets something again. |

## Recovery, repair and released tags (0d74e122, 9b044bd0, c5d5a271, 8bacca72, 75c7ad37, a372970d, 035586bf)
A model that wrote none of them read the changes to their tests, and those that came with the index's parity and the window of pulls. These verdicts are model-made, and come from reading.

| test | change | verdict |
| --- | --- | --- |
| The random step that sets files aside | It no longer spares the last second, and may take the anchors. | Stricter. |
| `LogSpace.ASmallLogStaysSmall`, and the log's rig | They allow writes, and await the job that seals the old tail. | As strict, with the same limit. |
| `FaultyPeer.AHoldOnAnotherTagsRecord...` | It sends its release twice in the same 2 s. | As strict, since the first answer may ask for that. |
| `FullLaggard.HealsThoughItLosesPower...` | A boot after the 40th may end its refill before the power fails. | As strict. That loop must still have healed. |
| Four stories of `LostFiles`, and `AMissingFileShortensOnlyItsOwnShards` | They lose the table's copy too. | The repair demands it. They assert the same, and new stories have the old faults. |
| `cut-at-a-hole-trusts-an-unscrubbed-peer` and `damaged-chunk-on-every-sequencer` | They wait for what the new rules do. | The verdicts are unchanged. The first is now skipped if the repair never ends, which `LostFiles` would notice. |
| `LateCopies`, `refused-append-lands-after-a-release` and the checkers | Only a forgetting past its release makes a tag new. | The rule demands it. The checker of repeats is stricter, since it no longer excuses released tags. |
| Tests that write a workflow's result | They mark it. | As strict, and a new test demands the refusal of an unmarked one. |
| The state's property test and fuzzer, and the loops of `tests/faults` | They load any cluster version, and share one loop. | As strict. No limit, seed or fault changed. |
| Tests of a lost index | They damage the parity or the manifest's second copy too. | The mending demands it. `one-failed-read-discards-a-trimmed-log` now passes by the second attempt at the manifest, so only the `BadReads` stories reach the wait. |
| `CatchingUp.ALoopsShardsTakeTurns` | It allows four pages of half the size, on a slow link. | The window demands it. This story no longer bounds what is in flight on a fast link. |

## The tests of undos, keys and quotas
These were read against 632f17e7 by a model that had changed none of them.

| test | change | verdict |
| --- | --- | --- |
| The cancels of `test_dispatched_property.py` | A run after the cancel may call what was claimed before the first such run began. | The old check was wrong, since the claim of a run that is under way may land after the cancel. Stricter about stops, which no longer count as claims. |
| Calls that hang, and their undo | The undo is refused while they hang, and follows once they end. | The new rule demands it. Stricter, since it also checks the books. |
| The erasures in the fault run of keys | A plain erasure is tried first, and then the key's own. | As strict: after either succeeds, the key must read as new. |
| A repeated clearing, and a repeat whose record was trimmed | They expect a later `upto`, and a `TerminalError`. | As strict, under the new rules. |
| Transactions whose engine freezes | The sweep covers 8 ms and not 5. | Stricter. |
| `workflow_faults.py` and the notes' fuzzer | They gain limits, schedules and restarts. | As strict for what they had. |
| `one-tenant-fills-the-disks` | The tenant has a quota, and the refusal must name it. | It asks another question. Without a quota a tenant can still fill the disks, and no case shows that any more. |
| `flood-outlasts-its-cause` | No shard may fail over. | Stricter. |
| A mutation, the quotas' story of the reserve, and the old snapshots | They follow a rename, the marked result and a new field. | As strict. |

The same model's own changes are in [tests-under-stalls](tests-under-stalls.md#a-second-search).

## Two failures of fixed seeds
| test | change | verdict |
| --- | --- | --- |
| `SlowMachines.StallsAllOver...` | Its limit of 2 applies to the mean of four seeds, and not to one. | The test was wrong: 2 of 12 seeds exceeded it, both before and after the changes under which it failed, with means of 1.53 and 1.58. Without the rules that it guards, the mean is 4.41 (all simulated). It doesn't notice the loss of the rule on late answers alone. A second model read the change. |
| `sim_seeds_beyond_f` | Seed 344 was left out for a while, and a story of its bug was expected to fail. | The test was right. [The bug is fixed](window-of-request-ids.md#a-trim-that-overtakes-a-release), and the seed is back. |

## Margins against a slow machine (1796e316, 71001e1b, 0b6c272c)
[The reasons](tests-under-stalls.md#a-third-search). Another model read these changes.

| test | change | verdict |
| --- | --- | --- |
| Five cases in which a crowd locks others out | The bystander's call has 10 s, and not 1 or 3. | `tokenless-connections-lock-out-http` was weaker, since its silent connections expire after 10 s. It now has 5 s. The other crowds never expire. |
| `signal-ids-crowd-out-a-checkpoints-state` | A workflow that hangs gives no verdict. | Slightly weaker. `test_the_ids_of_signals_leave_a_checkpoint_room_for_its_state` covers the bug. |
| `scrub-forgets-damage` | A scrub that leaves the first block gives no verdict. | Slightly weaker. `Scrub.ForgetsNoneOfManyBadBlocks` covers the bug. |
| The rest | They wait for conditions. | As strict. |

## The simulator's guard against endless loops
It gave a seed 120 s on a core, also for both runs of `--twice`. Seed 100009 takes 1.5 s in the plain build and 37 s under the sanitizers, and passes in both (measured).
Beside the other stages of CI its two runs passed that limit once, so the verdict depended on the machine's speed. The guard is now 900 s. No seed, workload or simulated deadline changed.

## The audit's erasure and blocking read
Two seeds failed in release 0.4.0 through faults of the audit. With only these changes to that release, both pass.

- In seed 96036945, an abandoned append landed after the audit's erasure, which rightly spared it. If the tag has a later record, the audit now erases again before it searches the disks.
- In seed 96023336, the audit's append ended in doubt and made no record, so its reader rightly slept. The audit now appends again with a new ID. The reader must still wake, and get at most one record for each ID.

## Read-backs, packing, announced forgettings and errands (2f166a1c to c58346b2)
A model that wrote none of these changes read them.

| test | change | verdict |
| --- | --- | --- |
| The simulator's ruin of segments | It spares no further copy during a move, but lets a move's reading end first. | Stricter, but for damage during that reading. |
| The simulator's interrupted moves | They gain a step, which shifts that phase's draws. | As strict. CI's seeds find all four of the phase's mutations. |
| `AllFull.*` | They run at cluster version 1, since packing replaces that refill. | Looser. `AllFullAndPacking.*` covers version 2, but not that refills take turns. |
| `Trimming.ForgettingDoesNotTurn...`, `Releases.AloneFree...` | Both expected their bugs. | As strict. |
| `RandomBackups` | A backup may fall between a forgetting's announcement and its entry, and the restored cluster must order just that forgetting. | As strict. |
| `CutOffFromAFunction.*` | No partition may move, and all workflows must end during the fault. | Stricter. |
| `firm_replays` | A replay's void tail begins at the first timeout among its last polls. | Looser, as the fix requires. |
| `test_a_tag_that_has_lost_records...` | It accepts either of two messages. | Weaker. |
| Three stories of `ObjectLosses` | They used only an engine that had seen the queue's value. | Weaker, and that [hid a bug](bugs/state/deleted-queue-redelivers-through-a-second-engine.md). Two use the second engine again, with 10 s for a take that now waits 6 s. |

## A backlog that is over its quota (e4c3fd2d, 7cc69abe)
`first-dead-letter-stops-a-full-queue` needs a tenant whose backlog is 8% over its quota. Its finder made that by putting jobs past the quota, and that step now fails as `disk_full`.
The refusal is meant: [jobs that used the reserve](bugs/state/producers-fill-a-queue-past-all-takes.md) left no room for any take, so they get none of it now.

The case was first changed to a smaller backlog, with a held note that took the tenant over its quota. That still showed the bug on 0.4.0, but the backlog alone was no longer over the quota.
It now has the finder's 75 jobs again, and lowers the quota once they are put. From there on it is the finder's script. It fails on 0.4.0, with 2 jobs of 75 settled, and passes now.

## Old holds, late witnesses and further tags (2f166a1c to b5cfd28e)
A model that wrote none of these changes read them.

| test | change | verdict |
| --- | --- | --- |
| The checker's `--finalized-at`, and `load.py` | A hold from before the finalizing may keep its tag's earlier give-ups. | Looser, but only in an upgrade from 0.4.0, and only below the give-up's point. It excuses [that release's own bug](bugs/lifetime/old-give-up-cuts-a-new-hold.md). |
| The history's recorder | An erasure that is surely refused counts as not applied. | Stricter. |
| The simulator's disk | A test may have a bad sector end when it is overwritten. | As strict, since that is off by default. |
| `Links.AnOverloadedShardRefusesOneAtOnce` | It is now one of two, and the other has a quiet tenant. | As strict. |
| `Loop.AStopWaitsForTheHandOver` | It waits for the loop's boot. | As strict. |
| `cancel-of-many-groups-...`, `token-reaches-...` | A helper and the two tags moved into the kit. | As strict. |
| `fork-from-c-...` | The parent times the child. | Stricter, since it also sees a hang before the child's first statement. |
| `first-dead-letter-stops-a-full-queue` | It has its finder's backlog again. | As strict as its finder's. |
| Transactions whose engine freezes | The step is 20 µs and not 100. | Stricter. |
| `AnIdThatAFurtherTagHadYetToCopy` | It has 12 variants, a forgetting and a restart, and checks that the ID is freed. | Stricter, but its last check is up to 3 s before the window's end and not 100 ms. The old form passes too, at 8df67a6e. |
| `LastChunksLostBesideStalledWitnesses` | The witnesses' messages are dropped for an hour, and not held. | As strict. It is still expected to fail. |
| `sim_seeds_within_f` | Seed 344 must pass again. | Stricter. |
| `QuotasBesideADeadShard`, `test_workflow_limits.py` | They gain a helper, and a call's time. | As strict. |
| The new cases | Each equals its finder's script. | As strict. |

## Stories that came back
A further model found that two changes had dropped checks. The wider `AnIdThatAFurtherTagHadYetToCopy` had lost the plain trim without a restart, and the window's last 100 ms. And 890af337 had deleted two stories of `Releases` that still held in part or whole. All are back, but for the half that is [an open bug](bugs/records/repeat-kept-by-a-further-tag-is-told-conflict.md).

## The panel of witnesses

| test | change | why |
| --- | --- | --- |
| `LastChunksLost*`, `AwaitedWitnesses` | They run at cluster version 2, unchanged. `LostChunks*` and `DeadSet` tell the same faults at version 3, and check every acknowledged number. | The cluster now goes on where it halted. |
| `LastChunksLostBesideStalledWitnesses` | It is deleted. | It expected the renumbering. |
| `ManyStarts`, `CutOffStorage` | Storage only witnesses, and isn't down. | An election by all needs witnesses. |
| `Hubs`, `ManyStorageLoops`, `Growth` | They allow the leader nine witnesses as peers. A new story checks that number. | Witnesses answer directly. |
| `MostShardsDown` | It removes the two dead nodes before it appends. | Looser: that is a [price of the rule](panel-of-witnesses.md#what-it-gives-up). |
| `OneSequencer.TheWordOfTwoOld...`, `LaterErasuresOfOneSequencer.AreInDoubtIf...` | The first loses more than witnesses keep, and the second first keeps their answers back. | Otherwise the loss is mended. |
| `Rule4RepliesEchoTheBoot` | The candidate hears its witnesses. | It couldn't go on to votes. |
| `LinksToAnOverloadedShard.OfAQuietTenant...` | Any three of the five appends may be taken. | They can overtake each other, and 0.5.0 fails the old form with story seed 3. |
| `loops-that-are-no-witnesses-...`, `shards-without-a-witness-...`, `small-cluster-gives-...`, `status-hides-the-wait-...` | The first two demand every record with the old folders too. The third awaits no halt, and the fourth no leader. | The loss is mended, and the election itself waits. |
| `test_excuse.py` | Three sequencers take an excuse for a witness, but none for a metalog that names one sequencer. | They took none before. |

## Restores, and the end of the first cluster version
`newer-backup-misses-an-older-restores-erasure` now accepts a restore that refuses and says why. It still demands that the data stays erased.


| test | change | why |
| --- | --- | --- |
| The stories that wrote at version 1, and six cases that mixed 0.4.0 with this release or went back to it | They are deleted. The archives and the other cases of 0.4.0 check the readers. | [Nothing is served at that version](what-a-restore-keeps.md). |
| `AllFull` | An option turns packing off, with the same checks. | Version 1 used to do that. |
| `LeftOut`, `left-out-node-shows-an-erasure-that-was-taken-back` | The other storage folders are wiped too. | Their scene needs an erasure to be lost. |
| The rig of the backup's stories | It waits 10 ms before restored nodes boot. | A message of the old history reached a restored sequencer, which no real restore is quick enough for. |
| `restore-trusts-old-metalogs-...`, `a-start-hides-old-folders-...` | The data must stay erased. | Stricter: a warning used to pass. |
| `engine-that-missed-...`, `deposed-leaders-erasures-win-...`, and three more of 0.4.0 | They upgrade with a full stop, or by the restore. | This release doesn't serve beside 0.4.0. |
| Four cases of [refusals](../docs/limits.md#refusals-that-no-cluster-can-avoid) | They expect the refusal. | They asked for what no server can do. |
| `AWorkflowThatWasErasedUnread...` | It awaits the start before it erases. | The start could be ordered after the erasure. |
| `upgrade_faults.py` | It no longer excuses the holds of 0.4.0. | Stricter. |

## A second reading of the changes since 0.5.0
A model that wrote none of these changes read them against 0.5.0. It ran nothing.

### These ask less than before

| test | verdict |
| --- | --- |
| `MostShardsDown` | It asks less, since the product does less. A shard that had lost two replicas for good took appends again by itself, and now an operator must remove the dead nodes. The new checks of the rebuild and of the status don't replace that. |
| `old-primary-pushes-into-a-restored-follower` | The verdict is the same, and the scene is easier: the old sequencers are paused while the restored cluster starts. Without that they can halt its storage. That halt is new, and this case no longer shows it. |
| `lose_newest_entries` in the random runs | It is new, so it asks no less than 0.5.0 did. But it was narrowed after it had stopped 2 of 15,000 seeds, and the system wasn't mended. It now skips every loss that has a storage node's registration, so the random runs don't check that such a loss gives no wrong answer either. |
| The 12 entries of `tests/cases/limits` | They were expected failures, so CI checks more than it did. But they aren't fixed: as written they still fail, with a lost refund or a charge after a cancel among them. Eleven flags take the way that the manual advises. That of `checkpoints-keep-a-cancel-...` only removes the checkpoints. |
| `damaged-newest-block-...`, `forgetting-misses-a-released-tag`, `old-forgetting-stops-a-reader`, `old-clusters-forged-tag-...` | These were expected failures too, and now demand the refusal that they used to reject. Each checks its refusal exactly, but the first takes the word "damaged" anywhere in the logs for the reason, and its control has 60 s where it had 30. Its later wait for the engine is sound, since the first answer must still be 503. |
| `Floods` | The count of epochs is new since 0.5.0. It covered two stories, and a5b730cc left it only in the flood of links. So `AQuietTenantWithAnEngineOfItsOwn...` may cost a shard its primary, as it could in 0.5.0. The bounds on latency are unchanged. |
| `LastChunksLostBesideStalledWitnesses` | It recorded a renumbering that a cluster at version 2 can still suffer, and nothing records that now. At version 3, `HaveNoAcknowledgedCutWhileTheWitnessesStall` asks more. |
| `ManyStarts`, `CutOffStorage` | They ask less: the sequencers used to elect a leader with all storage down, and no longer can. |
| `FullDisks.ThatTheIndexHelpedToFill...` | A refusal may pass ten times where it could pass once, though three was the most that was seen. A lasting refusal and the trim's help are still demanded. |
| `OfAQuietTenantAreTakenUpToABound` | It asks slightly less, and rightly: exactly three must be taken, and nothing promises which. |
| `test_a_token_gets_no_key_that_outlasts_it` | An old token that got the new secret's key would still fail it. It no longer checks that the old token's keys stay the same through the rotation. |
| `AGatewaysTimeoutFreesAPlace...` | It no longer forbids a revocation, which is now the rule. It still checks when the place is freed. |
| The signals of `workflow_faults.py` and of the dispatcher's rig | They accept the new `id_reused` of a forgotten workflow. The first does so only for the last payment. The rig does so after any forgetting, which is wider than it needs. |

### These ask as much, or more

| test | verdict |
| --- | --- |
| `FeedTest` | It only commits version 2 first, since no fence passes before that. No check changed. |
| The fixtures' `functions resume` | The checks are the same, and a restored backup of any release now begins paused. One test also resumes after a plain start, so only `test_the_saved_tables_are_read` would notice a pause there. |
| `a-start-hides-old-folders-...` | It is stricter: the data must stay erased. The 400 appends keep the folders too old for the witnesses to mend, so the scene survives. |
| `loops-that-are-no-witnesses-...`, `shards-without-a-witness-...` | They are stricter: every record must be there with the old folders too. |
| `small-cluster-gives-...`, `status-hides-the-wait-...` | Only a precondition changed, and the verdicts are the same. |
| The three tests of unrecordable results | They follow the new rule, and name the exact calls or the error. `test_workflows.py` no longer checks that the history stays empty, since the failure is now recorded. |
| `random-sagas-keep-the-books` | Without `--stops` its checks are the same. With it, a stopped saga needn't close, and its books must still balance. CI doesn't pass that flag. |
| `closed-till-leaves-no-signal` | `signal-after-the-last-poll-stays-untaken --safe` has the same workflow, scene and verdict, and CI runs it. |
| The cases that set `retention.chosen_ids=0` | They need an ID to be free again, and their verdicts are the same. They no longer run at the default. |

### The sentences of `docs/promises.md`
- **Weaker:** "Only the lengths of the windows" has a second window that depends on a clock, and a conflict's outcome may now be `unknown`. Both come with a new protection.
- **Stronger, but too wide:** the paragraph on lost entries holds only at cluster version 3. Until an upgrade is finalized, stalled witnesses can still let a number be given out twice. And the cluster stops not only if the entries are too many, but also if they have a witness's registration.
- **Unchanged, and still true within f:** the cluster keeps working. What `MostShardsDown` lost was beyond that promise.
- The sentences on cluster version 1 went with that version.

## With tag pages and the scheduler
A model that wrote none of them read these changes. They ask less than before:

| test | what changed |
| --- | --- |
| Garbled random runs | Pages' answers aren't compared with the log, since garbled replicas differ. The first version of that also dropped the older checks of short paths, which are back. |
| `IndexCost.MemoryAndDiskForEachPostingAreBounded` | Tags of one record may take 3.2 bytes and not 2.5, for the filter of IDs. |
| `inner-start-after-a-forgetting-does-nothing` | An error that names the shipment passes, where the order had to end. A silent `None` no longer does. |
| `LongWorkflows.*` | They went with the live records, and allowed a replay no disk read. The story of pages allows 4. |
| `IntakeTest.SlowTurnsKeepNoRequestForLong`, `BackgroundWorkDoesNotStarveALine` | They went with the old rules. `ALineIsBounded` bounds a line's length, and nothing bounds its wait. |
| Four stories of `TenantLoads`, now `TenantShares` | They keep their limits, but skip the first 3 s. |
| `test_cores.py` | Another `--cores` for an existing cluster gets a note, and no error. |
| The recorder | It accepts `id_reused` for a forgotten workflow's signal, as the manual does. |
| Random runs | Most draw tiny caches, so those with 1 MiB of recent log fell from a third to an eighth. |

`queued-scrub-passes-for-a-hung-disk` and `rebuild-with-held-records-never-ends` add garbage so that a pass starts, and assert the same.
The story of a failover's reads was once cut from 23 records to 21, after it gave 4.67 reads against its limit of 4. It has 23 again.

The random runs' audit [no longer demands a trim](bugs-found-by-simulation.md#two-stalls-in-100000-seeds-of-060) from a new leader while all its sets of witnesses are down. It demands it once they are back.

## Covered cases that had gone stale
Running the `covered` cases as a set showed four whose scenes the product no longer allows. The model that changed them wrote none of the product.

| case | change | verdict |
| --- | --- | --- |
| `held-records-stop-a-rebuild-that-fits`, `rebuild-of-held-records-fills-a-node` | They fill and trim in parts of 25 MiB, since a pass now leaves a larger held stretch in the log. | As strict: the same records end in the held files, and the verdicts are unchanged. |
| `restarted-leader-that-misses-storage-stays` | The cut-off sequencer needn't win an election. | Without witnesses it can't. The cluster must still serve after each of the 30 restarts. |
| `sequencer-restarts-lock-storage-out` | It is deleted. | No sequencer is elected while storage is down, so it hung. `ManyStarts.LockNoStorageNodeOut` has the scene that is left. |

`WarmPages.TheyMoveWithTheShard` now drops `PullPages` during its sample, with the same bound. That is as strict: the new primary must have had its pages before, and only the next successor's copy no longer counts as a resume's reads.

## With loans, batches and the standby
The recorder's rules and the drivers were changed by the model that ran them. [Another has since read](#the-recorder-before-the-last-check) the recorder's.

| test | change | verdict |
| --- | --- | --- |
| The recorder's `retention.age` | A record of the benchmark, whose time the auditor skips, ages from the cut of the last record that the auditor has read before it. | Looser by the gap between those cuts. The old rule took the moment at which the record was first seen, so it blamed a trim that came 3.16 s after the cut, under an age of 3 s (seed 12029). |
| The recorder's `retention.size` | It compares estimated bytes, and not counts. | It keeps its 70%, and still catches the planted trim. Large records no longer count as small ones. |
| The recorder's restored scans | A later page's `after` is capped at the backup's tail, as its `upto` was. | The dispatchers append to a restored log, so such a position is valid (seed 12004). |
| The recorder's limits | Half of the runs have limits of 24 and 16, in place of 4 and 3. | The rule is the same. Those runs are at their limit only in floods, and only they get loans. |
| The recorder's restores of points | It accepts a refusal for the sake of erasures, if a backup was restored during the run. | Looser. The manual allows that refusal, but the rule doesn't check that it was needed (seed 11071). |
| The drivers of `test_dispatched_property.py` | They drop what a round saw if the same run begins it again. | A cancel before the first step makes a run do so. Seed 9 failed in 19 of 24 runs on busy cores, and then in none of 12. The calls of every beginning are still checked. |

A model that wrote none of the following changes read them.

| test | change | verdict |
| --- | --- | --- |
| `Requests.WhileStorageIsSlowAFloodWaits...` | Storage is slow by its own work, and not by long turns. | It asserts the same, but of an easier scene. Nothing now checks that a lone flood waits when a young loop lacks its core, and the product no longer slows it there. |
| `CatchingUp.YieldsToItsLoopsUsers...`, `Background.YieldsOnly...` | The floor went to a quarter, and back to a tenth. | They are as they were. |
| `StopsGrowingAndKeepsEveryPointOfItsWindow` | It compares two peaks, and not two samples. | As strict, with the same ratio and spans. |
| `CopiesAnewWhenAnUnsweptPageOfErasuresIsLost` | The records are backed up before the erasures. | As strict: only the scene changed. |
| `CostlyPasses.TakeOnlyTheStretch...` | It releases the newest tags first. | The limits are the same, and the scene is easier: no plan can now be made of half the releases. |
| `test_releases.py` | The last workflows wait for their usual time before their signals. | It asserts the same, and loses one burst of signals at the very end. |

## The recorder before the last check
A model that wrote none of the product, nor these changes, read every change to the recorder's rules since it was added. Its verdicts are model-made.

| change | verdict |
| --- | --- |
| `retention.age` dates the benchmark's records by an earlier cut. | Sound, since times never fall along the log. A real run with an age of 3 s, judged as if that were 3.3 s, gave 356 breaches, so the rule still sees a tenth. |
| A restore of a point may be refused for erasures. | Too loose: it also accepted a damaged list of erasures, and any point. Now the point must be able to follow a backup that the run has restored, in that backup's life, and the cluster must start again. |
| `retention.size` weighs bytes, a restored scan's `after` is capped, a forgotten workflow's signal may get `id_reused`, and a planted stale state picks a replaced one. | Sound. |
| Batches of jobs, versions and the standby | They only add rules. |

The same model then changed these, after [tracing three runs](independent-check.md#three-runs-traced).

| test | change | verdict |
| --- | --- | --- |
| The recorder's wait for health | If `status` names a node that the run has replaced as being in the leader's file, the leader is restarted, as the message says. | As strict: any other name still fails, and so does that one if the restart doesn't help. |
| The recorder's end of faults | If the benchmark's held tags have taken half of a capacity, it releases them and trims, as the error says. | As strict: health, every workflow's end and each time of the schedules are still demanded, and the callers' own tags stay held. |
| The recorder's clean-up | It releases the benchmark's tags 500 at a time. | It asserts the same. |
| The recorder's rule for a signal that returns false | That is also right after `workflow/closed`, in a workflow that was drawn to close its signals. | As strict for all others. Those workflows get two further rules. |
| The recorder's new rule for `close_signals` | It may be told that there is no such workflow, if a forgetting may have passed that one's result. | The rule's first form allowed no such answer (seed 73100). A forgotten ID is new. |
| The clean-up's last append | With at most 2f storage nodes, the stopped one first comes back. | Stricter. That append timed out and was ignored. It landed after the auditor had gone, so a forced promotion showed a record that the checker lacked (seed 73302). |
| Two planted faults | Their victim must be the append that made the hold. | They once picked a `hold_if_new` that held nothing, and so spoiled nothing. |

A model that wrote none of those changes then read them. It ran none of them.

| change | verdict |
| --- | --- |
| The wait for health | It excuses no other name. It is slightly looser, since that restart would also cure a stall that the same leader had. |
| The end of faults | Slightly looser. It takes the error's word that held records have half of the room, and its trim could end an unrelated stall. It happens only with a capacity, and each time is counted as `L19`. |
| A signal that returns false, both changes to the clean-up, the planted faults and the refusal of a point | Sound. |
| The steps under a limit of 8 or more | The table omits this. Outside floods most now take 35 ms or less, so more use loans and fewer overlap. The floods last twice as long, and the rule is the same. |

## Cases whose own scenes failed
The model that changed these two wrote none of the product. Their verdicts and limits are the same.

| case | change | why |
| --- | --- | --- |
| `old-held-file-is-never-mended`, `old-held-file-gives-another-tags-records` | They watch the held file itself, and not all files with such a name. | A pass now has a scratch file that is named like one, so they stopped before their question. |

## With loans that the log ends
| test | change | verdict |
| --- | --- | --- |
| `RandomLoans` | A tenth of the calls begin up to 22 s late, and the simulated function reads its claim back as the SDKs do. | Stricter, with the same rule. |
| Three stories of `Loans` in `test_workflow_limits.py` | They tested the wall clocks' rule, which is gone. Six stories of late calls and claims replace them. | Stricter: in five of them the handler's clock shows nothing. |
| `ManyKeys.TheBidsAreBounded` | It allows 54 bids in place of 53, since a function now has a fourth pool. | As strict: limits still get 50. |

A model that wrote none of those three changes read them, and agrees. It also read these:

| test | verdict |
| --- | --- |
| The drivers of `test_dispatched_property.py` | Slightly looser. They drop what a round saw whenever its run begins it again, and don't check that a cancel caused that. A wrong call or result still fails. |
| The four covered cases that had gone stale | Sound. `restarted-leader-that-misses-storage-stays` demands service before each restart and after the last. |
| `WhileStorageIsSlow...` | The verdict above holds. Neither scene concerns an answer, only who waits. |
| `CostlyPasses.TakeOnlyTheStretch...` | Easier, as it says. Nothing bounds the room that is freed when the oldest tags are released first, which is the usual order. The story still demands that all is freed once all are released. |
| `test_deep_job.py` | Looser. The deep rate need only be below every rate that failed, which the search ensures by itself. Two new tests of the search give it real bounds. |

## A promotion that raced a kill
`test_a_handover_and_the_way_back_lose_nothing` killed a standby, and repeated `promote` until it was refused. On a busy machine the cluster then once said that it had stopped for a handover. The first `promote` must have come before the process had ended (reasoned), and it rightly asked the old site to stop.
The test now waits for the process, and expects the very first `promote` to be refused, which is stricter.
A model that didn't write the change has checked it.

## With one owner for a backup's place
A model that wrote none of these changes read them.

| test | change | verdict |
| --- | --- | --- |
| `ContinuousAfterARestore`, `ContinuousAfterFoldersArePutBack` and `test_continuous_backup.py` | They take the place over. | As strict. `Owners` and `test_standby.py` demand the refusal without that. |
| `ErasuresReachTheOldLifeOrRefuseIt` | It no longer demands a sweep of the old life. | That sweep is gone. Two new stories demand that the life is deleted, with all its erased bytes, but only after `sweep`. |
| `FillsNoLostPointWithOtherRecords` | It no longer demands that there is one life. | Its verdict is the same. Its scene is now that of a new life, since no other history can write into the old one. |
| `SweepsOnlyOnceInItsInterval`, `HostThatWasDownJoinsAtThePromotionsPoint` | Their scenes wait for a point, or find it by its time. | As strict. |
| `FolderKeepsTheContract`, the simulated standby, `test_standby.py` | They have further checks. | Stricter. |
| `test_trouble.py` | A trim with one witness left is told that it can't be confirmed. | The rule has changed. The trim must still show. |
| The recorder | It passes `--take-over` and `--same-names`, and accepts that `--upto` refuses to choose between two histories. | The last was looser, since that point then went unjudged. It now restores the point that the refusal names for the real history. |

## With a copy's signals, the log's clock and a refused restore
A model that wrote none of these changes read them.

| test | change | verdict |
| --- | --- | --- |
| `Copies.KeepSignalsClosedThatWereClosedAfterTheCut` | Its closing now says `from_outside`. Its old history is a new test's, which expects an open copy. | The rule has changed, and four tests pin it exactly. But two histories are no longer kept closed, and no test has them: an operator closed the signals with 0.6.0 before the workflow's own closing, or did so after it, which writes no second record. Their copies take signals until they get to that closing (read, not run). |
| `test_closed_signals.py` | The closing's record must also say `from_outside`. | As strict. It still compares the whole record. |
| `test_every_route.py` | The four routes that change a schedule may also append to `$workflows/clock`. | Looser by just the tag that they now need. A refused call must still write nothing. No row lists by idle time, so nothing here checks what that appends for a token that may only read. |
| The recorder | After a refused `--upto`, it restores the point of the real history. | Stricter than passing over the refusal. A refusal that names no such point still goes unjudged. |

Four runs of the recorder with restores and a continuous backup had no breach. The three that were traced never met that refusal, since the recorder restores the later point first, and two of them restored no point of the continuous backup at all.
A fifth run took the earlier point first, to force the refusal. The recorder found the point in its text, and restored it. That run then reported breaches. The point lay in the history that the first restore had begun, which the judge takes for the original one, so they are probably false (reasoned). So the branch works, but no run has yet judged a point through it.

## The recorder's points
A tester who wrote none of the product made these changes. A later section has a second reading.

| the recorder | now |
| --- | --- |
| It passed with no point restored, if the one that it drew had expired. | It draws among the whole points, and fails if there is none. The restored clusters expire nothing. |
| It accepted a refusal for erasures, or for an abandoned history, after any earlier restore. | It accepts only the second, for a point that is abandoned, and restores the point that the refusal names. |
| It always went back, with `--upto`, and never compared the point with what it had asked for. | It goes either way, with `--upto`, `--at` or `--point`, and compares. The log must be of no later time than the point. |
| It passed with no single backup restored, if the faults had let none end. | It takes one afterwards. |

It could also restore a point of the history that its own first restore had begun, and judge that as the original. It no longer does, and the points of abandoned histories have shown no breach.

## The watchdog of simulated tests
CI runs the sanitized simulated tests at idle priority, beside the other suites. On a busy machine five of them were ended after 1,800 s, since they had had next to no processor. On a quiet one they all passed, and the longest took 1,087 s. So `ctest` now waits for 3,600 s. They read no real clock, and their seeds, faults and simulated limits are unchanged. A model that didn't write the change has read it, and found nothing else in it.

## With commands that wait for their witnesses
A model that wrote none of these changes read them, and ran nothing.

| test | verdict |
| --- | --- |
| The simulator's audit | Weaker. It lets a trim stay unconfirmed while witnesses are lacking. That is the new rule, and an earlier reader called it as strict as that rule allows. |
| The recorder's restores | Weaker. It accepted a refused `--upto` without checking that a history had been abandoned, and counted P17 as met if the refusal named no point. |
| `docs/promises.md` | A command's outcome may now be unknown, and one that wasn't confirmed may vanish. Before, such a command was confirmed, and could vanish all the same. |

`upgrade_faults.py` waited for a new cluster version, so it failed for a release that brings none. With `--same-version` it leaves out the finalizing, and fails if an upgrade is pending. Without that flag, as in CI, it checks what it did. From 0.6.0 it then passed once with workflows and once without.

## Repeats that waited for each other
With 2 s for each write, seed 7200161 had eight appends refused as `overloaded`. The scene repeated them one after another, at about 7 s each, under one deadline of 60 s, so the last four were never repeated at all. It now repeats them side by side, with the same deadline. That seed passes with only this change.

## A second reading of the recorder's points, the slow disks and the late sleeps
A model that wrote none of these changes read them. Its verdicts are reasoned, and it planted no bug.

| change | verdict |
| --- | --- |
| The recorder's points (9d3982b5) | Stricter on the whole: it can't pass with nothing restored, it compares the point with what it asked for, and it excuses no refusal for erasures. It is looser in two ways. Its points may now lie anywhere in the last three quarters, so a run with `keep` no longer always restores one of the last 20 records. And after a fault's restore it leaves out the abandoned points, for which a refusal used to be judged. Its excuse `is_hidden` accepts any earlier point at all, so it would have passed the bug of the fast clock, had it asked by time with wrong clocks. |
| The scene of slow disks (09bbbd39) | As strict in what it demands. The appends, the deadline and the accepted errors are the same, and an `overloaded` after the deadline still fails. It is easier on a slow system, which no longer has to serve eight repeats one after another within 60 s, but no promise says that. Neither version bounds how late an accepted repeat ends, beyond its own 60 s. |
| The property test's oracle (48b65fb7) | Stricter for replays that a run has given up, which it used to drop and now compares. It is looser by one outcome for each round of a run's last replay. |

The oracle's excuse is narrow where it matters: it takes only the last outcome, only a sleep's, only if that ran out after the cancel, and only if a signal, a child, a patch or a wait whose signal had preceded the cancel followed it. All before it is still compared, and the effects are still judged. But it is wider than the SDK's rule in three ways:

- It doesn't ask that a step was unfinished when the sleep ran out. A run that wrongly ended such a sleep with no work beside it, and then stopped, would be excused.
- It takes a wait for one that is in time if any signal of that event preceded the cancel, even one that an earlier wait has taken.
- `begun` spans all replays of a run, so the follower may be another replay's.

So it isn't as narrow as it could be. Each of these hides only a sleep's end that nothing else was seen after. The first is worth closing, by the claims in the history.

## With take-overs, lists of restarts and safe stops
A model that wrote none of these changes read them. It ran the three cases of false lists, and they passed.

| test | verdict |
| --- | --- |
| `Owners.PlaceCanGoBackToTheRowThatItHasLeft`, and the take-over in `test_standby.py` (11104567) | As strict under the new rule. They demanded that the replaced site serves on, and now that it refuses, and the story demands that of the other site too. Neither checks any longer that records which a site took while it lacked the place reach the backup afterwards, which can still happen if it couldn't read the bucket. |
| `false-list-names-anothers-trimmed-tag` (51e7f6e3) | As strict for what a tenant can do today, and it now demands that the erasure says nothing. But its list is refused, so it no longer tries an erasure beside such a list from release 0.6.0. The fix doesn't change that erasure. |
| `false-copy-keeps-anothers-tag-from-erasure`, `false-restart-list-has-anothers-workflow-erased` (51e7f6e3) | As strict. The root token writes the same unsealed records, and the verdicts are unchanged. |
| `safe-to-stop-beside-a-failing-witness` (04fac1ea) | Stricter. The fault is wider, and a status that calls the node unsafe must also fail its check and name the witness. |
| `damaged-old-object-goes-unnoticed` (8a6bb3db) | The script is unchanged, with its 12 s. What its first lines call right is weaker: with the defaults, that was half an hour, and is now three quarters of `keep`. The fix meets only the new wording. |

## A second reading of the rates' story and of the cancel that comes too late
A model that wrote neither change read them. Its verdicts are reasoned, and it planted no bug.

| change | verdict |
| --- | --- |
| The cold start's story (bf7fde77) | Stricter. The scene is the same, and a second may now hold 16 starts, where it could hold 25. |
| The drawn orders' cancel (80e6f287) | As strict for each cancel that is accepted, and an order that had ended now has its books judged, where the case used to give no verdict. It is looser in one way: it believes a cancel that returns false. If that were wrong, the order would be counted as unfinished, and fail only if a step with an undo stood. |

## Orders that returned before their compensations
Depot seed 25 of `test_books_property.py` always failed, under 0.6.0 too. Its order gave up at a lost parcel and returned, and a branch that it had left behind began an unmarked recall. [That fails the run](../docs/protocol/runs.md#branches), as the manual says, so the test was wrong. Seeds 3, 5, 6 and 8 drew such orders too, and passed only since those didn't get that far.

An order that can return early now marks its steps, unless it has a TaskGroup. No draw and no check has changed. But such an order no longer tries unmarked steps under a cancel, which the others still do. Seeds 0 to 25 pass. Nobody else has checked this change yet.

## The round that a story of the mirror holds up
`WarmPages::hold_up_a_round` (347c2829) used to wait until the primary had read any bytes of pages, and took that for a pull. The primary now sends from memory, so it waits until the network holds an answer to a pull. A model that didn't write the change has read it, and planted two bugs.

It is as strict. The three stories that use it demand what they did, and the dropped line only said that a counter never falls. The new wait is the more exact one, since a catch-up's read could have ended the old one before any pull.

| planted in the successor | result, with the usual seed and five others |
| --- | --- |
| It doesn't repeat the marks and releases that overtook a round. | `ARecordThatOvertakesARoundIsNotMissed` and `AReleaseThatOvertakesARoundIsNotMissed` fail every time. |
| It doesn't zero erased pieces in what it has pulled. | `BytesThatAnErasureOvertakesReachNoDisk` fails every time. |
| Nothing. | All three pass. |

Neither version checks that the held round has that shipment's page, so only such plants show that the scene is still set. `tests/sim/mutations` has both.

## Weak loops, late pages, and the tag pages' tests
A model that wrote none of these changes read them. Its verdicts are reasoned, and it planted no bug.

| change | verdict |
| --- | --- |
| The stories of weak storage (068bcc2c) | The two older stories keep their scenes and limits. The unit test `Strains.ALoopThatIsBehindBecauseItDoesMoreIsNotWeak` went with the function that it called, and that is looser: neither new story has a loop that is full because it does more than its equal peers. None has followers without requests either, where the new rule fails (`one-busy-shard-stays-on-a-weak-primary`). |
| `ScanMemory.ReadsByNumberThatWouldOutgrowItAreRefused` (1964c510) | As strict on memory, whose bound is unchanged. It asks that 50 of 60 reads are refused, instead of the last one. That is stricter in number, and no longer says which. Neither version checks the answers of the others, but for the first. |
| The case of a hot tag (1964c510) | As strict. It has a new flag, whose default is the old scene. |
| 24c5fd9f, f39f2080, ca8376ef, a00ee32d and 245b160c | They change no older test. |
| The simulator's check of a page's floor (b49cef84) | Looser by one outcome: a page may name another floor if the general path names the trim point. That floor must then be the hold's own, which is as strict as a true answer allows. But if the hold's lookup isn't ready, any floor passes. |
| `TagPages.OutlastTheirFilesWhileTheirWorkflowSleeps` | Its assertions are the same, but it runs 200 rounds instead of 100, and that is looser. The files may now be twice as large, since their bound is a third of all that was written, and cleaning may begin twice as late. The sleeper's four reads must hold for longer. |
| `TagPages.LetGoOfATagThatIsOnlyAppendedTo` | Much looser. A page had to go after 300 appends, and now only after 10,000, with 2 MB of data. That follows the rule that a page may have gaps. It still shows that the page goes in the end, and no longer how soon. |
| `IndexCost` | No test that 0a823799 had has changed. The new `MorePostingsStayInMemoryOnlyWhileThatIsAskedFor` went from 7 tables to 10 in 3e4a7404, as the product's bound rose by the same three generations. So it is as tight about a larger cost. |

## Drawn orders that return early
A model that didn't write the change (9623b3b1) read it. An order of the depot that returns early now marks its compensations. The old test was wrong: unmarked branches that a function leaves behind fail the run, as `docs/cancelling.md` says, and seed 25 failed so with 0.6.0 too. The books are judged as before. The scene is narrower by just those orders, which the manual forbids.

## An append that was put off
In seed 1219, the scene of slow disks began while the engine still had a backlog of the run's other calls. Its first append waited for credit behind a silent shard, so the engine put it off, and refused it after one second as `unavailable`, with `retry`. That rule is 0.6.0's, and every real client repeats such a call. The scene repeated only `overloaded`, and took this for a stop, though its other seven appends succeeded.
It now repeats that refusal too, with only the time that is left of the same 60 s. So an append that really waits that long still fails the run. The product, the seeds and the faults are unchanged.
A model that didn't write this read it, and agreed that the test was wrong. But the first form repeated every `unavailable` that says `retry`, which is all of them. It now takes only that message, as the reader asked. The reader also noted that a later `overloaded` gets a fresh 60 s, as it did before.
