# Bugs in the operator's tasks

## added-node-inherits-no-pins

**A node that had been added inherited no pins**

**Found by:** A model acting as a tester.

**How it showed:** `member replace` of a pinned node by one that was a member already failed, and asked for another storage node.

**Cause:** Only the branch for a new member passed the pins on.

**Fix:** Both branches do.

**Test:** The case of this name, and `Replacing.PassesThePinsOnToANodeThatWasAddedBefore`.

## added-node-keeps-a-lone-sequencer-from-leading

**A storage node that was just added kept one or two sequencers from leading**

**Found by:** Three models acting as testers.

**How it showed:** The sequencers restarted between `member add` and the new node's first start. The cluster then served nothing until `member excuse`, though all nodes ran.

**Cause:** Such an election needs [every storage loop's consent](../consent-of-all.md), and an empty disk gave none once the log had a record.

**Fix:** An empty loop consents if the candidate's metalog has neither registered a boot of it nor given it a replica. Its disk is then as it was when that metalog was the newest, so an old sequencer still needs all its storage nodes as they once were.
The node must answer. A silent one may have joined later and seen a newer metalog, so it still needs an excuse. So does one that was registered and then killed before it had saved anything.

**Test:** The case of this name, and `OneSequencer.ANodeThatWasAddedAndNeverUsedConsentsWithItsEmptyDisk`, which also checks that the same node gives no consent if it is emptied later. `OneSequencer.ANodeThatHasRegisteredButSavedNothingIsExpectedToNeedAnExcuse` shows what is left.

## busy-drain-waits-for-slower-replicas

**A drain never ended under load if the other replicas were slower**

**Found by:** a model acting as tester, on real processes.

**How it showed:** `member replace` of a quick node by a slower one waited for as long as the appends went on.

**Cause:** A removal needs a quorum of the other replicas that hold all ordered entries at one instant. The quick replicas made every cut, so that instant never came.

**Fix:** When only this keeps a replica, the next cuts leave it out, and also wait for the primary, which must begin the next epoch. That lapses within half a second unless the mover renews it. Fewer reports can only delay a cut, so safety is untouched. Appends meanwhile take as long as they will after the removal.

**Test:** `Replacing.EndsUnderLoadThoughTheReplicasThatStayAreSlower`. `Rule12Removal.WaitsForFPlusOneOtherCopiesOfEverythingOrdered` demanded the endless wait. It now demands what its name says: the epoch ends at a length that f+1 other replicas hold.

## choked-node-moves-healthy-primaries

**A choked node moved healthy primaries**

**Found by:** A model acting as tester.

**How it showed:** One storage node got no large packets, while appends had links. Every shard then changed its primary among the healthy nodes about every three seconds. Appends kept succeeding. It showed in 3 of 5 runs, and in 0.4.0 too.

**Cause:** A primary's entries break its connection to the choked follower, which then complains that it can't connect to that primary. The leader moved the shard to the node without a complaint, and the complaint followed.

**Fix:** The leader remembers for a minute which primaries each storage loop has missed. A loop that leads no shard can't drive a primary to a node that it has missed too. Complaints of engines, and of loops that may send links, count as before.

**Cost:** If a follower that leads nothing is cut from two nodes in turn, it may stay behind for up to a minute.

**Test:** The case of this name, and `DirectConnectivity.AFollowerThatMissesEveryPrimaryInTurnDoesNotChaseThemRound`.

## conflicts-that-ask-a-dead-shard-stop-healthy-appends

**Conflicts that asked a dead shard stopped healthy appends**

**Found by.** A model acting as a tester of [a fix](records.md#repeat-kept-by-a-further-tag-is-told-conflict), which had caused it.

**How it showed.** One client made conflicts with a further tag on a dead shard. Up to half of its appends between healthy shards then failed.

**Cause.** A question counted for no stall, so each held its engine's credit for a second, where a real link is sent back at once.

**Fix.** That fix was taken back.

**Test.** `Releases.LeaveAConflictWithNoNeedOfItsFurtherTagsShard`, and the case of this name.

## dead-shard-fails-calls-to-healthy-ones

**A dead shard failed a client's calls to healthy ones**

**Found by.** A model acting as a tester.

**How it showed.** A client sent a quarter of 800 appends a second to a dead shard. Half of its appends to a healthy one timed out, with `engine.memory=16MiB`. The SDKs of 0.3.0 lost none.

**Cause.** The waiting appends filled the client's part of the engine's memory. So the engine refused all its calls as `overloaded`, and told it to send less.

**Fix.** It is in the engine alone, so it serves every client, and those of 0.4.0 too. Once requests hold a quarter of their memory, those in line for a shard that has answered nothing for half a second give theirs up. They are refused as `unavailable` a second after their arrival. That shrinks no window, and draws on no retry budget. Now none of 6,000 fails.

These were dropped on paper:
- Refusing at once. The client would send each stuck call about three times a second, and would leave an engine that refuses faster than it serves.
- A bound for each shard at admission. A burst fills the memory before the shard is known to be silent, and a fixed share would cut the peak of a client with one hot shard.

Calls on keys and queues, and appends that wait for a further tag's shard, still keep their memory.

**Cost.** Such a request may be repeated up to a second after its shard is back. The main path has one more comparison and one more store for each request.

**Test.** The stories `DeadShardAndSmallEngines`.

## drain-tries-only-one-loop-of-each-node

**A drain tried only one loop of each node**

**Found by:** a model acting as a tester, on real processes.

**How it showed:** A drain was refused for lack of room for a shard of 22 MiB, though another node had a loop that used 3 of its 40 MiB.

**Cause:** [The check for room](../room-for-moves.md) tested only the loop with the least weight, and then dropped the whole node. Rebuilds and moves for balance chose in the same way.

**Fix:** The node's other loops are tried in turn first.

The case then failed at its second drain. Replicas had just moved back, and a loop had deleted only a third of the segments of the one that had left it. So a drain that doesn't fit now waits while a loop is freeing such room, and is refused only once none has shrunk for three seconds. A new leader doesn't know of deletions that began before it, and room that a trim is still freeing isn't awaited either.

**Test:** `TwoLoopsEach.ALargeShardGoesToTheLoopThatHasRoomForIt` in room_for_moves_test.cc.

## ended-drain-leaves-nodes-full-for-good

**A drain that was ended left the nodes full for good**

**Found by:** a model acting as tester, on real processes.

**How it showed:** Four nodes were 85% full. `member drain` filled the other three. After `member add`, the moves back filled the fourth too.

**Cause:** That of [the rebuild](disks.md#rebuild-without-room-stops-every-shard). A newcomer that had filled its loop then stayed, and held up the refills.

**Fix:** Such a drain is refused, moves back count the dead bytes of the shards that had left, and a full newcomer is dropped. See [the design](../room-for-moves.md).

**Test:** `FourNodes.RefuseADrainThatDoesNotFitButNoReplacement` and `FourNodes.TakeBackACopyWhoseRoomAnotherProgramHasTaken`.

## full-lost-node-cannot-be-replaced-once-added

**A full lost node couldn't be replaced by one that was added first**

**Found by:** a model acting as a tester.

**How it showed:** With nodes at 94%, a lost node's removal was refused after its successor had been added, and then so was `member replace`.

**Cause:** A replacement began no drain if the new node was a member already.

**Fix:** It begins one then too, if the replicas fit at all.

**Test:** `ThreeNodesAtFirst.ReplaceALostOneByANodeThatWasAddedBefore`.

## hung-sequencer-counts-as-healthy

**A sequencer with a hung disk counted as healthy**

**Found by:** a model testing the sequencers and relays.

**How it showed:** After 10 s of a hung disk, `status --check` passed and the other follower was `SAFE TO STOP`. Stopping that one stopped all
appends.

**Cause:** A voter counted as working if it answered heartbeats.

**Fix:** It must also [sync](ordering.md#leader-keeps-the-lead-with-a-useless-quorum). `status`, `/healthz` and the member commands all go by that.

**Cost:** None (reasoned).

**Test:** `AHungDisk.MakesItsSequencerUnhealthyAndNoOtherSafeToStop` in tests/sequencer/working_test.cc.

## interrupted-replace

**An interrupted `member replace` couldn't be run again**

**Found by:** a model testing the operator's tools.

**How it showed:** After Ctrl-C in its last step, it failed with "no member is named", and the old node stayed in the local cluster's file.

**Cause:** It asked the cluster for the old node's role, and the cluster had dropped it.

**Fix:** If the old node is no member but is in the file, and the new one is a member, the command goes on with its last step. A name that is in
neither is still refused, since it may be a typing mistake.

**Cost:** None.

**Test:** The case of this name in tests/cases.

## lead-moves-to-a-sequencer-that-the-relay-misses

**The lead moves to a sequencer that the relay misses, and nothing is served**

**Found by** a model that tried to break [the fix for engines behind a relay](lifetime.md#relayed-engines-cut-off-from-the-leader-cannot-trim), 39796328, by cutting links.

**Promise.** The cluster keeps working under partial partitions, "among nodes that reach each other".

**How it showed.** A relay is cut off from one follower, and the engines reach only the relay and that follower. The leader, which was serving them through the relay, hands the lead to that follower.
From then on no append or strong read works (3 of 3 runs). The control, in which the engines reach no sequencer at all, keeps serving.

The same rule makes the lead flap. In each of these, with a relay, the engines are cut off from the leader (measured for 12 s, once each):

| further cuts | changes of the lead | calls |
| --- | --- | --- |
| a follower from the relay and from storage | 8, until the third sequencer happened to win | some time out after 1 s |
| the relay from both followers, and the engines from storage | 8 | no append works, though all did before the fix |
| a follower from its peers, and the engines from the other follower | 12 | appends and reads work |

**Cause** (by reading). `Leader::sought_by_engines` takes the first sequencer that some engine has no complaint about. It doesn't ask whether relays and storage reach that one, or whether it can lead.
If it can't, `pass_the_lead` takes any other, and an heir's patience never doubles. The new leader stays, because only the relay seeks another, and that doesn't count.

**Previous release.** a4a6fed keeps its leader and serves appends and reads, as does the fix's parent. Only trims time out there.

**Fix.** A leader that hears of any engine gives way for the engines' sake only to a sequencer that no relay, storage loop or sequencer complains of. That ends the outage, and the first and third flaps. The second has [another cause](ordering.md#lead-flaps-beside-a-relay-without-fences).

**Cost.** If every other sequencer is missed by some node, the engines' trims and erases wait until a link is mended, as in a4a6fed.

**Test.** `CutOffEnginesBehindARelay.KeepTheirLeaderIfTheRelayMissesTheOnlySequencerThatTheyReach`, which fails without the fix, and the case of this name.

## left-out-host-replaces-a-new-record

**A host that was left out of a restore replaced an acknowledged record**

**Found by:** a model testing the operator's tools.

**How it showed:** Within a second of a backup, a shard failed over twice and took a record, and the cluster stopped. One storage host wasn't restored. It joined, and once it was the primary, a newly acknowledged record read as the one of the lost history.

**Cause:** A replica knows a batch by its epoch and offset. The restore ended the cut's epoch E with E+1, and the first leader began E+2, which the lost history had used at the same offset. The anchor would have halted the node, but is saved only once a second. [An earlier check](../independent-check.md) saw that window, and wrongly judged it harmless.

**Fix:** A restore begins and ends 1,000 epochs of each shard, so such batches are dead. No format changes. This is a margin and no proof: a node that can't save its anchor through 1,000 failovers of one shard, and is then left out, could still do it. The exact rule, to write no batch of an epoch before the anchor covers it, was not built. It would add three syncs to each failover.

**Cost:** A restore applies 1,000 more entries in memory.

**Test:** `LeftOutAfterFailovers.ItServesNoRecordOfTheirEpochs`.

## member-add-is-done-before-any-move

**`member add` was done before any replica had moved**

**Found by:** `operations.members`, which failed in 1 of 14 runs under stalls, and then a model that audited the tests.

**How it showed:** With an old storage node paused, the command exited with 0 while the new node had no replica.

**Cause:** A shard with a silent replica is left out of the balance, and the command took "nothing can move now" for "nothing is left to move".

**Fix:** The command also waits for each storage node that isn't draining and has been silent for less than `rebuild_after`, or a minute if that is less. With the default, its replicas are then rebuilt, which the command awaits too. Waiting for the whole of a long `rebuild_after` was rejected: the manual has operators add a host and then remove the lost one, and the first command would block for a day.

The first version also waited for a node whose process had ended, and two stories that replace a crashed node then failed. So a closed connection ends the wait, and the command says that this node's shards are still to be balanced.

**Cost:** Adding a node just after another's host has gone silent takes up to a minute longer.

**Test:** `Storage.IsNotAddedBeforeItHasItsShareThoughAnOldNodeIsSilent` and `Storage.IsAddedBesideANodeThatStaysAway`.

## move-removes-the-last-sound-copy

**A move removed the last sound copy**

**Found by:** the simulator, with seed 1395 at e70bb45a.

**How it showed:** A shard had four replicas at the end of a move. The same entries were damaged on three, and the leader removed the fourth before anyone had noticed.

**Cause:** A removal went by reports alone, and a replica reports damage only once it has read the bad block.

**Fix:** The leader first has a replica that stays read its whole copy from the disk, with the verifier that [already guards other deletions](../reading-back.md). Damage that this meets is mended from the replica that is to go.
The leader asks, and not that replica, because that one may be down. The newcomer reads if it can, since its copy shares the fewest blocks with other shards. A new leader carries on with the same reading.

Keeping the old copy for a while after its removal was rejected: `member remove` would have ended by then, and the operator may have deleted the node.

**Cost:** Each move ends one reading of its shard later. The guard needs cluster version 2. Damage that strikes behind the reading is as good as damage after the move, and nothing can guard against that.

**Test:** `LastSoundCopyInAMove.*`. The random runs no longer spare a further copy during a move. They only let a reading that is under way end before they ruin segments.

## moved-away-shard-keeps-a-node-silent

**A shard that had moved away kept a node silent**

**Found by.** the simulator (seed 77100907), and then a model testing disks.

**How it showed.** One write of `owner` had failed. Much later, after a shard had moved away and while another node was down, the node restarted and served none of its shards.

**Cause.** The label was tried again only at the next boot, which is the one that needs it. And [the discarded shard still counted](upgrades.md#upgrade-after-a-member-add-never-serves).

**Fix.** The label is tried again every second, and an empty shard doesn't count.

**Cost.** None.

**Test.** `Folders.ALabelThatCouldNotBeWrittenIsTriedAgain`, and the other bug's test.

## name-keeps-its-address-without-storage

**A name stayed with an address whose engine reached no storage**

**Found by.** A model acting as a tester.

**How it showed.** An endpoint's name had two addresses, and every append failed beside a healthy engine.

**Cause.** A client left an address only if its trial failed, and a trial needs only the sequencers.

**Fix.** In all three clients, an address that has said `unavailable` a second time, with no call served between, fails its next trial.

**Cost.** The first two calls still fail. A client that uses only a dead shard connects anew after each timeout.

**Test.** `test_an_address_whose_engine_is_paused_or_cut_off_is_left` in tests/sdk/test_leaving_engines.py, and its twin in tests/client/slowness_test.cc.

## name-keeps-its-paused-address

**A client kept dialling the paused address of a name**

**Found by:** a model testing the clients and HTTP.

**How it showed:** A name had two addresses, and the engine at the first was paused. Every call failed at its timeout, in all clients.

**Cause:** The first handshake wins, which a paused process's kernel completes, and every dial began at the first address.

**Fix:** A dial begins after the address that won the last one. A cut-off engine breaks no connection, so at a name with other addresses a refusal now
leads to a trial, and a trial that fails as `unavailable` ends the connection.

**Cost:** With a cut-off engine behind a single name, the first call still waits for its timeout, and later ones move on. While the whole cluster is
down, such a client reconnects about once a second (reasoned).

**Test:** `Names.AnAddressWhoseEngineIsPausedOrCutOffIsLeft` in tests/client/slowness_test.cc, and tests/sdk/test_leaving_engines.py.

## new-domain-is-not-used

**A new failure domain got only some shards**

**Found by:** a model testing the operator's tools.

**How it showed:** A cluster in two racks got a node in a third. Only 4 of 8 shards used it.

**Cause:** As for [new domains](records.md#racks-not-respread): the moves ended once the load was even.

**Fix:** As there.

**Cost:** The new rack's only node holds a replica of every shard, as it would in a cluster that was founded so.

**Test:** `Domains.ANewOneGetsAReplicaOfEveryShard` in tests/sequencer/moves_test.cc.

## new-domain-stops-appends-until-copied

**Growing into a new failure domain stopped all appends**

**Found by:** a model acting as tester, on real processes.

**How it showed:** Three storage nodes shared a rack, and two were added in new racks. No shard took an append until a new node had copied its whole log.

**Cause:** `is_quorum` limited each domain to f copies as soon as the listed replicas spanned enough domains, and it counted empty ones.

**Fix:** Replicas that have never caught up are left out of that decision. See [newcomers](../newcomers.md).

**Test:** `NewDomains.StopNoAppendWhileTheyCopy`. `OneNodeInEachDomain.AnEmptySuccessorLetsNoOtherDomainAcknowledgeAlone` shows that the rule stays on where it was on.

## new-pins-move-no-replica

**Changed pins moved no replica**

**Found by:** a model testing the operator's tools.

**How it showed:** Three of six nodes got `pinned_shards = [0]`, and all were restarted. Nothing moved, and `status --check` passed.

**Cause:** Pins only limited where a new replica went.

**Fix:** A replica that a pin rules out leaves, as one on a draining node does.

**Cost:** None (reasoned).

**Test:** `Pins.ThatChangeMoveTheReplicas` in tests/sequencer/moves_test.cc.

## pin-to-new-nodes-drops-a-replica

**A pin to nodes that were still to come dropped a replica**

**Found by:** a model testing the operator's tools.

**How it showed:** A shard was pinned to three nodes that weren't members yet. The leader deleted one of its three replicas, `status --check` passed,
and one failure then stopped the shard.

**Cause:** The wanted number of replicas went by the members that the pin named, which were none.

**Fix:** Nodes that a pin names and that are still to be added count toward keeping the replicas that the shard has.

**Cost:** None (reasoned).

**Test:** `Pins.ToNodesThatAreStillToComeDropNoReplica` in tests/sequencer/moves_test.cc.

## removed-relay-stays-healthy

**A removed relay stayed healthy**

**Found by:** a model testing the operator's tools.

**How it showed:** It went on answering `/healthz` with 200.

**Cause:** It looked only at its feed.

**Fix:** It reports a problem while the metalog doesn't name it.

**Cost:** None.

**Test:** `OneRelay.FailsItsHealthCheckOnceItIsRemoved` in tests/sim/stories/progress_test.cc.

## replace-is-refused-in-a-small-cluster

**`member replace` was refused in a small cluster**

**Found by:** a model testing the operator's tools.

**How it showed:** With two storage nodes and f = 1, replacing a dead one added the new node and then failed with "too few nodes".

**Cause:** The add raised the wanted number of replicas to three, and the removal would have lowered it again.

**Fix:** A replacement now begins with one change of members, which adds the new storage node, passes the old one's pins to it, and drains the old
one. It does so only if the new one is no member yet, so it can't shrink a cluster.

**Cost:** A new admin command, so the new `member replace` needs the new servers. The old node drains even if the new one never starts, until `member
add` ends that (reasoned).

**Test:** The `Replacing` tests in tests/sequencer/moves_test.cc.

## replaced-host-fails-the-check-after-a-failover

**After a host was replaced, `status --check` failed under its new sequencer**

**Found by:** a model testing the operator's tools.

**How it showed:** A dead host's storage node was replaced, and then its sequencer. Whenever the new sequencer led, the check said that the old storage node had never been added, so the runbook for restarts hung.

**Cause:** [A node counts as never added](disks.md#check-misses-a-node-of-the-file) unless the sequencer has seen it as a member. The newcomer had read a file that still named the old node, and joined after its removal.

**Fix:** Only a sequencer that was a member when it started judges its file. Keeping removed names in the metalog would be exact, but needs a new format for a warning.

**Cost:** A sequencer that started with an empty folder gives that warning only after its next restart.

**Test:** `Status.OfASequencerThatJoinedLaterNamesNoNodeThatWasRemovedBefore`.

## replaced-nodes-pins-end-at-a-restart

**A replaced node's pins ended at a restart**

**Found by:** a model testing the operator's tools.

**How it showed:** After `member replace`, `down` and `up`, a pinned shard had two replicas, and `status --check` passed.

**Cause:** The pins passed on only in the metalog's declarations, which each sequencer makes anew from its file when it starts.

**Fix:** The command makes sure that the file has them before it changes anything. A local cluster's new node gets them, and a file that lacks them is refused.

**Cost:** None.

**Test:** `test_a_successor_has_the_pins_in_the_file_too` in tests/operations/test_members.py.

## replacing-a-full-node-never-ends

**Replacing a full storage node never ended**

**Found by:** a model testing the operator's tools.

**How it showed:** One of three nodes was full. `member replace` and `member add` waited for ever, and nothing was copied to the new node.

**Cause:** A full replica is live but lags. It counted as staying, so its shard got no other. It also counted as being copied, so no shard was
balanced and no add was done.

**Fix:** A replica that is too full to catch up is treated as one that is down: no command waits for it, and after `sequencer.rebuild_after` it is
rebuilt on a node with room. A [replacement](operations.md#replace-is-refused-in-a-small-cluster) drains it at once.

**Cost:** A node that stays full for a minute loses its lagging replicas to spare nodes (reasoned).

**Test:** `AFullNode.HoldsUpNoAddAndItsReplicasAreRebuilt` and `Replacing.AFullNodeEnds` in tests/sequencer/moves_test.cc.

## replacing-a-pinned-node-fails

**A pinned node couldn't be replaced**

**Found by:** a model testing the operator's tools.

**How it showed:** `member replace` filled the new node with other shards, and then refused to drain the old one.

**Cause:** Pins came only from the sequencers' files at their start, so the new node had none.

**Fix:** The [first step of a replacement](operations.md#replace-is-refused-in-a-small-cluster) renames the node in the sequencers' declared pins. That holds
until they restart with the new file.

**Cost:** As there.

**Test:** `Replacing.PassesThePinsOn` in tests/sequencer/moves_test.cc.

## restart-during-a-move-stops-the-other-shards

**A restart during a move stops the other shards**

**Found by.** a model acting as a tester.

**How it showed.** Three storage nodes restarted while they were copying a fourth's shards. Appends stopped until peers had read the moving shards' whole logs.

**Cause.** A boot keeps its log read-only until a peer has read back every ordered entry that it lacks, in case a damaged end of the log was their last copy. All that a newcomer had yet to copy counted as such.

**Fix.** A [newcomer](../newcomers.md) now counts for nothing: not in a cut, as a primary, or as a copy for which another may go. So it can have lost nothing that anyone relied on, and `TailCheck` and `Standstill` leave its shard out.
A replica that counts keeps the whole guard.

**Cost.** A newcomer counts up to 100 ms after it has caught up, when the leader next does its chores. Until an upgrade is finalized there are no newcomers, and the wait remains.

**What remains.** A doubt about a replica that counts still keeps its whole loop read-only.

**Test.** `Move.MakesNoRestartWaitForWhatIsStillToBeCopied`. The simulator's watcher rejects a cut that needs a newcomer.

## restart-refuses-a-given-up-id

**After a restart, a released tag refuses an ID that a trim had freed**

**Found by** a model that checked a record of random calls against the promises, and then read the code behind such refusals.

**Promise.** A given-up ID is free after the next trim, and "a new call after the trim is a new append". Here that trim was acknowledged before the call, and another of those IDs had already been used again.

**How it showed.** A final `trimmed`, "appended before", for a free ID (5 of 5 runs). No record is lost or doubled. It takes these steps:

1. A `release --before` gives trimmed records up, and a whole release follows. The tag's last record is above the trim point.
2. A pass stores the hold, and then a trim frees the IDs without reaching that record.
3. The primary restarts, or is rebuilt, before the next pass. That comes about 15 s after the trim.

Waiting doesn't help: it was still refused 20 s later. The pass then keeps the IDs by the same date, so it takes a trim past the tag's last record.
These are also the conditions of [the refusal that was seen once](records.md#failures-seen-once), though that run's cause isn't proven.
[A later run of `tests/outside`](../faults-on-separate-machines.md#both-checks-on-one-machine-for-030) met it too, with a record that was given up before its trim.

**Cause** (by reading). The held file has one date for all of a tag's commands, `StoredHold::commanded`. A whole release is dated by the tag's last record, which raises it past the trim point.
A replica that has just started may lack the commands, so `Holds::add_events` counts all the file's IDs as taken at that date. [An earlier fix](lifetime.md#regular-release-before-never-frees-ids) names this as its cost, but the contract has no such exception.

**Previous release.** a4a6fed refuses the ID even without the restart (1 of 1).

**Fix.** With [the window of request IDs](../window-of-request-ids.md), this refusal is the promised answer. Before that: One was tried and dropped: skip the file's date whenever the index has a `Taking` of the tag. The case then passed (1 of 1), but the rule is unsafe.
This counter-example is reasoned, and wasn't run:

1. A call's first attempt lands, and its answer is lost. A give-up takes that record, and a pass stores the raised floor.
2. A replica is rebuilt from the held file, without that command. A second give-up gives its index a `Taking` that begins at the raised floor.
3. The call's next attempt reaches that replica. No `Taking` covers the first record, so the repeat lands.

So having some commands doesn't show that a replica has all. It would have to store from where its own are complete, since the checkpoint's points may be a peer's.
A rebuilt one would still need each command's date and floor in the held file. Both change a format, and neither was tried.

**Test.** The case of this name now demands the refusal, and that the ID is free once its tag is forgotten.

## restoring-a-halted-storage-nodes-host-stops-its-sequencer

**Restoring a halted storage node's host stops its sequencer**

**Found by:** a model testing [the fix for second restores](backups.md#second-restore-is-undone-by-a-left-out-host), which brought it.

**Promise:** A storage node that wasn't restored is repaired by restoring its folder ([Backups](../../docs/backups.md#after-a-restore)).

**How it shows:** A host is left out of a restore, and its sequencer joins because its folder is older than the backup. The operator restores the host for the sake of its
halted storage node. Then the sequencer halts, and after a restart of all nodes none leads. Putting back the sequencer's `replaced-N` repairs it, with no loss.
The same happens to a host that joined with empty folders and is restored afterwards.

**Cause:** `metalog restore --config` restores all of a host's nodes, and a sequencer that is restored after the start counts as a second restore.

**Fix:** This changes the procedure, and not the product. The manual now says to restore only the storage node, with `--name`, and that node joins.
Restoring the whole host still halts its sequencer, whose files are then the same as after a second restore.

**Test:** The case of this name, which follows the manual. Its old steps, which restore the whole host, still fail in `restoring-a-whole-host-late-stops-its-sequencer`. Its control had
used `--name`, and now moves the node's folder aside.

Those pass too since [each restore got its own identity](../restore-identity.md).

## restoring-a-whole-host-late-stops-its-sequencer

**Restoring a whole host late stops its sequencer**

This case has the steps that [the manual used to give](operations.md#restoring-a-halted-storage-nodes-host-stops-its-sequencer), and that file has its account.

It ended when [each restore got its own identity](../restore-identity.md).

## seed-hands-out-its-old-addresses

**A seed handed out the addresses of its old file**

**Found by:** a model reading its own fix, and another testing the operator's tools.

**How it showed:** Every member had moved, and an engine had run on. A backup through it failed, and an engine that joined through it never served.

**Cause:** [The file's endpoint](backups.md#backup-dials-a-moved-sequencers-old-address) always replaced the metalog's. Either may be the newer.

**Fix:** Where they differ, the member is named with both, and whoever joins dials them in turn.

**Cost:** One more member in a welcome, for each that has moved (reasoned).

**Test:** tests/runtime/seeds_test.cc, and the case of this name.

## seed-hands-out-its-old-members

**A seed handed out members that were long gone**

**Found by:** a model testing the sequencers and relays.

**How it showed:** After all sequencers and storage nodes had been replaced, an engine that joined through one that had run all along never served.

**Cause:** A node named the members of its file, as read at its start. Backups got the same list.

**Fix:** Once its first loop has the metalog, a node names the metalog's members.

**Cost:** None (reasoned).

**Test:** The case of this name in tests/cases.

## short-stall-hands-a-name-to-a-twin

**A stall of a second handed a node's name to a twin**

**Found by.** `operations.identity` under `tools/stress.py`, where a twin wasn't refused in one run of ten.

**How it showed.** A model then stopped one process for 3 s in each of 14 scenes, while a twin started with an empty folder. In the three in which a sequencer or a storage node was stopped just as its own twin began, the true node halted for good.
The storage node's twin ran on, at an address that nobody dials. The sequencers' twins halted too, so neither process was left (measured, once each).

**Cause.** A peer asks the incumbent whether it still runs, and gave up after one second. That had been taken for [the price of a quick restart](operations.md#stalled-node-admits-a-twin). But a restart doesn't pay it:
a dead process closes its connections, and TCP gives up on a dead host a second after the question. The wait runs out only for a process that is still there.

**Fix.** The wait is ten seconds. All 14 scenes now keep the true node.

**Cost.** Starting a node elsewhere while its old process is frozen, and not killed, takes ten seconds in place of one.

**What remains.** A longer stall still loses the name. The only sequencer's twin waits 3 s for an answer, as before.

**Test.** `NameCheck.AStallIsNotTakenForTheIncumbentsSilence` has the new wait, and fails with the old.

## stalled-node-admits-a-twin

**A node that had stalled could admit a twin**

**Found by.** a model that looked for why the tests of twins can fail under stalls.

**How it showed.** It wasn't seen on real processes: 360 runs of `Twins.TheNewcomerIsRefusedWhileTheIncumbentAnswers`, each stopped once for 1.1 s, all passed (measured). The window is the time between a question and its answer.

**Cause.** A node asks the incumbent whether it still runs, and admits the newcomer after a second of silence. Its own stall counted as that silence, though the answer might be waiting unread. The wrong one of the two then halted.

**Fix.** At most 250 ms count between two dials of the newcomer.

**Cost.** A newcomer whose dials are more than 250 ms apart needs five of them to replace a silent incumbent (reasoned). An incumbent that is itself stalled for a second is still displaced, as it must be.

**Test.** `NameCheck.AStallIsNotTakenForTheIncumbentsSilence` in `tests/runtime/twins_test.cc`.

## stalled-repeat-of-a-given-up-record-lands

**A stalled repeat of a given-up record's append makes a second record**

**Found by** a model that tried to break [a fix of releases](lifetime.md#release-refuses-an-id-that-was-given-up-before).

**Promise.** Late appends: "If a record with an append's ID existed at any time during the call, and has since been trimmed, the append makes no second record".
That section goes on to say that clients begin a very old call again, which is what happens here. It doesn't say that a second record may follow.

**How it showed.** A Python client repeated the append of a held record, and the call stalled for 18 s on its way to the engine. Meanwhile the record was read and given up, and two trims came.
The call returned a new number, and not as a duplicate. A stall of under 2 s was enough when 21,000 other records came in that time. No call's own record was doubled.

**Cause** (by reading). Once a pass has dropped the ID, the shard answers that it can't tell the call from a repeat. No trim can have taken the call's own record, so the client begins again with a new date.

**Before that fix.** The repeat landed too, unless a releasing record of the tag was trimmed during the call. That record kept the ID until a later pass.

**Previous release.** Not run.

**Fix.** The ID now stays taken for [the window of request IDs](../window-of-request-ids.md), and a call gets no new date after its first 10 s. Failing such calls would also fail every new call that is as late.

**Test.** The case of this name, and `repeat-that-outlasts-the-window-lands`.

## status-hides-the-wait-for-witnesses

**Nothing named the wait for witnesses**

**Found by:** a model testing the operator's tools.

**How it showed:** Twelve hosts restarted, and two of four groups of storage nodes stayed away. The other groups' shards were "getting a new primary" for ever. `status` called three running nodes down, and the last witnesses safe to stop. Every sequencer passed its health check.

**Cause:** The leader acted on [its wait](../witnesses.md#who-must-answer), and reported it nowhere. Meanwhile it ignores the reports of nodes that are no witnesses.

**Fix:** Every shard's problem and the leader's health check name the absent witnesses. Nothing is safe to stop then, by the same rule as when the leader can't commit. A loop whose presence arrives counts as up.

**Test:** `AwaitedWitnesses.*`.

## status-succeeds-without-output

**`metalog status` succeeded when its output couldn't be written**

**Found by:** a model testing as a new user.

**How it showed:** `metalog status >/dev/full` exited with 0.

**Cause:** Only the commands that print records checked their writes. The others wrote to a stream and never looked at it.

**Fix:** Every command flushes that stream at its end, and fails if any write did.

**Cost:** None.

**Test:** `test_a_command_fails_if_its_output_cannot_be_written` in tests/operations/test_status.py.

## twin-spoils-every-admission

**One twin spoiled every admission of a limited step**

**Found by:** the dispatcher's random test of limits, at seed 94.

**How it showed:** After a takeover, one workflow was admitted once a second for half a minute, and never made its step.

**Cause:** A twin had suspended during a call. The call's answer came before its own suspension's note, so the next permit named the twin's. That run had no place, suspended, and so began the same again.

**Fix:** After such an answer, the dispatcher reads the notes before it admits the workflow again.

**Test:** `Limited.ATwinsSuspensionSpoilsOnlyOneAdmission`.

## two-member-commands-lose-a-node

**Two member commands lost a node from the file**

**Found by:** a model testing the operator's tools.

**How it showed:** `member add` ran while `member remove` waited. Both succeeded, but the new member was missing from cluster.toml, so `down` didn't
stop it and `up` didn't start it.

**Cause:** The removal saved the copy of the file that it had read before its wait.

**Fix:** Each change reads the file afresh, under the lock of the folder that `up` takes too.

**Cost:** None.

**Test:** The case of this name in tests/cases.

## two-sequencers-replaced-side-by-side-never-join

**Two sequencers that are added side by side shut each other out**

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** docs/operations.md, of `member replace`: "If several are dead, run their commands side by side."

**Harm.** Both commands print "Waiting for sequencerN to start and catch up..." though both nodes are up. Five sequencers with two dead stay one fault from a stop.
Growing from one to three with two `member add` at once does the same. It ends only when the commands' 200 ms beats happen to meet, or one is interrupted.

**How often.** Both still waited after 25 s in 5 of 7 runs, with the commands begun 0.1 s apart. Begun in the same instant they usually get through. The control is right (2 of 2).

**Cause.** src/server/sequencer/raft/followers.cc:31-35: there is room for one invited joiner. Each poll (admin.cc:203) throws the other's progress out, and then looks at its own fresh entry.

**Previous release.** a4a6fed has it (2 of 3).

**Fix.** The leader keeps up to eight invitations. They still join one at a time.

**Cost.** The leader replicates to each invited sequencer until the members next change (reasoned).

**Test.** `Sequencers.SeveralAreAddedSideBySide`, and the case of this name.

## web-pages-reach-metrics

**Web pages reached the metrics of a cluster without tokens**

**Found by:** a model testing tenants and limits.

**How it showed:** With an `Origin` and a foreign `Host`, `/v1/tail` got 403, but `/metrics`, `/trace` and `/healthz` got 200.

**Cause:** Those were admitted before the check, which only engines had.

**Fix:** Every node makes that check for them too.

**Cost:** On loopback and without tokens, a monitor must ask for `localhost` or an address, as other callers do.

**Test:** `test_no_role_tells_a_web_page_anything` in tests/http/test_monitoring.py.
