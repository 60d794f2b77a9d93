# Bugs in ordering and failover

## an-emptied-witness-counts-before-the-first-cut

**An emptied witness counted if the sequencers had lost the first cut**

**Found by:** the simulator's seed 7045075, one of 65,000.

**How it showed:** Every sequencer lost its newest entries, and with them the cluster's first cut. One of that cut's two witnesses was wiped and the other was cut off. The election went on, and number 1 was given out twice.

**Cause:** An election trusted blank witnesses if the candidate's log had no cut since the first panel, since a new or restored cluster has only blank ones. But that log is the very thing in doubt. The model had no such exception, so it held.

**Fix:** The exception is gone. If all sequencers of a new cluster restart before f+1 of a set were ever registered, the election now hears that whole set, as it does after more than f wipes.

**Test:** `LostChunksAfterRecords.AreNotJudgedByAnEmptiedWitness`, and `witnesses.pml` fails with the exception (`WITHOUT_BLANKS_AT_FIRST`).

## a-witness-is-emptied-during-an-election

**A witness that was emptied during an election took its answer back**

**Found by:** a model acting as a tester, by reading the election.

**How it showed:** The sequencers had lost more than witnesses keep, and the election rightly stopped. The witness that had objected was then wiped, and the election went on and gave numbers out again.

**Cause:** Its first answer made it count, and its second replaced the end that it had told.

**Fix:** The candidate keeps the newest end that each witness has told it.

**Test:** `LostChunks.AreNotJudgedByAWitnessThatIsEmptiedDuringTheElection`.

## witnesses-keep-entries-with-a-gap

**Witnesses couldn't mend a small loss, since their entries began after it**

**Found by:** the simulator's seeds 7007096, 7050322 and 7058160, and earlier by losses that had a witness's registration, which the random runs had left out since.

**How it showed:** Every sequencer lost a few entries, and no leader came: "a storage node has seen entries that every sequencer lacks".

**Cause:** A witness that had missed a committed entry took the next one, and dropped all before it. Its answer looked whole, so the leader never sent the rest. In the first seed the leader couldn't have: it had restarted, and its checkpoint had no committed entry.

**Fix:** A witness takes entries only if they continue its own, or if the leader says that it has sent all that a witness keeps. Every repeat is of that kind. A sequencer's checkpoint keeps as many committed entries, and so does one that is sent a snapshot. The random runs lose registrations again.

**Test:** `LostChunks.AreMendedThoughEachWitnessMissedOneOfThem`, `.AreMendedThoughTheyRegisterTheWitnesses` and `LostCheckpoints.*`.

## bad-sectors-on-every-sequencer

**Different bad sectors on every sequencer stopped the cluster**

**Found by:** a model that read the code.

**How it showed:** In the simulator, each sequencer failed to read another part of its metalog, and none ever led.

**Cause:** After a failed read, a sequencer set its whole file aside, since the unread part might be the last copy of anything.

**Fix:** It reads on. If the chunks behind the sector end the file, and say that all before them was committed, the sector counts as damage, and [salvaging](../salvaging-the-metalog.md) refuses any log that lacks its entries.
A sequencer still waits after a bad sector in its last chunks or at the front of its older file, or after more than 16.

**Test:** `DamageOnSeveral.BadSectorsInDifferentPlacesAreMended` and `DamageOnEverySequencer.BadSectorsInOnePlaceCostNothingOnceTheyPass`. `DamageInTheLastChunks.BadSectorsInDifferentPlacesAreExpectedToWaitForAnOperator` shows what is left.

## broken-way-to-a-spare-relay-costs-a-failover

**A broken connection to a spare relay cost a failover**

**Found by:** the story `Hubs.ABrokenConnectionToARelayMakesNoIdleReplicaLookDead`, when another change shifted its random draws.

**How it showed:** A sound primary was replaced as silent, 40 ms after one of its two relays had reported a broken connection. It wasn't tried on real processes.

**Cause:** The leader then waits for 40 ms, which is also the time between heartbeats. One that had passed just before, and a next one that took a few
milliseconds longer, were enough.

**Fix:** After a relay's word it waits for one and a half of the intervals that the loop's last report promised, and for 40 ms at least. A busy loop reports every 10 ms, so only an idle one gets more time.

**Tried first:** 60 ms for every loop. Then a busy primary's crash took 73 ms to mend, and `Hubs.ALostPrimaryIsReplacedAsSoonAsWithoutThem`, which allows 70, failed. It did so only
with clang, whose build draws other random numbers, so it showed late.

**Cost:** In a large cluster, a crashed primary that was idle is replaced 20 ms later (reasoned).

**Test:** That story, and `Hubs.NorDoesOneThatIsReportedJustAfterAHeartbeat`, which stages that moment.

## busy-engine-stays-with-a-relay-that-misses-a-shard

**A busy engine stayed with a relay that missed a shard**

**Found by:** a model acting as tester, on real processes.

**How it showed:** A relay lost its links to one group of replicas. At 100 calls a second, nearly all calls to that group timed out.

**Cause:** Each request found another way only after several timeouts, and the budget for repeats ran out.

**Fix:** With each keepalive, a relay names the replicas of the shards that it can't connect to at all. First tries for those go through the spare relay, or directly if that misses them too. Every second try takes the usual way, in case the group was only down. The message is sent once an upgrade is finalized.

**Test:** `TwoGroupsBehindRelays.ABusyEngineGoesAroundOneThatMissesAGroup`.

## congested-followers-fail-their-primary-over

**Congested followers made their primary fail over**

**Found by:** a story, whose draws had shifted.

**How it showed:** With slow disks, four large linked appends made every shard fail over, and all four failed, in 6 of 40 seeds.

**Cause:** A follower whose log is congested drops a batch, and pulls it later. The leader took that for a primary that doesn't replicate.

**Fix:** The follower reports such a batch as written, so the leader waits for the disks. None of 80 seeds fails.

**Test:** `LargeLinks.AnAppendThatHasALinkWaitsForRoomForTheRest`.

## consumers-stay-on-a-cut-off-engine

**Consumers and a lock's waiters stayed on a cut-off engine for 24 s**

**Found by.** A model acting as a tester.

**How it showed.** A client's follower moved on after 3 s, and they didn't.

**Cause.** The read that watches for them had the default timeout, and its failure was ignored. The next round then took as long again to fail.

