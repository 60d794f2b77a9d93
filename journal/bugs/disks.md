# Bugs in disks and files

## bad-block-refuses-a-young-append

**A bad block makes a replica refuse a young append**

**Found by:** A model testing the repair of bad blocks on real processes.

**Promise:** An append that never landed fails with `trimmed` only after a delay of 15 s.

**How it shows:** A follower is down while its shard's last hold ends. An append to a tag that was never held begins, and a trim passes an older record of that tag. The follower starts with a bad block in the freed part, and becomes the primary.
The append arrives after 6 s, and fails with `trimmed` and an unknown outcome. Nothing is lost, and nothing lands twice.

**Cause:** `Reclaimer::freed_by_a_peer` takes it that the peer has given the IDs their grace. A peer with no holds frees its log at once, and keeps the IDs in its index. The follower still has a held file, so it makes a forward pass, which raises `ids_lost_before`.
`Admission::rule_on_age` applies that to every tag. With a bad block it began with [this fix](lifetime.md#bad-block-waits-for-the-trims-grace). A damaged held file did the same before it.

**Fix:** That fix was undone. With a damaged held file the refusal remains (run), and has no case of its own. That file can't be mended while it keeps tags that the peers have dropped, so its grace ends early.

**Cost:** A bad block waits for the grace again.

**Test:** The case of this name, which is timed, and failed before.

## bad-sectors-in-packed-segments-stop-shards

**A bad sector in a packed segment stopped shards**

**Found by:** a model.

**How it showed:** One unreadable sector in a packed segment took its loop out of service for ten seconds. With one on each of two nodes, shards took no appends.

**Cause:** The blocks of a [packed](../packing.md) file share sectors. So a patch first read the sectors at its edges, even those that it covered whole, and a failed read stopped the loop.

**Fix:** A write reads only a sector that it shares with other blocks. If that fails, the patch waits, and the unreadable neighbours are fetched too. All are then written together, with the table from its copy if that shares the sector. Zeroing the neighbours would be simpler, but the error may pass, and they may be the last copy.

**Left as it was:** One bad copy of the map isn't written again. If neither copy can be read, the loop is out of service until it gives the file up.

**Test:** The case of this name, `Packing.MendsEachUnreadableSectorWithoutStopping` and `Packing.KeepsWhatNoPeerHasInASectorThatIsUnreadableForAWhile`. `Packing.IsNotExpectedToMendTwoUnreadableMapsInPlace` shows what is left.

## catching-up-shard-blocks-conditions-elsewhere

**A shard that was catching up blocked conditions on another**

**Found by:** a model acting as tester, on real processes.

**How it showed:** One follower was dead and the other still copying. After one append with a further tag on a sound shard, every conditional append to that tag timed out.

**Cause:** The link stays open while the home's record may still be ordered. The leader ended such an epoch only if too few replicas were heard, and the one that copied was heard.

**Fix:** It ends the epoch after 3 s without a quorum of replicas that are both heard and up to date. A shard that is down still begins links, so each further append to it can delay a condition by those 3 s.

**Test:** `DeadShard.NorDoesOneWhoseOnlyFollowerIsStillCopying`.

## check-misses-a-node-of-the-file

**`status --check` missed a node that was never added**

**Found by:** a model testing the operator's tools.

**How it showed:** A storage node was in every sequencer's file, was down and was no member, and the cluster was `Healthy.`

**Cause:** Only the file's engines were compared with what runs.

**Fix:** The status names each node of the leader's file that this sequencer has never seen as a member. Plainly comparing the file with the members would be wrong: after `member remove`, the check would fail until all sequencers had restarted, since they read their files only once.

**Cost:** None.

**Test:** `Status.NamesANodeOfTheFileThatWasNeverAddedButNotOneThatWasRemoved` in tests/sequencer/files_and_status_test.cc.

## cluster-grows-beside-a-hung-disk

**A cluster grew from one sequencer beside a hung disk**

**Found by:** a model testing the operator's tools, by reading. It was then shown on real processes.

**How it showed:** While a storage node's disk hung, `member add` made a second sequencer a member, and only then waited for that node. After a power cut it would have
[consented to a fork](clients.md#stopped-replica-consents-to-a-fork), which wasn't run.

**Cause:** Before the change, the leader asked only that every storage node be up. An idle loop doesn't notice that its disk hangs.

**Fix:** Every storage loop must first have saved an anchor with an entry of the last 5 s. A disk that stops after that is still waited for, but only once the change is made.

**Cost:** Adding a sequencer to one or two takes up to a second longer (reasoned).

**Test:** `OneSequencer.GrowsOnlyOnceEveryStorageNodeCanRecordThat` in tests/sim/stories/histories_test.cc, and the case of this name.

## cut-off-home-blocks-links-between-others

**A home that was cut off from a busy shard blocked links between others**

**Found by:** a model reading its own fixes, and then shown on real processes.

**How it showed:** One shard's replicas couldn't reach another's, which other appends kept moving. 300 appends needed a link between the two, and an append from the
same home to a third shard timed out after 15 s.

**Cause:** [A stall](disks.md#paused-shard-blocks-links-between-others) was told only by a log that stood still.

**Fix:** A shard that has answered none of a loop's links for 5 s is stalled for that loop too, until it answers one of the links that are sent to probe it.

**Cost:** Other appends with links wait for those first 5 s (reasoned).

**Test:** `StalledLinks.NorDoThoseOfAHomeThatIsCutOffFromABusyShard` in tests/sim/stories/stalled_links_test.cc, and the case of this name.

## damaged-index-raises-no-alert

**A damaged index raised no alert**

**Found by.** a model testing the operator's tools.

**How it showed.** One bit of an index file was flipped. The node logged it and rebuilt the index, and `MetalogDiskDamage` stayed quiet. A damaged held file, anchor or label, and a lost segment, were as quiet.

**Cause.** The alert read only the log's count of bad blocks. An index is mended by a reboot of its loop, which resets the actor's metrics.

**Fix.** Whatever finds a file damaged or unreadable calls `Env::note_damage`. The loop outlives its reboots, and shows `disk_recent_damage` for an hour, which the alert reads. It is a gauge because most damage is found
at a start, before a monitor has seen a counter at zero.

**Cost.** None. A restart of the process ends the alert early. A sequencer's damaged metalog file still raises none: a bad chunk there can't be told from a torn write.

**Test.** `DamageAlert.*` in tests/sim/stories/damage_alerts_test.cc, and the case.

## damaged-last-chunk-on-every-sequencer

**A damaged last chunk on every sequencer passed for a torn write**

**Found by:** a model that read the code.

**How it showed:** Every node was killed at an acknowledgement, and the last cuts' chunks got a flipped bit on each sequencer. The cluster served again, and their records had other numbers.

**Cause:** No sound chunk followed the damage, so the sequencers elected the longest prefix that was left.

**Fix:** [Witnesses](../panel-of-witnesses.md) give the rest back.

**Test:** `LostChunksInAnyShape.AreMendedThoughAllLostPowerAtTheAcknowledgement`.

## damaged-newest-block-everywhere-stops-a-shard

**Damage to every replica's newest block waits for an operator**

**Found by:** The model that wrote [outlines](../outlines-and-remnants.md).

**How it shows:** All nodes are killed, and a bit of the newest record is flipped on all three replicas. Each says that its log ends before what it had synced, and the shard takes no appends. With one sound replica it heals.

**Cause:** No copy is left of entries that the metalog has ordered. That is more than f faults.

**Why it stays open:** A block's checksum doesn't say which of its bytes are wrong, and the newest entries are in no checkpoint of the index. So nothing tells their tags and request IDs.
Take two histories that differ only in the lost record's tag and ID, and whose damage leaves the same bytes. A shard that goes on gives both the same answers. If it answers a read of any tag, it hides an acknowledged record in one history, against promise 3. If it takes any append, it makes a second record in one history, against promise 4.
So it can only refuse, until an operator accepts the loss.
This proof is for any damage. The case flips only one bit, which trying each bit against the checksum would find. That was not built, since after wider damage a chance match would invent data.

**Tried:** The first version of outlines took a bad last block for ordinary damage and went on. `TheDraftsCanBePutBackThoughTheAnchorWentWithThem` then lost a record.

The same holds for the last chunks of every sequencer, since they alone say which numbers the last records got. Going on there [renumbered records](disks.md#damaged-last-chunk-on-every-sequencer).

**Test:** The case of this name, which is expected to fail.

## different-bad-blocks-in-open-segments-stop-a-shard

**Different bad blocks in open segments stopped a shard**

**Found by:** a model acting as a tester.

**How it showed:** Each of three replicas had one bad block, each in another record, and all waited for each other.

**Cause:** An open segment has no table, so a boot couldn't find the batches behind a bad block.

**Fix:** [The outline](../outlines-and-remnants.md) says where they lie, and the block is repaired in place.

**Test:** The `OpenSegments` stories, which also have sectors that can't be read.

## engines-stay-with-a-relay-that-drops-large-packets

**Engines stayed with a relay that dropped large packets**

**Found by:** a model acting as tester, on real processes.

**How it showed:** The only relay's link dropped packets above 1,400 bytes. Up to half of the steps with 4 KiB records timed out.

**Cause:** Each new connection carried small messages, so the engine came back at once. The first large message then stalled it for a second.

**Fix:** From the second break in a row, a node stays away from a sole relay for 2 s, and twice as long after each further one, up to 32 s. If it finds no sequencer within half a second, it takes the relay after all. Each return to a relay that is still broken delays calls by about a second.

The first attempt counted only moves to a sequencer. The case passed, but the engine once stayed for 7 s, because the new connection usually answered before any sequencer was asked.

**Test:** `ASoleRelay.ThatLosesLargePacketsIsLeftUntilItIsMended`.

## every-restart-packs-the-whole-log-again

**Every restart packed the whole log again**

**Found by:** A model acting as a tester.

**How it showed:** After a shard had left a node, each restart rewrote 39 of its 40 segments, and freed nothing.

**Cause:** A packed segment's table still lists the dropped batches, and the gain was measured against the segment's unpacked size.

**Fix:** It is measured against the file's size on the disk.

**Test:** The case of this name, and `Packing.IsNotRepeatedAfterARestart`.

## failed-read-in-a-merge-discards-the-index

**A failed read in a merge discarded the index**

**Found by.** the simulator's random faults.

**How it showed.** Reads failed for a while on several storage nodes, and two of them threw their indexes away as damaged. Their logs were trimmed, so they couldn't index them again, and the cluster never recovered. In a story it hit every replica.

**Cause.** A merge's scanner reported any failed read as damage, which [other readers no longer do](lifetime.md#one-failed-read-discards-a-trimmed-log).

**Fix.** It reports the read's own failure, so the merge is put off. If the file stays unreadable, a lookup or the scrub finds that.

**Cost.** None.

**Test.** `BadReadsOfSmallRuns.InEveryReplicasMergeLoseNothing`. It wasn't shown on real processes.

## failed-reads-cut-a-segment-for-good

**Five failed reads on each replica cut a segment for good**

**Found by.** a model that tried suspected losses on real processes, with reads failed by `strace`.

**How it showed.** The first five reads of the newest segment failed at each node's boot. After a restart with no fault, none of the 200 acknowledged records could be read.

**Cause.** A block that couldn't be read came back as zeros, which recovery took for a torn end. It then recycled, removed or shrank the segment, and blanked the drafts. Three more places had the same mistake:
the scrub removed a sealed segment whose table it couldn't read, a purge copied an unreadable header or table as zeros, and a replica cut its log at the first batch that it couldn't load.

**Fix.** Those reads now fail, and [the loop waits for the file](lifetime.md#one-failed-read-discards-a-trimmed-log). A segment that really is damaged beyond repair is removed by the same rule, and no longer at once.
A replica that meets a bad batch while loading, for a failed read or a wrong checksum, cuts its log only once a peer has answered with that batch and has settled all that would go (`PeerCheck`).

A block of the newest segment that reads, with a wrong checksum, still ends the log. That can't be told from a torn write, and the promises allow it on f replicas only.

**Cost.** Reasoned: a shard whose every replica has a bad batch past its checkpoint stays down, with its files whole, where it used to stay down with them cut.

**Test.** `BadReads.AtAnyPointOfEveryReplicasBootLoseNothing`, `ThatTheScrubsMeetOnEveryReplicaLoseNothing` and `AndBadBlocksThatEveryReplicaMeetsAtItsBootCutNoLog`.

## failed-write-back-counts-as-synced

**Without direct I/O, a failed write-back could count as synced**

**Found by.** a model auditing the project's notes, by reading.

**How it showed.** It never did. It takes a file system that has no direct I/O and fails a write-back, and none was at hand.

**Cause.** The kernel reports a failed write-back once for each open file, to the first sync that asks. The log has two durable writes in flight, so the later one could take the earlier one's error, and the earlier one be reported as durable.

**Fix.** Durable writes of a file that goes through the page cache take turns, so each gets its own error.

**Cost.** Reasoned: on such file systems a busy log has one write in flight, and not two. Direct I/O is unchanged.

**Test.** `RealDisk.HasOneDurableWriteOfACachedFileInFlight`.

## folders-name-is-never-synced

**A folder's name could stay unsynced**

**Found by.** a model auditing the project's notes, by reading.

**How it showed.** A node that starts on folders which exist syncs none of their parents, as its system calls show. The loss itself takes a kill between a `mkdir` and its sync, and then a power cut before the file system commits by itself.

**Cause.** Only the process that made a folder synced its parent.

**Fix.** Every start syncs each parent on the way that it could have written to.

**Cost.** A few more syncs at each start.

**Test.** `RealDisk.SyncsTheNamesOfFoldersThatAKilledProcessMade`.

## frozen-engine-outlives-a-copy-of-the-folders

**A frozen engine outlives a restore from a copy of the folders (no breach)**

**Found by:** a model reading its own fix, and then tried on real processes.

**How it showed:** An engine was frozen from before the folders were copied until after they were put back, with an HTTP erase in its socket. It didn't halt. With its
mark the erase got `restored`. Without, it erased a record of the new history.

**Cause:** Such a copy leaves no sign. To an engine that has seen nothing later than the copy, it is a restart of all the sequencers.

**Fix:** None, since no promise is broken. The manual makes a backup of "all the folders of a stopped cluster", and says to "stop every node, including the
engines" for a restore. It tells an HTTP caller of a restore "only if it sends its mark". Halting the engine wouldn't protect an unmarked call either: one that
waits in a proxy reaches a new engine, which can't tell it from a new call. The manual's table now says which engines halt.

**Cost:** None.

**Test:** The case of this name, which sends the mark. `--no-mark` shows the rest.

## full-btrfs-disk-never-boots

**A full Btrfs disk never booted**

**Found by:** a model acting as a tester.

**How it showed:** Another program filled the storage nodes' Btrfs disks, and they were restarted. No loop booted, so reads failed and a trim freed nothing.

**Cause:** A boot writes the manifest and the log's end again, in case an earlier sync failed. A file system that copies on write needs room for that.

**Fix:** Without room, the boot goes on, and the loop repeats those writes until they fit, before any other write to the log. Until then it counts as full, and reports no more than is ordered, so no cut counts on bytes that may only seem durable.
Releasing the ballast at the boot was rejected, because the trim needs it.

**Test:** `RefusingDisk.ThatCopiesOnWriteBootsForReadsAndIsFreedByATrim`.

## grown-cluster-never-rebuilds-a-dead-node

**A grown cluster never rebuilt a dead node**

**Found by:** a model acting as a tester.

**How it showed:** Three nodes were 78% full, a fourth was added, and one died. A third of the shards stayed under-replicated, the removal was refused, and `status` gave no reason.

**Cause:** [The check for room](../room-for-moves.md) counted the dead bytes of shards that had moved away. Only a full loop shed those, and that check kept it from getting full.

**Fix:** A loop now [packs its segments](../packing.md) once shards have left, and `status` names a shard that fits nowhere. Two earlier fixes were taken back, since each let one fault stop appends.

- Dead bytes could lie in the margin (a5c74694). That still left two shards without a copy, and [the rebuild filled two nodes together](disks.md#rebuild-fills-a-grown-cluster).
- A loop refilled as soon as its dead bytes would crowd out a rebuild (98920f5f). The case passed, but [one kill during that refill stopped shards](disks.md#one-kill-during-an-early-refill-stops-shards).

**Test:** `ThreeNodesAtFirst.NeitherEmptyNorFillANodeForTheBytesOfShardsThatHaveMoved`, `FourNodes.RebuildNothingThatWouldFillThemUntilAFifthComes`, and the case of this name.

## grown-cluster-with-several-loops-never-rebuilds

**A grown cluster with several loops never rebuilt a dead node**

**Found by:** a model acting as a tester.

This was [the same bug](disks.md#grown-cluster-never-rebuilds-a-dead-node) on nodes whose loops share a disk, and it has the same fix. An earlier attempt missed it, because each loop counted all the disk's free room as its own.

**Test:** The case of this name.

## hung-disk-blocks-elections

**One hung disk blocked every election**

**Found by:** a model testing the sequencers and relays.

**How it showed:** A follower's disk hung, and the leader paused for half a second. The two sound sequencers elected no one for as long as the disk
hung.

**Cause:** The hung one came first in turn, won the pre-vote, and took the others' votes. It could never count its own, which must be synced, and
began again each time they had restarted their timers.

**Fix:** A sequencer doesn't campaign while a write has been in flight for an election timeout. Nor is one whose disk hangs named as a successor.

**Cost:** None (reasoned).

**Test:** `AHungDisk.WinsNoElectionAgainAndAgain` in tests/sequencer/working_test.cc.

## hung-disks-replicas-are-never-rebuilt

**A hung disk's replicas were never rebuilt**

**Found by:** a model acting as tester, on real processes.

**How it showed:** A node's disk hung while its process ran on. Its shards stayed under-replicated beside a spare node, and `member add` waited for ever.

**Cause:** The mover gave up only on loops that were silent or full.

**Fix:** A replica that lags because its disk hangs is treated as one that lags because it is full: it holds up no command, and is rebuilt after `sequencer.rebuild_after`.

**Test:** `ANodeWhoseDiskHangs.HoldsUpNoAddAndItsReplicasAreRebuilt`.

## hung-open-of-a-segment-goes-unseen

**A scrub that hangs in opening its segment goes unseen**

**Found by:** A model that tried to break [the later watch on a scrub](disks.md#queued-scrub-passes-for-a-hung-disk).

**Promise:** A storage node whose reads hang counts as unhealthy.

**How it shows:** On a primary, `openat` of an old segment was held up for 100 s. The scrub came to it, and `status --check` still succeeded 20 s later. With the segment's reads held up instead, it failed. By reading, the log seals and sweeps nothing meanwhile, since it runs one such job at a time.

**Cause:** 57ffac52. `start_reading` (src/server/storage/log/maintenance.cc) marks its job as begun only once `start_on` has opened the file.

**Earlier code:** A build without that change passes. a4a6fed watches no reads.

**Fix.** The job is marked as begun before it opens the file.

**Cost.** None.

**Test.** The case of this name, which failed before.

## hung-reads-on-one-replica-block-cold-reads

**One replica whose reads hung blocked its shards' cold reads**

**Found by.** A model that recorded histories under faults, with `strace` delaying one node's reads.

**How it showed.** On the primary alone, reads of the segments hung while writes went on. Reads of old tags and scans timed out, though two replicas were sound, and `status --check` passed. It showed in 4 of 4 runs, and on a4a6fed too.

**Cause.** The loop was alive, and answered each copy of a fetch with "queued", so the engine asked the same replica for ever. The test for a hung disk watched only writes. A primary also watched the reads that appends wait for, and no others.

**Fix.** The same watch now covers the reads of the log, of the index and of the held files, each by itself. A loop whose reads have made no progress for 2 s reports that its disk hangs, and so loses its primaries and fails `status --check`.
It refuses the fetches that need the disk, and the engine goes to another replica.

**Cost.** A cold read that meets such a disk takes 2.1 s (measured). Three comparisons a turn (reasoned). A disk that needs over 2 s for every single read counts as hung.

**Tried in vain.** On paper, the sum of all finished loads as the sign of progress: reads of the index would hide that the log's hang. And the log's count of finished waves: one large page on a slow disk can take longer than 2 s.

**Left.** One read that hung while others of its kind finished wasn't noticed, until [a later fix](disks.md#one-hung-segment-blocks-its-reads).

**Test.** `HungReads.OnOneReplicaLeaveColdReadsToTheOthersAndAreReported`, seen to fail without the fix, and the case of this name.

## kill-during-a-rebuild-stops-the-cluster-for-good

**Kills during a rebuild stop the cluster for good**

**Found by.** a model acting as a tester.

**How it showed.** Three storage nodes of four had just begun to copy the fourth's trimmed shards, and were killed. With all four back on untouched disks, no shard ever served again.

**Cause.** A replica that starts from a peer's base moves its log's beginning before a checkpoint has the markers. A boot takes that for a damaged index, and kept the whole loop silent until another replica was healthy.
Each loop so withheld the sound shards that the others were waiting for.

**Fix.** An unfit shard now waits alone. The loop takes over its disk, and reports and serves the rest. The guard is the same as before: the shard's log, its held file and its part of every checkpoint stay, and no purge runs,
until another replica is healthy and has read its copy back. If the index couldn't be opened at all, the loop makes no checkpoint meanwhile, since that would remove the index's files.
A folder that may be another node's, or that has missed erasures, has no sound shard, and still waits as a whole.

**Rejected.** Marking the copy as unfinished in the log's manifest: a batch can move the log's beginning before the manifest is saved. Making the checkpoint first: the peer keeps its log for only two seconds, and a busy loop's checkpoint may take longer.

**Test.** `Steps/RebuildThatIsKilled.*` ends three loops after each of 20 counts of changes to their disks.

## lagging-keeper-stalls-a-rebuilt-replica

**A rebuilt replica waited for ever for a peer that lagged too**

**Found by** simulator seed 100080, in the suite's own range. [The fix for slow rebuilds](lifetime.md#rebuild-with-held-records-never-ends) had caused it.

**How it showed.** Two followers stayed behind a primary that had trimmed what they lacked, and the shard took no appends.

**Cause.** A replica that has copied a peer's markers ignores other peers' newer bases for as long as that peer answers. The peer lagged too, and answered for ever that it had nothing.

**Fix.** Only an answer with batches counts. After 3 s without one, the replica starts again from a newer base.

**Cost.** None.

**Test.** `HeldRepair.ARebuiltReplicaGivesUpOnASourceThatLagsToo` in tests/sim/stories/held_repairs_test.cc. It wasn't shown on real processes.

## lost-packed-segments-fill-the-disk

**Lost packed segments filled the disk**

**Found by:** A model acting as a tester.

**How it showed:** A node that used 100 of 128 MiB lost its 24 packed files. Mending them took every byte of its disk, and never ended.

**Cause:** A lost file was mended into a whole one, with zeros for the shards that had left, and nothing packed it again in that boot.

**Fix:** The job that ends a file's mending writes it as a packed file. It leaves out only batches that are all zeros, so it depends on no state that a crash could take back. If that fails, as for want of room, the whole file stays, as before.
That job goes before further patches. Without this the case still failed in one run of two.
The file keeps the size that its name says. The first version could make it shorter, which seed 518 took for damage.

**Cost:** The log's other background work waits while that one segment is written.

**Test:** The case of this name, and `Packing.MendsALostFileIntoAPackedOneWhereverThePowerFails`.

## new-node-beside-full-disks-crowds-a-domain

**A node that is added beside full disks puts two replicas in one domain**

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** docs/configuration.md: "A shard's replicas are spread over domains."

**Harm.** Adding a node is what an operator does when disks fill. Half of the shards lose their replica in a sound domain, and get two of three in one. `member add` reports success,
and `status` doesn't mention it. While the disks are full it can't be undone, since a full node takes no replica. A trim repairs it (seen). The loss of that domain then takes f+1 replicas of those shards.

**How often.** 3 of 3, 3 of 6 shards each time. The control, with room, is right.

**Cause.** 3a41574, src/server/sequencer/placement/mover.cc:162-168: when no replica has to go, the first full one is the victim, and `placement_.best_removal` isn't asked. It should choose among the full ones by domain.

**Previous release.** No: a4a6fed is right (1 of 1). This is a regression.

**Fix.** `Placement::best_removal` chooses again, by domain first, then a full replica, and then by load.

**Cost.** A full replica stays if dropping it would crowd a domain, so its shard stays under-replicated until a trim (reasoned).

**Test.** `AFullNode.KeepsItsReplicasIfANewNodeSharesAnothersDomain`, and the case of this name.

## new-node-does-not-relieve-full-disks

**A new storage node doesn't relieve full disks**

**Found by.** a model testing the operator's tools.

**How it showed.** Three storage nodes were full. A fourth was added, as the manual advised, and appends still failed with `disk_full`.

**Cause.** A loop's shards share its segments, so that one sync serves them all, and a segment is freed only when no shard needs it. The replicas that move away lie in every segment between those that stay, so the old
nodes free nothing. One node with room is also fewer than the f+1 that an append needs.

**Fix.** Each old loop in turn [empties its folder and refills](../refilling-a-full-loop.md).

**Not tried.** The room could also come back by compacting segments. The index and the checkpoints name records by their position in the log, so a compaction has to rewrite those too, with a crash
possible at each step, and on a disk that has no room. Punching holes instead would free only whole blocks of one shard, which small records never make, and the scrub and the purge would have to know of them.
Either is a new feature, with a new format.

**Cost.** A copy of each old loop's kept log.

**Test.** The case of this name, and the story `AllFull`.

## old-manifests-cost-a-boot-for-each-segment

**Old manifests cost a boot for each segment**

**Found by.** a model acting as a tester.

**How it showed.** A node that had refilled got its earlier manifests back. After a minute and 18 boots, it had given up 18 of 44 segments.

**Cause.** A loop gave up only the file that had failed, and found the next after its next boot.

**Fix.** A boot that may go on with whatever is left checks every listed segment's header. It drops all that are something else by now and have no table. Their files stay until peers have read back what the log lacks.

**Test.** `OpenFiles.ThatOldManifestsMisnameCostOneRefill`.

## one-full-disk-makes-the-others-keep-half-more

**One full disk made the others keep half as much again**

**Found by:** a model acting as tester, on real processes.

**How it showed:** Another program filled one disk of three. The other two grew past `retention.size` until they were full too, and no shard took appends.

**Cause:** The leader divided each loop's bytes by the number of live replicas. One that stored nothing counted as a copy.

**Fix:** Any choice of loops gives a lower bound of the size. The leader now also computes it without the loops that lag, and takes the larger bound. Leaving them out always would stop all trims while every loop copies something, as in a drain.

**Test:** `SizedLog.KeepsItsSizeBesideALiveReplicaThatStoresNothing`.

## one-hung-segment-blocks-its-reads

**One hung file on one replica blocks its reads while other reads go on**

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** "The cluster keeps working with f replicas of each shard" that are slow, or whose reads fail for a while.

**Harm.** Reads of the tags in that segment time out, call after call, though two replicas are sound. `status --check` passes. So ef0eb93 works only if no other cold read finishes
on that loop for 2 s. The journal's "Left" names this, but the README's known issues and expected-failures don't.

**How often.** 2 of 2. In the control, without other readers, the read takes 2.2 s.

**Cause.** src/server/storage/congestion.h:22 takes any finished block for progress, and reads/fetcher.cc (`wait_for_disk`) answers each copy with `kQueued`, so the engine never asks another replica.
The age of the oldest load, or of the `place`, would show it.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** Progress now means that the oldest unfinished read has changed (`PendingReads`). A loop whose oldest read of the log, the index or the held files stays the oldest for 2 s hangs, as before: it refuses
fetches that need the disk, loses its primaries and fails `status --check`. The log's reads now include those of a segment's table and of the scrub, behind which a scan would wait unnoticed.

**Tried in vain.** On paper, the age of the oldest read. A slow disk with a deep queue would pass 2 s under load, on all replicas at once. Such a disk still ends its oldest read soon.

**Cost.** The read that meets the file takes 2.1 s (measured). A set's insertion and removal for each read of the disk (reasoned). One hung file takes all of its loop's cold reads away, and not only its own.

**Test.** `OneHungFile.LeavesItsReadsToOtherReplicasThoughOtherReadsFinish`, seen to fail without the fix, and the case of this name. No test hangs only a table's read or the scrub's.

## one-kill-during-an-early-refill-stops-shards

**One kill during an early refill stopped shards**

**Found by:** a model acting as a tester.

**How it showed:** After a node was added, a healthy one emptied its folder to shed dead bytes. One kill then stopped half of all appends until a copy had caught up.

**Cause:** An attempt at [another bug](disks.md#grown-cluster-never-rebuilds-a-dead-node) refilled loops that weren't full, which uses up the one fault that their shards may have.

**Fix:** That attempt was taken back.

**Test:** `ThreeNodesAtFirst.NeitherEmptyNorFillANodeForTheBytesOfShardsThatHaveMoved`.

## open-segment-is-never-scrubbed

**The open segment was never scrubbed**

**Found by.** a model testing disks.

**How it showed.** A flipped byte in the newest segment of a quiet cluster was still there after three rounds of the scrub. The next boot would have ended the log at it.

**Cause.** The scrub ended its round at the first unsealed segment, since only sealed ones could be patched.

**Fix.** It compares the open segment's blocks and header with their image in memory, and writes those again that differ. That needs no peer. A block that has been only a draft for ten minutes is padded and written, so it is reached too.

**Cost.** Reasoned: up to 4 KiB of padding for each ten minutes.

**Tried in vain.** Closing the segment after some age would leave a quiet log a large, nearly empty file each time.

**Test.** `Scrub.MendsTheOpenSegmentWithoutAPeer` and `Scrub.ReachesWhatAQuietLogHadOnlyInADraft`.

## packaged-engine-cannot-make-its-socket

**A packaged engine couldn't make the socket of the manual's examples**

**Found by.** A model following the manual as a new user, by reading.

**How it showed.** It wasn't run, since no test here has a running systemd. The units have `ProtectSystem=strict` and their own user, so `/run/metalog/engine.sock`, which the SDKs' examples name, can't be made.

**Cause.** The units named no runtime folder.

**Fix.** `RuntimeDirectory=metalog`. It is preserved when a unit stops, because several `metalog@` units of one host share it.

**Cost.** None.

**Test.** `test_an_engine_may_make_the_socket_that_the_manual_names` reads the packaged units, and `systemd-analyze verify` accepts them. That is weaker than a run under systemd.

## paused-peers-get-a-node-blamed-for-its-mtu

**`status` told a healthy node to check its MTU**

**Found by:** A model acting as second reader, which paused two of three storage nodes again and again.

**Cause:** A connection to a paused peer breaks, and takes the large probe with it. A peer that woke for a moment counted as heard for two more rounds, and rounds counted even if no large probe was sent in them.
Pauses that broke no connection didn't show it, in three runs of 40 s on idle processes.

**Fix:** Rounds count from the first large probe that is sent, and only while the peer is heard in every one of them. Once the fault is found, a longer gap is allowed, so that one late probe doesn't end the verdict.
Having a peer say which large probe it last got wouldn't help, since that probe was really lost.

**Test:** `NodeThatSendsNoLargePackets.IsNotOneWhosePeersArePausedInTurn` failed on 39 of 40 seeds, and now on none of 100 (simulated). The case of a real fault still names the node in all 25 looks.

## paused-shard-blocks-links-between-others

**A paused shard blocked links between two others**

**Found by:** a model auditing the journal and the tests.

**How it showed:** 300 appends had a further tag on a paused shard. Another client's append from the same home, with a further tag on a sound shard,
timed out.

**Cause:** An engine has one credit for each home's appends with links, and those that waited for the paused shard kept all of it.

**Fix:** When a link's shard has ordered nothing for a second, the home takes it for stalled. It gives up every attempt that needs that shard, begins
no other, and tells the engine so. The engine takes the append's credit back and sends it again a little later. The stall ends when the metalog shows
that the shard's log has moved, and twice a second one link is sent to make it move. The second doubles with each stall until a link is ordered
quickly, so a shard that is only slow still gets its links.

**Cost:** Other appends with links may wait for a second when a stall begins. After it, or after an election of over a second, those that waited take
up to a second longer. Each waiting append is sent again two or three times a second. There is a new status between nodes (all reasoned).

**Tried in vain:** A second's patience also for an unanswered link whose shard has moved since. That gave up attempts whose answer had merely got lost,
so such a link gets 5 s.

**Test:** `StalledLinks.TakeNoCreditFromLinksBetweenOtherShards` in tests/sim/stories/stalled_links_test.cc. Two more stories there show that an idle
shard and a slow one get their links.

## power-loss-takes-a-half-mended-segment

**A power loss took a half-mended segment**

**Found by.** `metalog-sim --seed 120006239` at e70bb45a, the only failure of [a sweep](../interrupted-moves.md#the-sweep).

**How it showed.** Three replicas of four lost segments' files, and the fourth had a damaged anchor. One of the three mended part of its segment and read that back for the fourth, which then gave up its copy.
After a power loss no replica could read some of those entries.

**Cause.** The first patch of a lost segment makes its `mending-` file. The file was synced, but the folder wasn't, so a power loss could take the file's name.

**Fix.** Each round of patches also syncs the folder. Appends don't wait for that. The seed passes with it, though any change of the disk's work also changes the run.

**Test.** `LogDamage.TheMendedPartOfALostFileOutlastsAPowerLoss`.

## primary-that-gets-no-large-packets-stays

**An idle primary that got no large packets kept its shard**

**Found by:** A model acting as a tester.

**How it showed:** A storage node with a wrong MTU led a shard that was sent only links. Every append of 4 KiB with a further tag there timed out, and `status` said that the cluster was healthy.

**Cause:** The home's connection timed out about once a second. Each new one carried the small probe, whose answer ended the doubt, so nobody complained. The shard had written nothing, so it didn't count as stalled.

**Fix:** A loop also complains of a peer whose working connection has broken three times while a link of over 1 KiB was being repeated. The complaint ends 10 s after the last break.
Counting all breaks was rejected on paper: both ends see them, so the faulty node would blame every peer. Silence alone was too, since overload looks the same.

**Cost:** `status` names the node for up to 10 s after the fault has ended. Only links give this evidence, and an engine's own requests don't.

**Test:** The case of this name, and `Links.MoveAnIdlePrimaryThatGetsNoLargePackets`.

## queued-scrub-passes-for-a-hung-disk

**A scrub that waits behind held reads passes for a hung disk**

**Found by.** A model that tried to break [the watch on the oldest read](disks.md#one-hung-segment-blocks-its-reads). The cause is its reading.

**Promise.** docs/protocol/sequencers.md: a disk hangs if it has work and finishes none for 2 s. One that is only slow must not count.

**Harm.** With reads of 200 ms on all three replicas, and 100 readers of held tags, the primary moved 15 times in 25 s. `status --check` failed 56 times of 76, at times with "1 of 1 shards take no appends".
Every read and append was still answered. Without the scrub there was no failover and no failed check.

**Cause.** The scrub's read counts as pending from when its job is queued (`Maintenance::scrub_closed` and `load_table`, src/server/storage/log/maintenance.cc). It shares four threads and one queue with up to 64 reads of held
files (`kMaxLoading`, src/server/storage/holds/held_disk.cc). Those finish all the time, but have a watch of their own, so the log's oldest read stays the oldest for 16 reads' time. That passes 2 s from about 125 ms a read (reasoned).

**Previous release.** a4a6fed passes the case, since it doesn't watch reads. The scrub is watched since 329126b6.

**Fix.** The read of a scrub or a table is pending only from when a thread has begun its job.

**Cost.** A hang of that read is noticed up to one heartbeat later (reasoned).

**Test.** The case of this name, which failed before the fix. It is timed, so CI leaves it out, and the simulator's jobs have no queue for a story to fill.

## rebuild-fills-a-grown-cluster

**A rebuild filled a grown cluster**

**Found by:** a model acting as a tester.

**How it showed:** In a cluster that had grown, a rebuild took two nodes to 98%. Soon every shard failed appends until one had refilled.

**Cause:** An attempt at [another bug](disks.md#grown-cluster-never-rebuilds-a-dead-node) let dead bytes lie in the margin.

**Fix:** That attempt was taken back.

**Test:** `ThreeNodesAtFirst.NeitherEmptyNorFillANodeForTheBytesOfShardsThatHaveMoved`.

## rebuild-without-room-stops-every-shard

**A rebuild without room stopped every shard**

**Found by:** a model acting as tester, on real processes.

**How it showed:** Four storage nodes were 81% full, and one was killed. After `sequencer.rebuild_after` the cluster filled the other three, and all shards refused appends.

**Cause:** Nothing compared a shard's size with the room of the loop that was to take it.

**Fix:** [A copy begins only where it fits](../room-for-moves.md).

**Test:** The stories of `room_for_moves_test.cc`, such as `FourNodes.RebuildNothingThatWouldFillThemUntilAFifthComes`.

## rebuilt-replica-calls-a-young-append-too-old

**A rebuilt replica calls a young append too old**

**Found by.** the model that fixed [the same on a full disk](lifetime.md#short-delay-on-a-full-disk-fails-as-trimmed), by reading. A script then showed it.

**How it showed.** A call with an unused ID began, a trim took a record of its tag, and the replicas were rebuilt one after another. 0.7 s after the trim, the call got `trimmed`.

**Cause.** A new replica copies each trimmed tag's marker, but not the trimmed IDs that its peer's index still has for the grace. So it can't tell the call from a repeat. By reading, a disk that has no room to copy held records drops released IDs early and answers the same.

A client then begins again, unless an attempt is in doubt. So a new call rarely fails, but the repeat of an earlier call whose record the trim took would land again.

**Fix.** It has two parts.

- A page of markers now brings the trimmed IDs that the peer still keeps. The index needed no new way to list them: the marker names each tag that has any, and its postings lie in the blocks that were just read.
  The new replica's index is then one that its peer could have, and it drops the IDs after a grace of its own.
- A full disk can't keep released IDs without the room that dropping them is meant to free. But the primary knows whether their grace is over. If not, it answers `kIdsLostEarly`, and the call fails in doubt
  and without `retry`. So a repeat makes no second record. A plain refusal wouldn't do, since the workflow engine reads that as "appended before".

**Cost.** Reasoned. A rebuild within a trim's grace copies 28 bytes more for each record that the trim took, until the grace ends. A new append that meets the second part now fails, where a client used to begin again.
That takes a full disk, a released tag and a trim during the call. A replica that has restarted counts the grace anew, so it may give that answer for up to 15 s longer than it must.

**Tried in vain.**

- Giving up on the IDs when a tag had too many for a page, or its blocks weren't cached. One busy tag then cost the whole shard its IDs, so a page may now end within a tag.
- On paper: keeping the log for the grace, as a shard with holds does. That is one line, but every trim would free its space up to 15 s later.
- On paper: keeping a rebuilt replica from becoming the primary for 15 s after a trim. It would stay so for ever under a retention, and stop a shard that has no other.

**Test.** The case of this name, and the `YoungIds` stories. Those for the rebuild and for a release on a full disk failed without the fix. Only the simulator has shown the full disk.

## refill-trusts-a-peers-bad-draft

**A refill trusts a peer's bad draft**

**Found by.** a model acting as a tester.

**How it showed.** A node with a damaged anchor emptied its folder once its peer had read its copy back. The newest record was only in the peer's `drafts`, which was bad, and the peer was then killed.

**Cause.** The reading left out the block that was still filling, and vouched for it all the same.

**Fix.** A reading that reaches that block has it padded and written to its segment first, and then reads it like any other.

**What remains.** A log that is still read-only after its boot vouches for the draft that this boot has read.

**Test.** `OpenFilesOfTwoNodes.VouchForNothingThatIsOnlyInADraft`.

## removed-files-go-unnoticed

**Removed files go unnoticed**

**Found by.** a model acting as a tester.

**How it showed.** `index-N`, `drafts` or `metalog-N` was removed under a running node. It went on using the open file, which no boot would find.

**Cause.** Only segments were looked for by name.

**Fix.** Each is now found and written again, with a warning. The log's count of its files pads the drafted block and makes a new `drafts`. The index's scrub copies a run from its open file when it gets there.
A sequencer looks for its files with a write, at most once a second, and begins a checkpoint in a new one.

**Rejected.** Starting the node again, as for other lost files. That closes the last copy, and a cleaner of old files may strike all nodes at once.

**Test.** `OpenFiles.ThatAreRemovedEverywhereAreWrittenAgain`, which cuts the power afterwards.

## safe-to-stop-beside-a-full-disk

**A storage node was safe to stop beside a full one**

**Found by:** a model testing the operator's tools.

**How it showed:** One of three was full, and didn't lag since the log was quiet. Another was `SAFE TO STOP`, and after its stop no shard took
appends.

**Cause:** The test counted the replicas that have all entries, with or without room for more.

**Fix:** It counts only those with room.

**Cost:** None.

**Test:** `SafeToStop.IsNoStorageNodeBesideAFullOne` in tests/sequencer/working_test.cc.

## sole-sequencer-and-a-bad-file-wait-for-each-other

**A sole sequencer and a storage node with a bad file waited for each other**

**Found by:** the simulator, once it drew clusters with one or two sequencers and only f+1 storage nodes.

**How it showed:** After a power cut no sequencer ever led. No release had this bug.

**Cause:** The sequencer needed the [consent](clients.md#first-sequencer-forks-after-a-power-cut) of both replicas. One had a damaged segment, and answered
nothing until a leader had said that its shards were safe elsewhere.

**Fix:** A loop that waits with a bad file tells what it has seen too. One that can't read its anchor stays silent, since any number may have failing reads.

**Cost:** None.

**Test:** `ALoopThatWaitsWithABadFileStillConsents` in tests/sim/stories/histories_test.cc.

## stalled-scans-block-large-reads

**Scans that waited for a paused shard kept all large reads out**

**Found by:** a model testing ordering and engines.

**How it showed:** Eight scans waited for a paused shard. A read of 2 MB of a tag on a sound shard failed after 10 s.

**Cause:** A loop has eight permits for large pages. A scan took one before it fetched, and kept it until its deadline. So did a read by tag.

**Fix:** An engine notes the shards none of whose replicas has answered a repeated fetch for 0.3 s. A scan that needs one answers with the records
that it has, or gives its permit back and waits with a small page. New ones begin small, so a crowd doesn't pass the permits round. A read by tag goes
back to a small fetch. The shard's first answer ends this.

**Cost:** While a shard is silent, scans that include it get pages of 64 KiB (reasoned).

**Test:** `StuckReads.ScansThatWaitForASilentShardHoldNoPermit` and `NorDoReadsByTagWhoseShardFellSilentAfterItsFirstAnswer` in
tests/sim/stories/stuck_reads_test.cc.

## strain-seeds-and-rebuilds-under-load

**The failing seeds of `Strain`, and rebuilds under load**

**Found by.** [the search for collapses](../searching-for-collapses.md), whose seeds 50111, 50145, 50438, 50824 and 40110 failed. The question was whether any is a state that doesn't recover.

**How it showed.** Three of the five pass today, and 50111 and 50438 fail as before. The 401 seeds from 60000 on all pass.

**Cause.** In both, a node with 15 or 20 primaries is down for 100 ms. It must be steady for 2 s, and then gets them back at ten a second, while its peers are nearly full. The story measures 2.6 s after the fault, during those moves.
Given 6 s more in a private build, the p99 is back at calm's about 3.5 and 4 s after the fault, and stays there. 50145 and 50824 stay calm for that long too.

**Fix.** The time to give primaries back grew with their number. Now one moves for each twelve shards of the cluster, and at most eight, in each tenth of a second. Both seeds pass, with the story unchanged.
The 2 s stay, since they keep primaries off a node that flaps.

**Cost.** More shards pause for their move at the same moment (reasoned). Clusters of under 24 shards are as before.

**Also tried,** on real processes on four cores of a busy machine, with `bench/machine/strain.py` and a peak of 193,000 steps a second. Each is one run.

| trouble | result |
| --- | --- |
| three times the peak for 15 s, at 70% otherwise | The backlog was gone 8 s after it. |
| a node wiped at 70%, with 8 s of the log kept | It was whole 6 s after the fault, under load. |
| the same at 85%, with 2 s kept | whole after 4 s |
| the same at 70%, with no trims | whole after 18 s |
| the same with 200 shards and holds, at over four times their peak | whole after 20 s |

So every rebuild ended under its load. Two floods did not end by themselves: [one with holds](lifetime.md#flood-with-holds-never-ends), which is fixed, and [one with small caches](quotas.md#flood-leaves-small-caches-on-the-disk).
The rebuild that outlasted its load on many machines ([Performance](../../docs/performance.md)) couldn't be tried on one.

**Test.** `ManyPrimaries.GoBackSoonToANodeThatHasRestarted`, and `METALOG_SEEDS=50111,1 sim_stories_test --gtest_filter='Seeds/Strain*'`

## third-shard-blocks-conditional-appends

**A paused third shard blocked conditional appends**

**Found by:** a model testing ordering and engines.

**How it showed:** Once a second an append had tags on shards 0, 1 and the paused shard 2. An append with `if_last` to the tag on shard 1 alone failed
after 15 s.

**Cause:** The home wrote all links at once, and the one on the sound shard stayed open for 5 s. A condition waits for its tag's open links, and there
was never a moment without one.

**Fix:** That of [paused-shard-blocks-links-between-others](disks.md#paused-shard-blocks-links-between-others). The first attempts are given up after a
second, and later ones write no link while one of their shards is stalled.

**Cost:** See there.

**Test:** `StalledLinks.LeaveNoLinkOpenForAConditionOnAThirdShard` in tests/sim/stories/stalled_links_test.cc.

## two-old-disks-wait-for-each-other

**Two old disks waited for each other**

**Found by.** a model testing the core's promises.

**How it showed.** With f = 2 on three nodes, two came back with disks from before erasures that the metalog had dropped. Each waited for two healthy peers, for ever.

**Cause.** A loop asked for f+1 full copies, or all the others, before it discarded its own. That assumes that no other loop waits.

**Fix.** One full copy is enough. The waiting loop can't serve from its own copy anyway, so only the refill brings redundancy back. A loop that waits is silent, so the last full copy is never given up.

**Cost.** Reasoned: if that one copy is lost during the refill, no old copy is left either. That takes more than f failures.

**Test.** `TwoOldDisks.DoNotWaitForEachOther`.