**Fix.** That read takes the shortest timeout of the waiting calls. If it fails as `unavailable`, so do they, and they keep their places in a lock's line.

**Test.** `Waiters.AreSentAwayByAnEngineThatCannotReachTheLog`.

## dead-pinned-node-keeps-a-cluster-from-growing

**A dead pinned node kept a cluster from growing**

**Found by:** A model acting as a tester.

**How it showed:** While a pinned node was dead, `member add` of a node for the other shards waited for ever, and the node got no replica. 0.4.0 has it too.

**Cause:** Replicas moved for balance only while every shard was whole, which the pinned one couldn't become. The command waited for those moves all the same.

**Fix:** A shard whose pin leaves no node for its repair holds up no other. Where a shard that can't be repaired does hold the moves up, the command no longer waits for them.

**Test:** The case of this name, and `Pins.ToADeadNodeKeepNoOtherShardFromANewOne`.

## down-shard-stops-a-restarted-group

**A shard that is down stops a restarted group**

**Found by.** a model acting as a tester.

**How it showed.** One group of three storage nodes was down for long, so the other three were listed for its shard. After their own restarts, their sound shard took no append.

**Cause.** That of [the restart during a move](operations.md#restart-during-a-move-stops-the-other-shards), with no peer to read the entries back.

**Fix.** The same.

**Test.** `TwoGroups.OneThatIsDownDoesNotStopTheOtherAtItsRestart`.

## engines-cut-off-from-the-leader-only

**Engines that were cut off from the leader alone read nothing**

**Found by:** a model testing the sequencers and relays.

**How it showed:** All engines lost their links to the leader, and reached everything else. None answered a strong read, and the leader stayed.

**Cause:** A fence needs the leader's own reply. The lead moved only for storage loops that sought it.

**Fix:** Followers name the engines that seek a leader too. A leader that hears no engine passes the lead to such a follower after a second.

**Cost:** None (reasoned).

**Test:** `CutOffEngines.GetAnotherLeaderIfNoneReachesThisOne` in tests/sim/stories/progress_test.cc.

## failed-read-and-one-empty-sequencer-lose-records

**A failed read and one empty sequencer lost records**

**Found by:** a model trying to break the fixes for failed reads and old disks.

**How it showed:** Two of three sequencers ordered 50 records. All restarted, one of the two empty and the other with reads that failed for some
milliseconds. The lagging third was elected, and the sound metalog was overwritten.

**Cause:** The [first fix for failed reads](ordering.md#one-failed-read-wipes-the-sole-sequencer) let a minority that couldn't read vote as empty disks. But
that margin is already spent on empty and old disks, which can't be recognised.

**Fix:** Such a sequencer casts no vote, and writes nothing until the voters have admitted it.

**Cost:** As there.

**Test:** `FailedReads.AreNoSecondLostDisk` in tests/sequencer/unreadable_test.cc.

## first-notes-with-4096-shards

**The first notes stalled a cluster with 4,096 shards**

**Found by** a model testing limits and tenants.

**How it showed.** 20,000 first signals took 15 to 18 s, against 1 s with plain IDs. Another tenant's append waited 3 to 8 s meanwhile.

**Cause.** A shard's note tag is found by hashing candidates until every shard has one. Each replica ran that whole search at its first note, and kept one result. So a loop ran it once for each of its shards.

**Fix.** A loop's replicas share one list, in their `Context`.

**Cost.** Each storage loop keeps all note tags: about 300 KiB with 4,096 shards (reasoned).

**Test.** `Notes.TheFirstOfEachShardCostsLittleMoreThanAPlainRecord` in `tests/work/stalls_test.cc` counts allocations. With a search for each replica, first signals took 23 times as many as plain appends.
The case of this name goes by time: its 20,000 signals now take 0.8 s, and the other tenant waits at most 0.1 s (measured, one run).

## follower-stays-on-cut-off-engine

**A follower stayed for a minute on an engine that was cut off**

**Found by:** a model testing the clients and HTTP.

**How it showed:** With a healthy second endpoint, a new record reached the followers of all clients only after about 60 s.

**Cause:** That of [blocking-read-sleeps-on-a-cut-off-engine](dispatcher.md#blocking-read-sleeps-on-a-cut-off-engine): one read slept for 30 s, and the next
waited as long for its fence.

**Fix:** The same, in the engine. The record now came after 1.8 s (measured once).

**Cost:** See there.

**Test:** The `StuckReads` stories that are named there.

## followers-stay-with-a-full-engine

**Followers stayed with a full engine**

**Found by:** a model that tried to break [the fix for bursts past a quota](quotas.md#burst-past-a-quota-fails-calls-for-good).

**How it showed:** A client followed 3,000 tags through two small engines. Of the last 200 followers, at most 35 got their record in 20 s. With 0.4.0's SDK, all did.

**Cause:** That fix keeps a call with an engine that says `overloaded` but has lately served, since such a crowd passes. Blocking reads don't pass.

**Fix:** In all three clients, the rule leaves out calls that wait.

**Cost:** None.

**Test:** `test_a_blocking_read_leaves_an_engine_that_has_room_only_for_other_calls`, for Python and TypeScript. For C++, `Retry.OnlyABlockingReadLeavesAnEngineThatHasServedAndIsFull`.

## fresh-start-is-pinned-by-a-shard-that-stays

**A full replica starts again from its peers, and is full again**

**Found by.** A model that tried to break [the fresh start of a full replica](lifetime.md#lagging-full-replica-with-holds-frees-nothing). The causes are its reading.

**Promise.** A trim frees a full disk, and a replica that lags catches up. Nothing acknowledged is lost.

**Harm.** The node stays full and all its shards under-replicated, though what the trim leaves fits: without holds the same node catches up. A restart doesn't help, nor does a small further trim.
It has also dropped its copies of most shards, so records that had three copies have two.

**How often.** 3 of 3 runs with five held tags in six shards, and 31 MiB kept on a disk of 48 MiB. With holds in every shard (40 tags), 3 of 4. With about 23 MiB kept, 2 of 14 runs, both with a kill at the fresh start.

**Cause.** Each shard decides by itself (`FreshStart::is_stuck` in commit e72ddb72), and shards share segments. One that has no hold, or catches up in the room that the others have just freed,
keeps its log. That pins every old segment above the trim point, with the dropped shards' bytes in it, while those shards write the same records again. Then they have followed the trim, so none is stuck by that test, and nothing tries again.

One run stayed full though all six shards started again: it stored 32 MiB in 40 MiB of segment files. Probably `DiskSpace::segment_bytes` (src/server/storage/log/space.cc) makes small segments while the freed files
count neither as free nor as stored, and `take` puts them into those large files. That wasn't confirmed.

**Previous release.** a4a6fed stays full too (1 of 1), and keeps its copies.

**Fix.** The fresh start is undone, so a full replica keeps its copies. The node still stayed full: that is [the older bug](lifetime.md#lagging-full-replica-with-holds-frees-nothing), which was fixed later.
The older bug is the milder one. It shows more often, but leaves three copies of every record that had three, and a further trim or a larger disk ends it.

**Tried in vain**, on paper.

- Starting all of a loop's shards again together. A shard that doesn't lag can't show that f+1 others have all that it has, and may be a primary. And one run stayed full though all six had started again.
- Letting the shard that stays copy its part of the old segments forward. That needs room, which is what the node lacks.

**Cost.** A full replica that lags, with holds, no longer frees itself in the cases where the fresh start worked.

**Test.** `FullLaggard.KeepsItsCopyUntilATrimPassesItsLastRecord`, which fails with the fresh start. The older bug's case sets this scene with `--held 5 --kept 330`.

## full-replica-counts-as-redundancy

**A full replica counted as redundancy while the log was quiet**

**Found by:** a model reading its own fixes, and then shown on real processes.

**How it showed:** One replica of three was full and lacked nothing. One more failure would have stopped the shard's appends, but `status` and the metric didn't call it
under-replicated. In the sequencers' tests, a new replica that filled up as it caught up took the place of one with room.

**Cause:** Both counted healthy replicas, and a full one is unhealthy only once it lags.

**Fix:** Both count those that are healthy and have room. A replica with room is removed only if enough such are left. Of a shard's surplus, a full one goes first.

**Cost:** A drain waits while a replica that would remain is full, as it already did under load (reasoned).

**Test:** `AFullNode.ThatDoesNotLag*` in tests/sequencer/moves_test.cc, and the case of this name.

## healed-sequencers-roll-back-at-a-restart

**Sequencers that had healed from failed reads rolled back at the next restart**

**Found by:** a model trying to break the fixes for failed reads and old disks.

**How it showed:** Each sequencer in turn had failing reads at one boot, copied the metalog and voted again. After 50 appends and a plain restart of
all, the metalog was back at record 0.

**Cause:** With neither file read, the next checkpoint got generation 1. The other file still had a sound older one with a higher generation, and
recovery takes the higher.

**Fix:** The first write after such a boot also zeroes the other file's first block, and counts as durable only with that.

**Cost:** One more write at such a boot (reasoned).

**Test:** `FailedReads.LeaveNoOlderFileToBeTakenForTheNewest` in tests/sequencer/unreadable_test.cc.

## hole-costs-later-records-if-the-peer-dies

**A hole cost later records if the peer died**

**Found by:** a model that read the code.

**How it showed:** A replica lost a segment with its table's copy. Its peer lost its disk during the refill, and the later records were gone, though the first replica had had them whole.

**Cause:** The replica freed all that followed the hole as soon as one peer had read that back.

**Fix:** It keeps [a remnant](../outlines-and-remnants.md) until the refill has passed it.

**Test:** `LostFiles.WhatFollowsAHoleOutlastsPeersThatAreLostDuringTheRefill`.

## idle-follower-dies-when-its-engine-restarts

**A follower of a quiet prefix ended with `trimmed` when its engine restarted**

**Found by.** a model following the manual as a new user.

**How it showed.** Other tags got records, the log was trimmed, and 3 s later the follower's engine was restarted. The follower failed, though it had missed nothing.

**Cause.** A waiting scan moves on only inside its engine. The client heard of that every 30 s, and began again from its old position.

**Fix.** Followers of a prefix or a share wait for 1 s at a time, so their position is never older than that.

**Cost.** A fence each second for such a follower while it is idle (reasoned). One that loses its engine within a second of a trim up to the tail still fails, as any reader does that a trim has overtaken. HTTP callers choose their own `wait`.

**Tried in vain.** Having the engine end the wait at a trim would make `read(wait=)` return early with nothing, and wouldn't help if the engine were killed first.

**Test.** `test_a_follower_of_a_prefix_learns_how_far_it_has_got` in `tests/sdk/test_long_reads.py`.

## lead-flaps-beside-a-relay-without-fences

**The lead flaps beside a relay that gets no fences**

**Found by** a model that cut links to test the rules for passing on the lead.

**Promise.** The cluster keeps working under partial partitions, "among nodes that reach each other".

**How it shows.** The only relay is cut off from both followers, and the engines from the leader and from storage. Under appends, strong reads and trims, the lead moves every two or three seconds, and about one append in six times out after 1 s. a4a6fed keeps its leader and takes every append. Strong reads fail in both. With appends or trims alone the lead stayed, and with reads but no trims it moved once.

**Cause.** A relay that gets no fences stops serving, so that its engines look for another way. Here they have none. A log of each resignation showed that the first leader heard too few replicas. Each later one heard only engines that reach no storage, and passed the lead on.

**Tried in vain.** [Asking more of an heir](operations.md#lead-moves-to-a-sequencer-that-the-relay-misses), in two forms. The followers that take turns are missed by no node that they hear of, since the relay can't tell them.

**Fix.** [The leader gives whole fences](../whole-fences.md), so such a relay serves, and it passes commands on.

**Test.** The case of this name, which is timed.

## leader-keeps-the-lead-for-a-useless-engine

**A leader keeps the lead for an engine that can serve nothing**

**Found by** a model testing the core, which cut one kind of link after another for 20 s and tried every operation.

**Promise broken.** With partial partitions, the cluster keeps working "among nodes that reach each other", if only a minority of the sequencers is left out.

**How it showed.** One engine was cut off from all storage nodes, and the other from the leader alone. Neither served an append or a strong read for as long as that lasted.

**How often.** 3 of 3. The control kills the first engine instead. Then the lead moves, and the other serves.

**Cause.** `Leader::resign_if_cut_off` in src/server/sequencer/leader.cc yields to [engines that seek a leader](ordering.md#engines-cut-off-from-the-leader-only) only if `Attendance::has_engine` is false.
Any engine's presence counts there, even one that names every storage loop as unreachable.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** A leader stays for an engine only if that complains neither of it nor of all storage. Otherwise it yields to a sequencer that engines seek, or that some such engine has no complaint about.

**Cost.** If no engine can serve and each is cut off from another sequencer, the lead moves every second (reasoned).

**Test.** `CutOffEngines.GetAnotherLeaderIfTheOnlyOneThatReachesThisOneReachesNoStorage`, and the case of this name.

## leader-keeps-the-lead-with-a-useless-quorum

**A leader kept the lead with a majority that couldn't commit**

**Found by:** a model testing the sequencers and relays.

**How it showed:** The leader's disk hung, and it lost its link to one follower. Nothing was committed, it stayed the leader, and its `/healthz` was
200.

**Cause:** A leader stepped down only if too few answered, whether or not they synced.

**Fix:** A sequencer whose disk has finished no write for 2 s says so in its replies, and doesn't count. A leader whose own disk hangs passes the lead
on. If so many hang that no majority could do without them, the leader stays, since it can still give fences for reads.

**Cost:** Appends stall for 2 s before the lead moves (measured on real processes).

**Test:** The `AHungDisk` and `HungDisks` tests in tests/sequencer/working_test.cc.

## leader-keeps-two-replicas-that-are-cut-apart

**A leader keeps the lead though the two replicas that it hears are cut apart**

**Found by** a model testing the core, which cut one kind of link after another for 20 s and tried every operation.

**Promise broken.** With partial partitions, the cluster keeps working "among nodes that reach each other", if only f replicas and a minority of the sequencers are left out.

**How it showed.** Two links were cut: from the leader to storage0, and from storage1 to storage2. No shard took an append for as long as that lasted.
Any other leader would have heard storage0, which reaches both of its peers.

**How often.** 3 of 3. The control kills that leader and storage2 instead, and appends work at once.

**Cause.** `Leader::count_unheard` in src/server/sequencer/leader.cc counts the replicas that it hears. It hears two of each shard, so it stays, though those can't copy to each other.
Only they can become primaries, and neither gets a second copy that the leader hears of.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** A shard counts as heard only if some heard replica has no complaint about f others that are heard too. That asks only for connections, and not for progress as `Progress::works` does, so overload causes no election.

**Cost.** Where no leader would do better, the lead goes round with its usual growing pauses (reasoned).

**Test.** `ReplicasCutApart.GetALeaderThatHearsTheThird`, which failed before the fix, and the case of this name.

## leader-that-most-engines-miss-stays

**A leader that most engines missed kept the lead**

**Found by:** a model acting as tester, on real processes.

**How it showed:** The leader lost its links to three engines of four. They refused every append and strong read, though either other sequencer could have served all.

**Cause:** A leader gave way only if it suited no engine at all.

**Fix:** It also gives way to a sequencer that no other role misses, if more absent engines ask that one for a leader than fail to connect to it. An engine that can hear nobody asks under every leader. So each sequencer gives way for an engine only once, until that engine stops asking.

**Test:** The three `FourEngines` stories.

## leader-that-the-only-relay-misses-stays

**A leader that the only relay misses keeps the lead**

**Found by** a model that tested the fix of [the lead's move to such a sequencer](operations.md#lead-moves-to-a-sequencer-that-the-relay-misses), with the cuts in the other order.

**Promise.** The cluster keeps working under partial partitions, "among nodes that reach each other".

**How it showed.** The engines reach only the relay and the leader, and then the relay loses the leader. No engine serves for 30 s, though another leader would do (2 of 3 runs, and in the third the lead moved). The control passes.
Since 39796328, engines that reach only one sequencer draw the lead to it, so it needn't have led before.

**Cause** (by reading). `Leader::resign_if_cut_off` finds an heir only among the sequencers that storage loops or engines seek. Here only the relay seeks one, and no engine with a way to storage is heard.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** A leader that suits none of the engines that it hears, and finds no heir for them, yields to a sequencer that a relay seeks. The relay must be unheard by the leader, missed by no node, and seek a majority of the sequencers. As for any such heir, only engines may miss it.

**Tried in vain.** At first any unheard relay that some engine reached counted. If it also missed storage, the heir heard no engine and gave the lead back: 11 changes in 12 s. If it missed a follower too, there were 4.
With the conditions above the first kept its leader (1 run), and so did the second in 3 of 4 runs, as it did without the fix (all measured). Two relays, or a follower cut off from storage, brought no flap.

**Cost.** The engines now miss the leader, so their trims and erases wait until a link is mended. Before, trims were all that worked (measured). A relay that the leader hears of as missed by some node still draws no lead (reasoned).

**Test.** `CutOffEnginesBehindARelay.GetAnotherLeaderIfTheRelayMissesTheOnlySequencerThatTheyReach`, and the case of this name.

## loops-that-are-no-witnesses-follow-a-shortened-metalog

**Loops that were no witnesses followed a shortened metalog**

**Found by:** a model acting as a tester.

**How it showed:** On three nodes of four loops, the other loops anchored the shortened metalog before the witness halted their node. So the nodes halted again once the sequencers' newest folders were back.

**Cause:** The leader [waited for its witnesses](ordering.md#shards-without-a-witness-follow-a-shortened-metalog) only if it had nine.

**Fix:** It waits in a cluster of any size.

**Test:** `LastChunksLostBesideOtherLoops.ShardsWithoutAWitnessStopToo`.

## lost-new-racks-stop-every-shard

**Losing two empty nodes in new racks stopped every shard**

**Found by:** a model acting as tester, on real processes.

**How it showed:** Two nodes were added in new racks, and died before they had copied anything. The three sound replicas took no append until both were removed.

**Cause:** That of [the stop during the copy](operations.md#new-domain-stops-appends-until-copied), which never ended here.

**Fix:** The same. The lost nodes keep their places until they return or are removed, as any absent domain does.

**Test:** `NewDomains.StopNoAppendIfTheyAreLostBeforeThat`.

## many-connections-take-a-shards-turns

**A tenant with many connections took most of a flooded shard**

**Found by:** a model that read the journal for faults left open.

**How it showed:** One tenant had 5,000 appends waiting for a shard on 100 connections, and another 200 on one. All 5,000 were ordered before the other's last. With one connection each, 264 were.

**Cause:** Requests that waited for a shard's credit took turns by connection.

**Fix:** Tenants take turns, and each one's connections take turns within its own. Now 264 come first either way.

**Cost:** Two more lookups for each request that has to wait (reasoned).

**Test:** `RoomyTenants.TakeTurnsAtAShardHoweverManyConnectionsTheyHave`, and the case.

## moving-the-only-sequencer-stops-the-cluster

**Moving the only sequencer stopped the cluster**

**Found by:** a model testing the operator's tools.

**How it showed:** It got a new address by the documented steps. Nothing was served, and `member add` never ended.

**Cause:** The other nodes knew only its old address, and the command that brings the new one needs an engine that reaches it.

**Fix:** A sequencer whose file gives it another address than the metalog dials the storage nodes and relays, unless it follows a leader. If it leads
and hears no engine, it commits the new address itself. Engines learn that from the storage nodes.

**Cost:** None (reasoned).

**Test:** `test_the_only_sequencer_can_move` in tests/operations/test_status.py.

## new-leader-counts-a-report-again

**A new leader counted a quota's report again**

**Found by:** The model that built quotas, by reasoning.

**How it showed:** In the simulator, a report's answer was lost and the sequencers restarted. One record then counted twice.

**Cause:** An engine repeats a report until it is answered, and only the leader's memory knew which were filed.

**Fix:** From cluster version 2 on, the entry that files bytes also names their reports. The metalog's state keeps the last number of each of the 4,096 loops that have reported most lately.

**Cost:** A new kind of entry, and up to 96 KiB of a snapshot. The first version has no room for the numbers, so a repeat can still count, until its trim, before the upgrade is finalized.

**Test:** `TenantQuotas.ANewLeaderDoesNotCountAReportAgain`.

## one-failed-read-wipes-the-sole-sequencer

**One failed read wiped a sole sequencer**

**Found by:** a model following up suspected losses.

**How it showed:** One read of the newest metalog file failed at a boot. The sequencer started from the older file, elected itself, and wrote its
first checkpoint over the sound one. The tail was 0 for good. One failed read on each of three did the same.

**Cause:** A file that couldn't be read counted as empty, "since the others have it".

**Fix:** A failed read is repeated block by block. If it still fails where the newest entries may be, the sequencer starts empty, casts no vote, and
writes nothing until the voters have admitted it and it has their log. Without a leader it boots again after 2 s, and reads again. A bad sector past the
end of the entries, or in the older file, stops nothing.

**Cost:** With a lasting bad sector in one sequencer's newest entries, an election by all waits until a person moves that folder aside (reasoned).

**Tried in vain:** [Letting it vote as an empty disk](ordering.md#failed-read-and-one-empty-sequencer-lose-records).

**Test:** tests/sequencer/unreadable_test.cc.

## one-late-save-stops-a-followers-saves

**One late save stopped a follower's saves for 10 s**

**Found by.** A model that tested an earlier fix.

**How it showed.** After one save had timed out on a healthy cluster, the next follower repeated 21 of 22 pages.

**Cause.** [The fix for a full tenant](security.md#full-tenants-follower-hangs-at-its-position) paused all saves after a failure.

**Fix.** Each further page is saved, with a timeout of a second until one succeeds.

**Test.** The case of this name in tests/cases.

## primary-that-misses-another-group-stays

**A primary that missed another group stayed**

**Found by:** a model acting as tester, on real processes.

**How it showed:** A primary couldn't connect to another group's replicas. Every append with a further tag there timed out, though its followers reached all nodes.

**Cause:** Failover counted only complaints about a loop. Only a record's home dials, so nobody complained of this one.

**Fix:** A loop that fails to connect to all of a shard's live replicas gets a complaint itself. Counting each of its own complaints would have blamed every primary for one node that can't be dialled.

**Test:** `TwoGroups.APrimaryThatMissesTheOtherIsReplaced`.

## record-with-many-tags-fails-shards-over-for-ever

**Record with many tags fails shards over for ever**

**Cause.** The links' copies queued behind each other, so `Failover::diagnose` found their shards stalled. A failover killed the link, which was then sent and replicated again.

**Fix.** [Few links are under way at once, and bytes that move are no stall.](../load-is-no-failure.md#a-large-record-with-many-tags)

**Test.** The case of this name, `Links.ThatCrossASlowNetworkCauseNoFailoverAndAreSentOnce` and `LinksToManyShards.OfALargeRecordLeaveAFewAtATime`.

## relay-cut-off-from-one-shard

**A relay that was cut off from one shard hid it from its engines**

**Found by:** a model reading its own fixes, and then shown on real processes.

**How it showed:** The only relay couldn't reach the replicas of one shard of three. That shard took no append and no read for 20 s, though the engines could reach it,
and the relay passed its health check.

**Cause:** A relay stops serving only when it misses most shards, because a shard that is really down must not send every engine past it. A late request tried
only the spare relay.

**Fix:** A request's every eighth timeout sends it straight to the replica, while a relay serves the engine. A relay fails its health check if it misses any shard.

In a large cluster it is every sixteenth, so that a short overload doesn't have hundreds of engines dial the replicas.

**Cost:** Each call to such a shard waits for eight timeouts, which is up to 1.6 s, or twice that in a large cluster. While a shard is down, the relays are unhealthy too (reasoned).

**Tried in vain:** Going straight also when no relay serves. That defeated the restraint by which a crowd of engines leaves dead relays bit by bit, as its story showed.

**Test:** `RelaysCutOffFromOneShard` in tests/sim/stories/progress_test.cc, and the case of this name, also with `--two`.

## relay-cut-off-from-storage

**A relay that was cut off from storage stopped its engines**

**Found by:** a model testing the sequencers and relays.

**How it showed:** The only relay lost its links to the storage nodes. No append or read by tag succeeded, and every `/healthz` was 200.

**Cause:** It went on streaming the metalog, so its engines never went direct.

**Fix:** A relay that fails to connect to every replica of most shards stops serving, gives no fences, and fails `/healthz`. It can't tell a dead
shard from one that only it can't reach, and one dead shard must not send all engines past their relays. So a relay that is cut off from a few shards
still serves, and those rely on its engines' spare relay.

**Cost:** Engines served again after 5 s (measured on real processes).

**Test:** `OneRelay.ThatIsCutOffFromStorageIsPassedBy` in tests/sim/stories/progress_test.cc.

## relay-that-reaches-only-the-leader-stops-reads

**A relay that reached only the leader stopped all strong reads**

**Found by:** a model testing the sequencers and relays.

**How it showed:** The only relay lost its links to the two followers. No engine answered a strong read, and every `/healthz` was 200.

**Cause:** A relay served as long as the leader's stream arrived, but a fence needs a majority. Engines stay with a relay that serves.

**Fix:** A relay whose fences have failed for 2 s stops serving and fails `/healthz`, so its engines take another or go direct. It keeps asking, and
comes back with its first fence. An engine whose fences fail now fails `/healthz` too.

**Cost:** Reads stall for about 3 s first (reasoned).

**Test:** `OneRelay.ThatReachesOnlyTheLeaderIsPassedBy` and `CutOffEngines.OneThatReachesOnlyTheLeaderFailsItsHealthCheck` in
tests/sim/stories/progress_test.cc.

## removal-leaves-two-replicas

**Two removals left every shard with two replicas**

**Found by:** a model testing the operator's tools.

**How it showed:** Of four storage nodes one was dead and rebuilt elsewhere. `member remove` of a live one waited, and then that of the dead one
succeeded, and so did the first. Every shard had two replicas, and `status --check` passed.

**Cause:** Only a drain was checked for leaving too few nodes, and a node without replicas needs no drain. The wanted number of replicas then shrank
with the number of nodes.

**Fix:** One check serves drains, removals and replacements: no change may leave a shard fewer nodes than it has, and wants, replicas. So the add of a
node that never got a replica can now be undone too.

**Cost:** None (reasoned).

**Test:** The `Removal` tests in tests/sequencer/moves_test.cc.

## restarted-leader-that-misses-storage-stays

**A leader that missed storage stayed after a restart of all**

**Found by:** a model acting as a tester.

**How it showed:** One sequencer could not reach the storage nodes. If it won the election after all sequencers had restarted, the cluster served nothing for as long as that lasted.

**Cause:** A leader that awaited its witnesses skipped all its chores, and passing the lead on was one of them.

**Fix:** It now skips only the chores that propose entries.

**Test:** `CutOffStorage.GetsAnotherLeaderThanTheOneThatAllHaveElected`, and the case of this name.

## safe-to-stop-beside-a-cut-link

**The leader was safe to stop though its followers couldn't reach each other**

**Found by:** a model testing the operator's tools.

**How it showed:** `status --check` passed. After the leader was stopped, no other could be elected.

**Cause:** Followers talk only to the leader, so no one tried the link between them.

**Fix:** Sequencers probe each other, and tell the leader whom they haven't heard for 2 s. `status` shows that, and a sequencer is safe to stop only
if another voter reaches a majority without it. A storage node is safe to stop only beside replicas that no one fails to reach.

**Cost:** Four small messages a second between each two sequencers (reasoned).

**Test:** `SafeToStop.IsNoLeaderWhoseFollowersCannotReachEachOther` in tests/sequencer/working_test.cc.

## safe-to-stop-beside-cut-followers

**SAFE TO STOP missed cut links that weren't in use**

**Found by:** a model testing the operator's tools.

**How it showed:** A shard's two followers couldn't reach each other, or storage reached only the leading sequencer. The primary, or the leader, was marked safe to
stop, and after its stop no append worked.

**Cause:** Followers never talk to each other, so no one complained. And the rule for sequencers went only by their complaints about each other.

**Fix:** A storage loop probes the other replicas of its shards each second. A sequencer that any node of another role fails to reach doesn't count toward
the majority that must remain.

**Cost:** A connection and a probe a second between any two replicas of a shard. One engine that reaches only some sequencers makes the others unsafe to stop (reasoned).

**Test:** The `SafeToStop` stories in tests/sim/stories/progress_test.cc, and the case of this name, also with `--sequencers`.

## scan-misses-a-shard-that-the-relay-reaches

**A scan missed a shard that the relay reached**

**Found by:** a model acting as tester, on real processes.

**How it showed:** An engine lost its own links to one group of replicas. While another reader scanned a share that it did reach, every scan of the log timed out.

**Cause:** Large scans go to the replicas directly, and fall back on the relay after a silence. An answer from any shard ended that silence.

**Fix:** Each shard has its own time of silence.

**Test:** `WideScans.SoDoesOneThatMissesOneGroupWhileAnotherKeepsAnswering`.

## sequencers-newest-entries-are-lost-unnoticed

**The sequencers' newest entries were lost unnoticed**

**Found by:** a model acting as a tester.

**How it showed:** Every node was killed within a second of eight appends, and the sequencers' folders went back to just before them. The cluster served again without a word, and up to eight records had other numbers.

**Cause:** Only the storage loops' anchors could tell, and `Anchor::poll` saves once a second.

**Fix:** The leader commits a cut only when [witnesses](../witnesses.md) among the storage nodes have synced its place. They halt on a metalog that lacks it, and keep their data.

**Test:** `LastChunksLostEverywhere.StorageThatLostPowerAtTheAcknowledgementHalts` and `LastChunksLostBesideOtherLoops.ShardsWithoutAWitnessStopToo`.

## serving-shards-count-as-down

**Shards that served counted as down**

**Found by:** a model testing the operator's tools.

**How it showed:** The engines reached one storage node of three. It became every primary and all calls worked, but `status` said that no shard took appends, and
`retention.age` stood still.

**Cause:** The [test of progress](lifetime.md#age-retention-deletes-while-storage-is-unreachable) asked that requests reach followers too. No release had this bug.

**Fix:** It asks that only of the primary.

**Cost:** None (reasoned).

**Test:** `Ageing.GoesOnWhileTheEnginesReachOnlyThePrimaries` in tests/sim/stories/progress_test.cc, and the case of this name.

## shards-without-a-witness-follow-a-shortened-metalog

**Shards without a witness followed a shortened metalog**

**Found by:** a model acting as a tester.

**How it showed:** With twelve storage nodes and rolled-back sequencers, the nine witnesses halted. The other three gave stale strong reads, and then halted when the sequencers' newest folders were put back.

**Cause:** While it waited for [its witnesses](../witnesses.md), the leader only held back cuts and epochs. It still answered fences and registered loops, which then anchored the wrong incarnation.

**Fix:** It does neither until enough witnesses follow.

**Test:** `LastChunksLostBesideOtherLoops.ShardsWithoutAWitnessStopToo`.

## short-lived-follower-never-saves

**A follower that lived for under a minute never saved an empty page**

**Found by.** A model acting as a tester.

**How it showed.** A function followed a quiet prefix until it had caught up. A trim took only what it had passed, and yet its next run failed with `Trimmed`.

**Cause.** The minute between two saves of empty pages ran from the follower's start.

**Fix.** The first page is saved too, if it has moved the position.

**Test.** `test_a_follower_saves_its_first_page_though_that_is_empty` in tests/objects/test_locks_and_positions.py, and its twin in node_objects.js.

## slow-fences-end-a-blocking-read

**Slow fences ended a blocking read**

**Found by:** simulator seed 203550. About one seed in 3,000 failed so.

**How it showed:** 18 of 19 relays were very slow, and a read that was to wait for 50 s got `unavailable` after 3 s. It wasn't tried on real processes, whose clients
would have asked again.

**Cause:** The engine had the one sound relay, but every way from there to the sequencers led through slow hubs, so a fence took over 2 s. [The rule for an engine
that is cut off](dispatcher.md#blocking-read-sleeps-on-a-cut-off-engine) took that for no fence at all, though entries and heartbeats kept coming.

**Fix:** While a publisher serves the engine, new records wake its reads, so it gives the fence 10 s.

**Cost:** An engine that hears and can't send keeps its sleepers until its subscription lapses, for 7 s in place of 3 (reasoned).

**Test:** `StuckReads.SleepersStayWhileFencesAreOnlySlow` in tests/sim/stories/stuck_reads_test.cc.

## slow-link-behind-a-relay-fills-with-copies

**A slow link behind a relay carries copies**

**Found by:** a model auditing the journal, and then tried on real processes.

**How it showed:** At 4 Mbit/s, an append of 1 MB through a relay took 2.2 s. A read of it from replicas behind such links took 19 s, where 2 s would do. Small appends
worked again 0.1 to 20 s after the append, and later than 10 s in four runs of seven. After the read it was 0.4 s (measured once). The relay's fences shared its slow link in that append.

**Cause:** An engine sees only its own connection, so it asks again while the answer is on its way.

A read had a second cause. After 300 ms of silence the engine took the shard for dead, gave its permit for a large page back and began afresh. So it had no use for the answer that then came.

**Fix:** A relay notes each large append, and each fetch of a large page, until its answer passes. It drops a repeat to the same replica while a slow message is crossing that connection, which its driver already knew.
For a fetch it answers `kQueued`, so the engine stays. After 5 s a repeat passes anyway, since other messages may keep the link busy.

**Tried in vain:** Dropping repeats without an answer. That cured the append, and the read still took 13.9 s.

The same audit noted that slow leaders and relays cause needless failovers. By reading, those end too: each doubles the shard's timeouts, and a slow leader
loses the lead. That wasn't run on real processes.

**Cost:** The read now takes 2.1 s, and small appends work 4.3 s after the large append (measured, one run each). A large request that is lost beyond a busy slow link is repeated after up to 5 s (reasoned).
Each replica that was asked still sends the answer once.

**Test:** The `SlowLinksBehindARelay` stories, seen to fail without the fix, and the case of this name, also with `--read`.

## stale-replica-hides-the-last-copy

**A stale replica hid the last copy of a batch**

**Found by.** Seed 94005073 of the simulator, as "a ruined segment was never mended".

**How it showed.** Two replicas lost the segments with one batch. The third had that batch, but had been away for more failovers than the metalog keeps, which is 256 or more outside the simulator.
The two were never mended, and the third stayed read-only for ever. Nothing was deleted from its disk, and no answer was wrong, but nobody could read the batch.

**Cause.** A loading replica drops the batches of [compacted epochs](../forgetting-epochs.md) that nobody vouches for, on the ground that its peers have them. It dropped them from memory at once, and so didn't offer them.
Its log then waited for a peer to read those very batches back.

**Fix.** It keeps them, and serves them to peers, until the log may write. A peer takes a batch only in place of one with the same epoch and offset, so a dead one does no harm.

**Rejected on paper.** The replica could stay in the loading state until then, which is one line. But a loading replica serves no markers and no held records, which a peer may need before it can read anything back.

**Test.** `OldEpochs.AReplicaThatCannotJudgeItsLastBatchesStillMendsItsPeersWithThem`. Without the fix it fails with each of 21 seeds.

Two more seeds gave the same message, and both were the simulator's own mistakes:

| seed | mistake | now |
| --- | --- | --- |
| 94007364 | A loop had emptied its folder, and its shard was wholly trimmed. The check waited for it to write a batch. | Such a loop counts as mended once the cluster has settled. |
| 95005097 | It destroyed the only two copies of entries that delayed reports then ordered. | Another replica must have reported the range as durable. |

The second was the only failure among 100,000 fresh seeds that ran after the fix, from 95000000 on: 70,000 `within-f`, 15,000 `beyond-f`, 10,000 `garbled` and 5,000 `calm`.
The first 37,000 ran on 2c2a2b8d with the fix and the first correction, and the other 63,000 on 845e5f64, which has both corrections.

## stalled-witnesses-miss-a-shortened-metalog

**Stalled witnesses missed a shortened metalog**

**Found by:** a model, by reading [the witnesses' design](../witnesses.md).

**How it shows:** Most witnesses are late for a cut, so the leader commits it without them. Then all nodes stop, and every sequencer loses that synced cut. The cluster goes on, and gives the cut's numbers out again.

**Cause:** The leader's wait for a witness has a limit. With more than 2f+1 storage nodes that is 150 ms, and a congested one isn't awaited at all.

**Fix:** [A panel of witnesses](../panel-of-witnesses.md), from cluster version 3 on.

**Earlier attempts:** Two fixes were built on 3df49358 and run in the simulator. Neither was kept.

- The leader committed no cut until so many witnesses had synced it that too few others were left for a restart. 11 of the first 61 seeds within f then made no progress, seed 3 first. A commit is a prefix, so that wait also blocks every other entry.
- It waited so only for witnesses that still report. 300 seeds passed, but `Floods.MoreEnginesBuyATenantLittle` failed, and so did `Floods.SoDoesOneThatSharesItsEngineWithAFloodOfLinks`, whose quiet tenant took 178 ms against a limit of 150.
  It also leaves the loss in place for witnesses that are paused.

A third was built on 909141d6, for clusters of at most 2f+1 storage nodes, such as the usual three. There every shard needs the same f+1 nodes, and any f+1 witnesses meet the f+1 that a restart needs.

- Without a limit on the wait, it closes the gap there. But 10 of the first 111 seeds within f made no progress, seed 59 first. When most storage nodes stop just after a cut, no later entry commits, so no leader serves: an operator gets no status, and can neither trim nor remove the dead nodes.
- **With a limit of 3 s it was kept.** Overload no longer opens the gap in such a cluster, since each answer begins the 3 s anew. It now takes most storage nodes to stall between a record's sync and its cut's, and to stay so for 3 s.
  The cost is that appends wait for a congested witness, and that commands can wait 3 s when most storage nodes stop under load.

**Why a fix has a price:** Take two shards on separate nodes. Each must take appends while the other's nodes are away, also after a restart. So the first has a record acknowledged while the second's nodes are stalled. Now all nodes stop,
every sequencer loses that cut, and only the sequencers and the second shard's nodes start. All their disks are exactly as if the power had failed before the cut, and in that history the second shard must go on. So it gives the number out again.
Only giving up the shards' independence would prevent that.

**Test:** `LostChunksInAnyShape.HaveNoAcknowledgedCutWhileTheWitnessesStall` and `.AreMendedThoughTheWitnessesWereLate`.

## starts-without-storage-lengthen-the-votes

**Each start without storage lengthened the votes**

**Found by:** a model, since the story `ManyStarts.*` took 110 s in place of 3 s.

**How it showed:** While all storage nodes were down, each restart of all sequencers made the next election slower.

**Cause:** A sequencer saved its commit only together with a new entry, and a leader that awaits its witnesses proposes none. So every start left more entries that seemed uncommitted, and votes carry those.

**Fix:** A sequencer also writes when its commit enters a new term. That is at most one more write for each election.

**Test:** `ManyStarts.DoNotLengthenTheVotesWhileStorageIsDown`.

## storage-memory-grows-with-shards

**A storage loop's memory grew with its shards**

**Found by.** a model testing limits.

**How it showed.** After 512 records of 1 MiB over 256 shards, an idle loop whose settings add up to 10 MiB had about 540.

**Cause.** Each primary has two buffers, which kept the size of their largest turn.

**Fix.** They are freed when they are cleared, if they have grown past 64 KiB.

**Cost.** Reasoned: an allocation for each turn in which one shard takes more than that.

**Test.** The case `storage-memory-grows-with-shards`, on real processes.

## unreadable-spare-stops-a-two-node-cluster

**An unreadable spare stopped a two-node cluster**

**Found by:** a model acting as a tester.

**How it showed:** One of two storage nodes restarted, and couldn't read a spare segment. It waited for more healthy replicas than the cluster has.

**Cause:** A boot can't tell a spare from the newest segment without reading it, so it failed at any such file.

**Fix:** The log opens without the file. If it then has every ordered entry, the file held nothing that counts, and is removed. Otherwise the loop stands still as before.

**Test:** `TwoNodes.DoWithoutASpareThatCannotBeRead`.

## waiting-call-stays-with-a-newly-cut-off-engine

**A waiting call stayed with an engine that had just been cut off**

**Found by.** A model acting as a tester.

**How it showed.** A `take` with `wait` was served after 20 s, though its job was there and a second engine worked.

**Cause.** Only the reads between rounds were bounded by the caller's timeout. A round's own had 10 s each, and the call's deadline includes its wait.

**Fix.** A call that waits fails as `unavailable` if no round has ended within its timeout, or within a second if that is longer. Its client then goes on through another engine.

**Test.** `Waiters.AreSentAwayIfTheirFirstRoundHangs`.

## waiting-calls-keep-returning-to-a-half-cut-engine

**Waiting calls lost 10 to 20 s at each return to an engine without storage**

**Found by.** A model acting as a tester.

**How it showed.** Such an engine passes its trials, so a client tries it again now and then. A free lock or a ready job then took up to 21 s.

**Cause.** [A round had no bound](ordering.md#waiting-call-stays-with-a-newly-cut-off-engine).

**Fix.** The same. Such a return costs a second, as it does for an append.

**Test.** `Waiters.AreSentAwayIfTheirFirstRoundHangs`.

## wrong-clock-sets-the-time-while-a-sequencer-is-down

**With one sequencer down, another's wrong clock set records' times**

**Found by:** a model reading the code while it tested with a recorded history.

**How it showed:** In the simulator. After the leader was lost, and with one of the other two clocks behind, records' times went on from the last
tick, up to 10 s and the outage behind. And a clock that was ahead still counted after its node had stopped, so a second one that went wrong later
moved the time for good.

**Cause:** The time is what a majority of the clocks have reached, which with two of three is the slower one. A silent follower's last reading counted
for the rest of the term.

**Fix:** While it hears all the sequencers, the leader notes the time that they agree on, and passes it to its followers. Each runs it on by its
monotonic clock. That stands in for any sequencer that has been silent for a second, so one wrong clock is a minority again.

**Cost:** 8 bytes in each message to a follower (reasoned).

**Test:** The `AWrongClock` tests in tests/sequencer/working_test.cc.

## deaf-peers-repeat-a-late-echo

**With two deaf sequencers of five, the other three kept losing the lead**

**Found by:** The simulator's seed 30074259, one of 100,000.

**Cause:** The last frames that reached the deaf nodes had been 295 and 450 ms late. Each frame that they sent echoed those, so their peers measured that round trip a hundred times a second, for ever. The role's mean rose to it within half a second, and with it the gap between the healthy sequencers' frames, up to 200 ms. That is longer than a leader waits for its majority. The first guess, that the clocks' rates differed, was wrong: a print of the samples showed that they were constant.

**Fix:** A frame is echoed again only for 200 ms, or for four of its way's timeouts if that is longer. With 200 ms alone, sequencers that were short of packets caused a failover in one story. Its first echo goes out however late, since a peer that asks rarely would otherwise give no sample at all.

**Test:** `FramesTest.PeersThatWentDeafAfterALateFrameSlowNoOther`, whose healthy peer had a timeout of 250 ms without the fix, and has under 6 ms with it.
