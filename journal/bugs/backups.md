# Bugs in backups and restores

## backup-dials-a-moved-sequencers-old-address

**A backup dialled the old address of a sequencer that had moved**

**Found by:** the suite of old archives, which starts each archive on other ports than it was written with.

**How it showed:** `metalog backup` said that it couldn't reach a majority of the sequencers, though the cluster served.

**Cause:** The fix of [seed-hands-out-its-old-members](operations.md#seed-hands-out-its-old-members) made a node name the metalog's members. The metalog doesn't learn of an endpoint that was only edited in the cluster's file. No release had this bug.

**Fix:** The metalog says who the members are. For a member that the node's file lists too, the file says where it is, as at a4a6fed.

**Left:** The file may be the older of the two, which was [fixed later](operations.md#seed-hands-out-its-old-addresses).

**Cost:** None (reasoned).

**Test:** `test_every_archive_after_a_backup_and_a_restore` in tests/fixtures, seen to fail without it.

## backup-fetches-seven-times

**A backup over a slow link fetched its data many times**

**Found by.** a model testing the operator's tools.

**How it showed.** Over 40 Mbit/s, a backup of 16 shards fetched 233 MiB to store 28, and took 51 s where the link needs 6.

**Cause.** All shards asked at once, and each asked another replica after 200 ms, though its answer was only queued behind the others. The repeated answers were dropped before the rate counted them.

**Fix.** The shards line up for each storage loop (`backup::Source`), and only the first eight in a line may ask. A request is given up when its loop has been silent for the timeout, or has answered many later ones. Part of a
message counts as a sign of life, and while any loop's messages cross slowly, the timeout is the longest. Every answer counts toward the rate.

**Cost.** Reasoned: at most 4 MiB is in flight from a loop, and on a slow link a dead replica is left after 3 s. Measured: the case fetches 28 MiB in 7 s.

**Tried in vain.** Judging each loop by its own messages alone still fetched 11% twice in the simulator, since one loop's answers wait behind another's.

**Test.** `BackupLoad.OverASlowLinkEachBatchIsFetchedOnce`.

## backup-outgrows-the-disks-it-came-from

**A repeated backup didn't fit on the disks that it came from**

**Found by.** a model testing the operator's tools.

**How it showed.** Trims kept a log at 80 MiB, on disks of 132 MiB. After five backups into one folder, that had 144 MiB, and a restore onto the same disks, emptied, failed for want of room.

**Cause.** To spare copying the markers again, a folder kept its old base until more than half of the entries were trimmed. A restore writes all from the base on. The folder also dropped only whole pieces, of up to 256 MiB for each shard.

**Fix.** A backup takes new markers whenever its source has freed the folder's base. A threshold would have been a guess, since it can count only entries and the trimmed ones may be the large ones. A piece now ends at an eighth of its shard, or 1 MiB if that is more.

**Cost.** Reasoned: each backup after a trim copies the shard's markers again, and its held file if that was rewritten or its replica restarted. A folder has more files. Measured: the case's folder has 84 MiB.

**Test.** `BackupSize.ARepeatedOneKeepsNothingThatTheReplicasHaveFreed`.

## bad-block-after-a-restore-loses-held-records

**A bad block after a restore loses held records**

**Found by.** a model testing backups, by reading on from [the same loss in a rebuild](erasures.md#purge-during-a-rebuild-loses-held-records). A script then showed it.

**How it showed.** A tag was released, and held again before a trim had passed the release. A backup began while the replicas were acting on that trim, and another tag was erased before it ended.
After the restore, one byte of one replica's log was changed, and the cluster was started. Once that replica was the primary, the held tag read as `trimmed`. `metalog status` called every replica healthy.

**Cause.** By reading. The backup has `HoldPoints::decided` of a pass that its held file doesn't reflect, as a rebuilt replica has. That alone does no harm, because a restored replica loads its whole log before any pass.
But `Replica::load` cuts the log at a bad block, and leaves the rest to be pulled from the peers. The purge that the restore has ordered then rewrites the held file by a log that has the release and lacks the later hold.

**Fix.** That of the rebuild: a pass keeps a hold as it is stored while the log lags the held file.

**Test.** The case of this name.

## damaged-manifest-stops-all-backups

**Damaged manifest stops all backups**

**Found by:** a model acting as a tester. This is its report.

docs/backups.md: "Each run verifies the folder's files and replaces damaged ones."

After one flipped bit in `manifest`, the next backup fails with "back up into another", and the folder can't be restored. A flipped bit in a piece is mended. The refusal is clear and deliberate, so this may be only the page's mistake.

Cause: `Folder::take_over` (src/server/backup/folder.cc) returns EBADMSG, and `Backup` refuses the folder.

Suggested fix: keep a second copy of the manifest, or name the exception on the page (and drop this case).

Elsewhere: nothing seen.

**Fix and test:** They are those of [damaged-manifest-stops-every-backup](backups.md#damaged-manifest-stops-every-backup). The case of this name passes.

## damaged-manifest-stops-every-backup

**One bad bit in the manifest cost the whole backup**

**Found by:** a model that followed up earlier reports' leads. Another found it too, as `damaged-manifest-stops-all-backups`.

**How it showed:** The folder could be neither restored nor backed up into.

**Cause:** The manifest had one copy, and the pieces mean nothing without it.

**Fix:** A finished backup writes a spare copy just before the manifest, by the same ticket. Backups and restores read the spare only if the manifest is damaged, and a restore says that it did. This needs [cluster version 2](backups.md#stale-spare-manifest-restores-an-older-backup).

**Cost:** One more small file, and three syncs for each backup.

**Test:** `Backups.DamageToOneCopyOfTheManifestCostsNothingAndIsMended`. The story that damages each file now damages both copies.

## early-entry-halts-a-restored-node

**An early entry halts a restored node**

**Found by.** the simulator.

**How it showed.** A story of a restore began to fail when another fix shifted its timing. Restored storage nodes halted when the new metalog reached the length of the old one.

**Cause.** An entry of the old history was still on its way, and reached them after their boot. They kept it until its turn, and then took it for proof of another history.

**Fix.** An entry that came before its turn is dropped if it doesn't continue the hash chain. One that comes in its turn still halts the node.

**Test.** `Restores.AStorageNodeThatWasLeftOutHaltsThoughTheLogHasPassedItsTail`, unchanged.

## erasure-during-a-backup-is-half-restored

**An erasure during a backup is half restored**

**Found by:** a model testing backups. It restored backups that were taken under load, and compared each tag's records with a scan.

**Promise:** A backup is a consistent copy, and all readers see the same records.

**How it showed:** A tag with ten records was erased while a backup was copying. In the restored cluster, the first six had their data and the
last four were tombstones. Reads by the records' further tags had the data of three, four or six. A read of the tag gave six records, and then
said that its records up to the last were erased. The commits a4a6fed and 2cda94a do the same. Erasing the tag again mends it.

**Cause:** A backup takes its cut once it has the markers, and copies the logs afterwards. The replicas, and `ShardCopy::take_batches` too, redact each batch by the
newest erasures that they know. The pieces that were written earlier are redacted only by those of the cut, and the manifest has only those. So a later erasure
reaches what had yet to be copied, which differs from shard to shard, and the restored metalog doesn't know of it.

**Fix:** The backup can't copy the data instead, because the replicas may have purged it. So the manifest lists the erasures past the cut, and a restore orders them.

- A replica may redact by an erasure that the backup has yet to hear of. So the backup fences again after its last piece, and lists all erasures up to there.
- `upto` is moved back to the cut's tail, and the boundary to the start of the restore's epoch. The restored shards use the later numbers, epochs and offsets again.
- The pieces still vouch only for the cut's erasures, so the restored loops purge the rest, and the next backup redacts the folder.
- A backup that was cut off from the sequencers may get a snapshot that no longer lists such an erasure. It then takes a later cut.
- An idle cluster can have two backups with one cut, of which only the second has an erasure. A cluster that was restored from the first may add to the second's folder. So a backup
  copies all again unless the cluster has the listed erasures. The restore's incarnation depends on the list too, so hosts that mix the two backups are noticed.

A later cut for each erasure was rejected without a try: each makes the backup read the folder again, so steady erasures might keep it from ending.
A folder that an older version filled has no list, and is restored as before until its next backup.

**Cost:** Reasoned, not measured. A backup needs the sequencers once more at its end, and the manifest grows by about 50 bytes for each erasure during the copying. A cluster that is restored from such a backup begins with a purge.
It has the erasure, but not the appends between the cut and the erasure.

**Test:** The case of this name, and `tests/backup/erasing_test.cc`, where eight of ten stories fail without the fix. The check of every restore in `tests/backup/true_log.cc` had allowed each record of such
a tag to be erased or not. It now allows one answer.

## first-versions-backup-lowers-a-locks-fence

**Restoring a backup of cluster version 1 lowered a lock's fence for good**

**Found by.** The model that fixed [the same for version 2](backups.md#restore-lowers-a-locks-fence).

**How it showed.** By reading. Such a restore got no offset, and finalizing didn't make up for that.

**Fix.** Finalizing now [sets the offset](../object-terms.md), and `restore` says to do that before any lock is used.

**Why no offset can come sooner.** At version 1, any host may run 0.4.0, whose engine grants the number of its record, whatever the log says. Those numbers have no gaps, so that is the backup's tail plus the appends since. It is below a lost fence, and below any fence with an offset that another engine has granted. An offset would thus add a fall at each change between the two releases' engines to the one at the restore.

**Tried, and dropped.** At version 1, this release's engines took an offset from the clock. The case passed, with the fence 3599051446252001 after 41.
Then the engine went back to 0.4.0, which is allowed until finalizing, and the next fences were 4 and 6. A resource that had seen the large one would refuse every holder from then on.
Finalizing at the restore isn't possible either, since this release's `restore` is also [the way back to 0.4.0](backups.md#going-back-by-a-restore-erases-later-records).

**Not built.** Such a restore's ID could carry a mark, and this release's engines could refuse every grant after it until finalizing. But the mark outlasts going back to 0.4.0, so the next upgrade would stop all locks from its first engine to its end.
The same kind of mark [once paused functions so](backups.md#upgrade-after-a-restore-pauses-the-files-functions). What is left to try is a refusal that ends once 0.4.0 has served the restored log, which nothing records today.

**Test.** `TermsAfterAnUpgrade.FencesGoOnFromTheClock`. The case of this name shows the fall before finalizing, and is expected to fail.

## flipped-bit-after-a-kill-in-a-restores-election

**A kill in a restore's first election and one flipped bit stop the cluster**

**Found by:** a model testing [the fix for flipped bits after a restore](backups.md#flipped-bit-stops-a-restored-cluster), whose entry foresaw it.

**Promise:** The cluster keeps working with kills and flipped bits on a minority of the sequencers ([Promises](../../docs/promises.md#under-which-faults)).

**How it shows:** A sequencer is killed after it has synced the first election's entries, and before its next checkpoint. A bit flips in its newer file. If it restarts,
it halts. If all do, none leads. No data is lost, and moving its folder aside ends it.

**Cause:** The election commits while the other file still holds what the restore wrote. The sequencer falls back to that, and takes itself for one that was restored again.

**Fix:** [Each restore draws a new identity](../restore-identity.md).

**Test:** The case of this name.

## flipped-bit-halts-a-sequencer-that-joined-a-restore-empty

**One flipped bit halts a sequencer that joined a restored cluster empty**

**Found by:** a model testing [the fix for flipped bits after a restore](backups.md#flipped-bit-stops-a-restored-cluster), which misses this way in.

**Promise:** The cluster keeps working with flipped bits on a minority of the sequencers ([Promises](../../docs/promises.md#under-which-faults)).

**How it shows:** One sequencer starts with an empty folder at a restored cluster's first start, on a slow network. Later a bit flips in its first entries. If it restarts,
it halts. If all do, none leads. No data is lost, and moving its folder aside ends it.

**Cause:** It gets the restore's snapshot from the leader. If the entries arrive in a later turn, its checkpoint holds the restore alone. Only `Log::replay` notes that two
checkpoints are owed, and a snapshot from a leader doesn't pass through it. So the file stays that way until the next ordinary checkpoint.

**Fix:** `Log::install` notes the debt, and both ways pass through it.

**Cost:** Two more syncs on such a sequencer.

**Test:** The case of this name, also with `--alone`. It fails without the fix.

## flipped-bit-stops-a-restored-cluster

**One flipped bit stopped a restored cluster**

**Found by:** a model testing [the fix for second restores](backups.md#second-restore-is-undone-by-a-left-out-host), which brought it.

**Promise:** The cluster keeps working with flipped bits on a minority of the sequencers ([Promises](../../docs/promises.md#under-which-faults)).

**How it showed:** A bit flipped in one sequencer's first write after a restore. If that sequencer restarted, it halted. If all did, none led, and `status` said that only some
sequencers were restored. No data was lost, unless the operator believed that and restored the others.

**Cause:** The sequencer fell back to its other file, which still had what the restore wrote. So it took itself for one that was restored again.

**Fix:** A sequencer that started from a restore's checkpoint writes two checkpoints as soon as it has committed a later incarnation. Both files then begin past the
restore, so damage leaves a later log or an empty one. They are ordinary checkpoints, and no format changes. It costs two syncs after each restore.

**What remains:** A sequencer that stops during the first election, before those checkpoints are synced, and whose disk is damaged too, can still halt so (reasoned).
[Monitoring](../../docs/monitoring.md#no-sequencer-leads) now tells the operator to restore nothing, and to move that sequencer's folder aside. That remedy kept every record on real
processes, after a flipped bit without the fix and after a sequencer was restored again, each with one sequencer restarted and with all.

**Test:** The case of this name, also with `--alone`, and `FirstStartAfterARestore.LeavesNoFileThatDamageTurnsBackIntoTheRestore` in tests/backup/second_restore_test.cc.

## full-cluster-does-not-restore

**A backup of full disks didn't restore onto the same disks**

**Found by.** a model fixing backups, by reading. The case was written afterwards.

**How it showed.** Disks of 48 MiB were filled until every append was refused, and backed up. With records of 10 bytes, a restore onto the same disks, emptied, lacked "about 1 MiB" for the index.
With records of 1 MB and `storage.capacity`, it had "no room". Five other mixes restored, since a restored log has no padding and no ballast yet.

**Cause.** A restore demanded that the node not be full. But a replica finds out that it is full only after the batch that made it so, and its index then grows into the reserve.

**Fix.** A restore leaves half of the reserve free, as copies of held records do, and may pass `storage.capacity` by a sixteenth and one batch. Such a node starts full, serves reads, and takes appends after a trim.

**Cost.** Reasoned: a restore can now succeed and leave a node that refuses appends, which `status` says. The index's room is still an estimate on the high side, so a full disk that is mostly index may be refused.

**Tried in vain.** A case that stopped filling when `status` first said `disk_full` showed nothing in ten runs: that comes early, before the spare segments are given back.

**Test.** `FullCluster.*` and `ClusterAtItsCapacity.*` in tests/backup/room_test.cc, and the case. `RestoredLog.IsRefusedFarPastItsCapacity` guards the other side.

## going-back-by-a-restore-erases-later-records

**Going back by a restore erased later records**

**Found by:** A model acting as a tester. [Repeating later erasures](backups.md#restore-in-place-brings-erased-data-back) had caused it.

**How it showed:** After finalizing, the first two of a held tag's six records were erased. A backup from 0.4.0 was then restored, and 0.4.0 purged all six.

**Cause:** From cluster version 2 on, an erasure names a spared record by its ID and data if only a held file has it. The restore copied such erasures into a metalog of version 1, and 0.4.0 knows records only by their places.

**Fix:** For a backup of version 1, the restore finds those records and their links in the backup, and adds their places to the erasure. Both releases then spare the same entries. The manual now says to go back with the new release's `restore`, since the old one repeats no erasure.

**Cost:** Such a restore reads the backup once more on each host with a sequencer, if any later erasure spares some of its records.

**Test:** `LaterErasuresPastAnUpgrade.NameSparedRecordsAsTheFirstVersionDoes`, and the case of this name, which needs 0.4.0.

## http-erase-poll-after-restore

**Polling an erasure across a restore erased new records**

**Found by.** a model testing the clients.

**How it showed.** An erase answered `upto: 6` with a mark whose number was 1. After a restore, the poll with both got 200, and erased a record of the new history.

**Cause.** The header is the C++ client's mark, which [an erasure's answer didn't raise](lifetime.md#held-numbers-escape-the-mark).

**Fix.** See there.

**Cost.** None.

**Test.** `test_every_number_in_an_answer_counts_as_seen` in `tests/sdk/test_restore.py`.

## old-hosts-overwrite-a-restored-cluster

**Old hosts overwrote a restored cluster's metalog**

**Found by:** a model testing the operator's tools.

**How it showed:** Hosts B and C of three were frozen, and the backup was restored onto A and two new hosts, which acknowledged 20 records. B and C
woke while A restarted. A took their leader's snapshot over its own committed entries, and later passed it on. No copy of the new metalog was left.

**Cause:** A snapshot was checked only for the founding, which a restore keeps. Votes compared only terms and lengths, which mean nothing between two
histories.

**Fix:** Every message between sequencers carries the sender's *lineage*: its incarnation, where that began, and its commit index. Whoever is further
on can always tell whether the two have parted, and the other can too unless the incarnation began past its end. A message of another history changes
no term, casts no vote and brings no entry. In the case that it can't tell at first, a follower finds out from the snapshot or the hash chain, and
shuns that incarnation from then on, so the old leader costs it one election.

A voter goes on with its own cluster. Only a learner that a foreign leader addresses still halts, since its disk has just come back and that reveals a
partial restore. Likewise an engine, relay or storage loop that is being served no longer halts on the word of one other sequencer: it asks for a
fence.

The halted storage node's message, and the manual, advised emptying folders that could be the last copy. They now say to keep them or set them aside.

**Cost:** 24 bytes in each message between sequencers, and a change of that protocol (reasoned). Sequencers of two histories no longer elect anyone,
and say why.

**Test:** `AnOldLeaderNeitherOverwritesNorHaltsRestoredVoters`, `SequencersOfTwoElectNoOneAndSayWhy` and `OneOldSequencersWordHaltsNoNodeThatIsServed`
in tests/sim/stories/histories_test.cc.

## old-node-sends-restored-nodes-to-the-old-sequencers

**An old node sent restored nodes to the old sequencers**

**Found by:** a model that was trying to show another bug of restores, on real processes.

**How it showed:** The restored cluster's sequencer was down, and an old storage node ran on at an address in the new file. After 2 s the restored
storage nodes asked it for the way, followed the old sequencer, and halted. A new engine followed it too.

**Cause:** A node that has lost its sequencers asks storage nodes and relays for theirs, and believed any answer.

**Fix:** The question names the newest entry that the asker has applied, or that its anchor has seen. Only a node whose metalog has that entry answers
with sequencers.

An engine that has just started has seen nothing. To it, an old node looks exactly like one that knows where the sequencers have moved, so it may
still join the old cluster, if its own has no leader then. A client that has seen the restored log gets `restored` there.

**Cost:** 16 bytes in each probe (reasoned).

**Test:** `ALoopThatAsksForTheWayIsNotSentToAnotherHistorysSequencers` in tests/sim/stories/histories_test.cc.

## old-primary-pushes-into-a-restored-follower

**An old primary pushed a batch into a restored follower**

**Found by:** a model reading the code of restores. Another then showed it on real processes, in 3 of 3 runs.

**How it showed:** Two of three storage nodes were restored in place, and the third ran on as the old cluster's primary. With equal epochs and an idle
log the offsets were equal too. An append to the old cluster landed on a restored follower's disk, at the offset of the restored cluster's next
record.

**Cause:** As in [an old storage node](backups.md#old-storage-node-feeds-a-restored-replica).

**Fix:** As there.

**Cost:** As there.

**Test:** `AnOldPrimaryPushesNoBatchIntoARestoredFollower` in tests/sim/stories/histories_test.cc.

## old-storage-node-feeds-a-restored-replica

**An old storage node fed a restored replica**

**Found by:** a model following up suspected losses.

**How it showed:** A restore kept one storage node's address, and that node ran on with its old sequencers. A replica that the restored cluster
rebuilt copied its log from there. Once it was the primary, strong reads gave the lost history's records in place of acknowledged ones.

**Cause:** Replicas trust that an epoch and an offset name one entry, but a restore gives both out again. Direct messages between storage loops named
no incarnation. Nor did reports, and a restored metalog still names the boots that ran at the backup, so an old node's lengths could count toward a
cut.

**Fix:** Every message between storage loops ends with a stamp of its sender's incarnation. One function fills it in, and doesn't compile for a
message without one. A loop drops what has another stamp. The leader drops a report whose incarnation its own log doesn't continue.

**Cost:** 4 bytes in each message between loops and 8 in a report. Just after an election by all, a message may be dropped and sent again (reasoned).

**Test:** `AnOldPrimaryPushesNoBatchIntoARestoredFollower` and `OldReplicasReportsOrderNothing` in tests/sim/stories/histories_test.cc.

## one-dead-shard-stops-all-locks-after-a-restore

**After a restore, one dead shard stopped all locks**

**Found by.** A model that tried to break [an earlier fix](backups.md#restore-lowers-a-locks-fence).

**How it showed.** In a cluster that had once been restored, an engine restarted, and all replicas of one shard froze. It then granted none of 30 locks, though half were on the other shard.

**Cause.** An engine read the fences' offset at its first grant, and that was on one shard.

**Fix.** [The offset is in the metalog](../object-terms.md).

**Test.** The case of this name.

## open-connection-hides-a-restore

**An open connection hid a restore from a client**

**Found by:** a model testing the clients.

**How it showed:** A client's first engine was cut off from before a backup until after its restore. The client had appended through its second. After
the healing, the first engine gave it another record under that number, and no `restored`.

**Cause:** A client shows its mark when it connects. The engine judged the new incarnation by that old mark, and the client then took the new
incarnation for its own.

**Fix:** The engine [halts when it meets a restore](backups.md#paused-engine-erases-the-restored-history), so the client connects again and shows its present
mark. Copies of the folders that are put back leave no sign of a restore. So a client also connects again if an engine names a new incarnation, and the
mark has risen since it showed it there.

**Cost:** As there. When all the sequencers start again, clients reconnect, and their appends in flight are sent again.

**Test:** tests/backup/survivors_test.cc, and `test_an_open_connection_is_not_believed_about_a_new_incarnation` in tests/sdk/test_late_calls.py.

## paused-engine-erases-the-restored-history

**A paused engine erased records of a restored cluster**

**Found by:** a model following up suspected losses.

**How it showed:** An engine was frozen from before a backup until after its restore, with an HTTP erase up to 31 in its socket. It woke, went on, and
erased record 2 of the new history.

**Cause:** A node halted only if it had applied entries that the restore took back. This one had none, but its callers had seen them.

**Fix:** The incarnation that `metalog restore` begins has an even ID, and that of an election an odd one. A running node that meets a restore, in an
entry or a snapshot, halts before it acts on it, and its sockets go with it. That covers every kind of request.

Putting back copies of the folders leaves no such mark. There a frozen engine goes on, as after any restart of the sequencers, and only a caller's
mark protects it.

**Cost:** An engine or relay that ran through a restore must always be started again, as the manual already said. No format changes (reasoned).

**Tried in vain:** Refusing the requests that arrived before the engine learned of a new incarnation, on paper: the HTTP server's own client would
send them again.

**Test:** tests/backup/survivors_test.cc.

## plain-erase-fails-after-restore

**An erase without a wait failed after a restore**

**Found by.** a model testing the clients.

**How it showed.** While a restore's `replaced-N` folders existed, a repeated erase retried for 10 s and failed. Only the wait was meant to.

**Cause.** The command doesn't say whether its caller waits, so the sequencer refused all of them once only those folders were left.

**Fix.** It answers that the purge isn't done and needs an operator. A wait fails when that has lasted for its timeout, with the reason, and HTTP shows it in `waiting_for`.

**Cost.** The result has one more byte in that state. An older SDK's wait then lasts until the folders are deleted.

**Tried in vain.** Failing the wait at once. The nodes take a moment to notice that the folders are gone, so a wait that began right after their deletion failed.

**Test.** `test_only_the_wait_of_an_erasure_fails_while_data_from_before_a_restore_is_kept` in `tests/sdk/test_late_calls.py`.

## repeated-backup-copies-every-marker-again

**A repeated backup copied every marker again**

**Found by.** a model testing the fix of [backup-outgrows-the-disks-it-came-from](backups.md#backup-outgrows-the-disks-it-came-from), which caused it.

**How it showed.** With 300,000 trimmed tags and a small trim between two backups, the second copied 7.0 MiB for one new record.

**Cause.** Each newer base replaced all of the shard's markers.

**Fix.** The folder keeps its markers, and asks only for those above its old base. An index takes several markers of one tag, so a restore needs no change. The replica says how many it left out, and once the
folder has an eighth more than the replica, or 100 pieces of them, all are copied anew. They are also if the replica has carried fewer held records forward than the earlier one had.

**Cost.** Measured: the case copies 0.1 MiB. Reasoned: the replica still walks its whole index, and the backup's rate is still charged for each page. A folder may have an eighth more markers than it needs. Two messages between nodes gain fields.

**Tried in vain.** Nothing was built, but a threshold on the freed bytes was rejected: the folder would keep as much trimmed log as it has markers, and a restore might again not fit.

**Test.** `RepeatedBackup.CopiesOnlyTheNewMarkers` in tests/backup/load_test.cc, and the case. `PilesUpNoOutdatedMarkers` guards the fix's own risk.

## repeated-backup-with-a-rate-gives-up

**A repeated backup with a low rate gave up**

**Found by.** a model testing the operator's tools.

**How it showed.** With 64 shards, records of 512 KiB and 5 new bytes to copy, `backup --rate 128KiB` failed after 61 s, saying that no replica gave its log. So did every later run.

**Cause.** A backup probes each shard for its base with a pull of no bytes, and a replica answered that with a whole batch. The batches were dropped, but charged to the rate, and the wait for the rate counted as a lack of progress.

**Fix.** A replica sends a backup no batch for such a pull, and an answer without batches costs only its size. The timeout begins when the wait for the rate ends. The shards also [line up](backups.md#backup-fetches-seven-times), so their first requests keep to the rate too.

**Cost.** None known. Measured: the case takes under a second.

**Test.** `BackupLoad.ARepeatedOneFetchesNoOldBatch`, `AWaitForTheRateIsNoLackOfProgress` and `ManyShardsKeepToTheRate`.

## repeated-erasure-is-too-old-after-a-restore

**A repeated erasure was refused as too old after a restore or a rebuild**

**Found by.** The model that made [the first fix](erasures.md#repeated-erasure-is-too-old), as what that left.

**How it showed.** A tag was erased, a later record of it was trimmed, and the metalog dropped the erasure from its list. A repeat of the call got `conflict` in a restored cluster, or from a primary that had just been rebuilt.

**Cause.** Backups lacked the index of erased tags, and a restore didn't even index the erasures that its snapshot listed. A rebuilt primary answered before it had copied that index.

**Fix.** A backup copies the erased tags before it asks for its cut, so the cut has all their erasures. It adds those that the metalog drops meanwhile, and keeps them in its manifest. A restore indexes them and the listed ones.
A primary that is still copying gives no answer where it would say "too old", and the engine asks again.

**Cost (reasoned).** Once the metalog has dropped an erasure, each backup copies 24 bytes for each erased tag, and has them in memory and in both manifests. Such a manifest has version 5. All this needs cluster version 2.
While a rebuilt primary reaches no peer that has the index, a call that is really too old times out. If a backup reaches only replicas that are still copying, it takes what they have.

**Test.** `RepeatAfterARestore.*` and `OldErasure.IsNotRefusedByAPrimaryThatStillCopiesTheErasedTags`.

## restart-after-a-restore-repeats-a-lost-step

**A restart after a restore repeated a lost step**

**Found by.** A model acting as a tester.

**How it showed.** A restore lost an order's approval and its charge, so the order timed out and failed. Its restart needed no force, and charged again under a new key.

**Cause.** A restart weighed only the recorded steps, and the lost ones have no record.

**Fix.** The result of such a workflow already says that a restore has cut its history. That now counts as a risk, which needs force.

**Test.** `Copies.OfAHistoryThatARestoreHasCutNeedForce`, and the case of this name.

## restart-after-a-restore-repeats-an-old-sdks-lost-step

**A restart after a restore repeated an old SDK's lost step**

**Found by.** A model that tested an earlier fix.

**How it showed.** As [with today's SDK](backups.md#restart-after-a-restore-repeats-a-lost-step), but the function had the SDK of 0.4.0. The restart needed no force, and charged twice.

**Cause.** A restart went by the result's own word on the restore, and that SDK knows nothing of restores.

**Fix.** The C++ client asks engines for the backup's tail, as the SDKs do. A restart needs force if the round's start lies up to that tail and its result past it, or if the start has `restored`. The result's words still count, since engines tell only of the last restore, whose backup may hold the result of a workflow that an earlier one had cut.

**What is left.** An old SDK marks neither the checkpoints nor the children that it makes after a restore, so their restarts need no force. Nor does a restart of a failure that a second restore has brought back.

**Test.** `Copies.NeedForceIfTheBackupHadTheStartAndNotTheResult`, `test_a_restart_needs_force_though_an_old_sdks_result_names_no_restore`, and the case of this name, which needs 0.4.0.

## restarted-function-ends-a-restores-pause

**A function that registered itself ended a restore's pause**

**Found by.** A model acting as a tester.

**How it showed.** After a restore, the operator restarted a function that registers its URL as it starts. It then shipped an order that had been cancelled after the backup.

**Cause.** Every registration was stamped with the last restore, which is also how `functions resume` ends a pause.

**Fix.** A registration begins paused if a paused function covers its prefix, so it takes no workflow out of a pause. That includes a longer prefix, and another URL.

**Test.** `test_a_restore_pauses_it_and_no_other_function_gets_its_workflows`, and the case of this name.

## restore-by-host-trusts-old-metalogs

**A restore host by host trusted old metalogs**

**Found by:** A model acting as tester.

**How it showed:** All sequencers' folders were old copies. Each host said that it had the whole list of erasures, and erased data was back.

**Cause:** [The storage anchors](erasures.md#shortened-metalog-hides-later-erasures) were compared only where one command saw a majority of the sequencers.

**Fix:** They are compared on every host.

**Cost:** A sequencer that only lagged behind its host's storage no longer counts, which can give a needless warning.

**Test:** `LaterErasures.AreInDoubtOnAHostWhoseStorageHasSeenMoreEntries`, and the case of this name.

## restore-does-not-fit-the-same-hosts

**A backup didn't fit the hosts that it came from**

**Found by:** a model testing the operator's tools.

**How it showed:** Two large shards lay on different hosts, at 60% of their capacity. A restore onto the same, emptied hosts failed for lack of room.

**Cause:** A restore placed the shards as a founding does, where all weigh the same.

**Fix:** If the file has the cut's storage nodes and pins, each shard stays where it was. Otherwise shards are placed largest first. The weights are whole multiples of the mean, so that similar shards still fall into the groups that a founding makes. Weights alone were not enough, since they know nothing of disks of different sizes.

**Cost:** None.

**Test:** `RestoredPlacement.*` in tests/backup/room_test.cc.

## restore-during-an-upgrade-cannot-be-joined

**A restore that another release had begun was refused with wrong advice**

**Found by:** a model acting as a tester.

**How it showed:** One host began a restore with 0.4.0, and another ran `--join` with the next release. It was told to use the same backup and configuration, which it had.

**Cause:** The releases compute different states from one backup, since the newer places shards by size and skips epochs. So the refusal is right, but its message didn't name this cause.

**Fix:** The message and the manual name the release. Joining would need the old release's way of restoring, with [the wrong answers](../../docs/protocol/backup.md#restoring) that the skipped epochs prevent.

**Test:** The case of this name, and the refusal of a mistyped ID in `tests/operations/test_backup.py`.

## restore-has-an-erasure-without-the-append-before-it

**A restore has an erasure, but not the append before it**

**Found by:** A model that tried to break [the fix for half-restored erasures](backups.md#erasure-during-a-backup-is-half-restored), 3df857b4.

**Promise:** A backup is a consistent copy.

**How it shows:** While a backup runs, a program appends a person's new address, and erases the tag up to the old one. The restored tag has neither, which the cluster never showed.
Or a child workflow ends, its parent takes the result, and the child is erased. The restored parent still awaits that child, gets a `TerminalError`, and takes its branch for a failure (run).
Only data that somebody erased is missing, and only appends that came after the backup began.

**Cause:** `restored_state` orders the erasures past the cut, and the backup has none of the appends between the cut and them.
The release before, a4a6fed, restores neither address too if it had yet to copy the old one. If the folder had it already, that release restores the old address, and the parent goes on with its child (all run).
So the fix widened this from some erasures during a backup to all.

**Fix:** A backup whose second fence shows new erasures and appends takes that fence as its cut, copies up to it, and fences again. It goes on while each move is shorter than the one before, so it ends.
The pieces aren't redacted again, since a restored cluster purges what its metalog lists. Only if the later cut no longer lists such an erasure do they get another pass. [Steady erasures](backups.md#restore-under-steady-erasures-lacks-an-append) remain.

**Cost:** A backup that an erasure overtakes also copies what was appended meanwhile (reasoned).

**What held**, on real processes:
- 33 rounds of backing up, restoring, and backing up into the same folder, under steady erasures with old and new `upto`, killed nodes, killed backups, holds and trims. The restored tombstones were always those of a prefix of the erasures,
  every reader agreed, later appends kept their data, and after `erase --wait` no disk had erased data.
- 250,000 erasures during one backup, which made a manifest of 12 MB.
- Folders of a4a6fed, restored and continued.
- Erased workflows were released after the restore.

**Test:** The case of this name, and the stories `IsRestoredWithTheAppendsBeforeIt` and `LeavesNoDataBehindALaterCutThatNoLongerListsIt`, which fail without the fix.

## restore-in-place-brings-erased-data-back

**A restore in place brought erased data back**

**Found by:** a model acting as a tester.

**How it showed:** A person's tag was erased after the backup. After a restore on the same disks, the address could be read again, and nothing named the tag.

**Cause:** A restore read only the backup.

**Fix:** Each host reads its sequencers' old metalogs, and writes their later erasures after the restored snapshot, as one uncommitted entry each. The first election needs every sequencer and takes the longest log, so one host's old folder is enough.
The command says how many it repeats. It warns unless most of the sequencers still had the whole list, since only then must one of them have each erasure.

These other ways were weighed, and not built:

| option | why not |
| --- | --- |
| Put the erasures into the restored snapshot. | Every host must compute the same snapshot. A host with no sequencer, or with one that lagged, couldn't join. |
| Print the tags. | The metalog has only their hashes. |
| Keep them in a file for the first leader to order. | It needs a format, the leader may be a host without the file, and reads would come first. |

**What remains:** The metalog lists only the newest 16,384 purged erasures, and new hosts have no old metalog. The command warns in both cases. It also warns if [the old metalog lacks its end](erasures.md#shortened-metalog-hides-later-erasures). A restore in place no longer undoes a mistaken erasure, though one into empty folders does.

**What it broke:** `restore-under-steady-erasures-lacks-an-append` restored in place, and demanded that each person has an address. But a later correction's append is lost with the rest of the log, while its erasure is now repeated. The two cases can't both hold there, and the erasure wins.
That case is about the backup's own cut, so it now restores onto empty disks.

**Test:** `LaterErasures.*` and its neighbours in `tests/backup/later_erasures_test.cc`, and `test_a_restore_in_place_repeats_later_erasures_and_one_elsewhere_warns`.

## restore-lowers-a-locks-fence

**A restore lowered a lock's fence**

**Found by.** A model acting as a tester.

**How it showed.** A frozen holder had 43, and after a restore the next one got 3.

**Cause.** A fence is a sequence number, and a restore gives those out again.

**Fix.** A backup knows nothing of later fences, and may be restored twice, so only a clock or the operator can supply a higher number. So fences get [an offset from the leader's clock](../object-terms.md). It was first kept in a tag, until [that shard's failure stopped all locks](backups.md#one-dead-shard-stops-all-locks-after-a-restore).

These were dropped on paper:
- The restore itself records the time. Each host restores by itself, and all must write the same entries.
- Each grant reads the clock. Two engines' clocks would then decide the order once a lock has been deleted.

**Test.** `tests/objects/test_restores.py`.

## restore-opens-the-files-secrets

**A restore let everyone read the configuration's secrets**

**Found by:** A model acting as a tester.

**How it showed:** Restoring another cluster's backup left a function's `Authorization` header in two files of mode 0644.

**Cause:** Both were written with the default mode.

**Fix:** The configuration keeps its owner and mode, and the copy of the old one has the mode 0600.

**Test:** `test_a_restore_of_another_clusters_backup_keeps_the_configuration_private` in `tests/operations/test_backup.py`.

## restore-ships-a-refunded-order

**A restore shipped a refunded order by itself**

**Found by:** a model that followed up earlier reports' leads.

**How it showed:** An order was cancelled and refunded after the backup. As soon as the restored cluster was up, the file's function was called and delivered it, before the operator could check anything.

**Cause:** A restore paused only registered functions.

**Fix:** It pauses all until `metalog functions resume`. The registry's record gets the field `resumed`, with the restore's ID. That was first done at every cluster version, [which was a mistake](backups.md#upgrade-after-a-restore-pauses-the-files-functions).

The plain rule, "paused unless `resumed` is the last restore", would have stopped every workflow in the middle of an upgrade, on any cluster that 0.4.0 had ever restored. So only a restore by this release counts, and its ID says so. These ways to say it were weighed:

| way | verdict |
| --- | --- |
| The cluster version | A backup of 0.4.0 has version 1, so its restore wouldn't pause. And the state doesn't say whether a restore came before the upgrade. |
| A pattern in the ID's 30 random bits | Two restores of one backup could then get one ID, and safety rests on their differing. |
| Half of the ID's 32 bits of hash | Chosen. `--join` now misses a wrong backup or file once in 65,536 such mistakes. As rarely, an old restore looks new, and `functions resume` mends that. |

**Cost:** A restore needs one more command.

**Test:** The test of a restore in tests/dispatcher/test_calls.py. The archive in tests/fixtures/objects was restored by 0.4.0, and must not be paused.

## restore-skips-the-refund-of-a-later-charge

**A restore skips the refund of a later charge**

**Found by:** A model acting as tester.

**How it showed:** A shipment charged after the backup, and was cancelled after the restore. It ended as cancelled, with no refund.

**Cause:** A run took a missing claim as proof that there had been no call. Nothing told it that a restore had cut its history.

**Fix:** An engine tells each SDK the tail of the last backup that was restored, when it connects. A workflow that began up to there is cut, and passes that on to its checkpoints and children. Each of its steps that is stopped or fails is in doubt, and so is undone. At first that also made a stopped `context.apply` apply its operation only to undo it, which a tester noticed. Its state is restored with its claim, so it is left out.

That alone doesn't help the finder's shipment. Its restored history waits for a signal that was lost, so the cancel comes before the code has named the charge or its undo, and no run can get there without that signal's value. Such a cancel therefore ends as failed, with a message that says what to check, as it does when an undo fails for good. A parent still gets `ChildCancelled`, since its handler may have a refund of its own.

Two other ways were weighed, and not built. A field in the dispatcher's call would miss the workflows that programs run themselves. Halting until an operator confirms, as the finder suggested, would hold up the refunds of every parent.

**Cost:** A restore can't know whether anything was lost. So every workflow that it has cut ends as failed if it is ever cancelled, and may get an undo for a step that was never called. `attempts` still doesn't count the lost calls, which only their key protects. Folders that are copied back without `metalog restore` aren't noticed.

**Test:** `tests/sdk/test_workflow_restores.py`, in all three SDKs.

## restore-trusts-old-metalogs-on-hosts-of-their-own

**A restore trusts old metalogs on hosts of their own**

**Found by:** A model acting as a tester of [a fix](backups.md#restore-by-host-trusts-old-metalogs).

**How it shows:** The sequencers have hosts of their own, and all their folders are old copies. Each host says that it had the whole list of erasures, and erased data is back.

**Cause:** Only a storage folder can show that a metalog is old, and the command sees one host's folders.

**Why it stays open:** On such a host, an old copy is byte for byte the folder of a cluster that stopped at that moment. So the command there can only doubt every folder or none. Nothing passes from the storage hosts to it, so the comparison is left to the operator.

**Attempt (built and run), which was kept:** The command says that it had no storage folder to compare with. Each host also prints the last entry of its old metalogs, and the last that its storage folders have seen, and the manual says to compare them. In the case, the sequencers' hosts print 16 and the storage hosts 34. The case still fails, since each sequencer's host claims the whole list and the data comes back. Entries are numbered again after a restore, so a folder from before an earlier one can hide the difference.

**Left to try:** Restore the storage hosts first, and give their entry to the sequencers' commands in a flag.

**Test:** The case of this name. `LaterErasuresOfOneSequencer.ShowAnOldFolderToWhoeverComparesHosts` checks the two numbers.

**Since then.** [A later entry](../what-a-restore-keeps.md) has what settled this.

## restore-under-steady-erasures-lacks-an-append

**Under steady erasures, a restore lacks the appends before the last ones**

**Found by:** The model that fixed [the same for rare erasures](backups.md#restore-has-an-erasure-without-the-append-before-it). It is what that fix leaves.

**Promise:** A backup is a consistent copy.

**How it shows:** Sixteen threads each append an address and erase the one before, without pause. After a backup at 256 KiB a second, 1, 7 and 15 of the 16 restored tags had no address. At the default rate, none lacked one in three runs.

**Cause:** Each time the backup has copied up to its cut, a further erasure has been ordered. Once it no longer gains on the log, it lists those erasures and ends.

**Tried in vain:** Moving the cut, which only shortens the stretch. Without a bound, the backup would never end here. An exact answer needs the replicas to keep erased data until a running backup has it, and an erasure must not wait for that.

**Fix:** Erasures wait briefly after all, and [a backup is exactly one cut](../one-cut.md).

**Test:** The case of this name.

## restore-with-no-room-for-the-index

**A restore accepted a disk that had no room for the index**

**Found by.** a model testing the operator's tools.

**How it showed.** A backup with 192,000 tags was restored onto a disk of 18 MiB. The restore succeeded, and the node never served: its index couldn't write a file.

**Cause.** The restore checked only that the log fitted. The index is built at the first start.

**Fix.** The restore estimates the index from the batches that it copies (`IndexEstimate`), and fails, before it replaces anything, unless the disk has room for that and for the log's reserve. Loops that share a disk add their
estimates up. Sequencers are restored first, because their files may take the same room.

**Cost.** Reasoned: a restore hashes every tag. The estimate errs on the high side, so a disk that would have been nearly full is refused.

**Tried in vain.** With sequencers and storage restored at once, the check sometimes ran before the sequencer had written its 16 MiB, and accepted too small a disk.

**Test.** `RestoredIndex.FitsOnTheSmallestDiskThatARestoreAccepts`, and the case.

## restored-cluster-fills-up-within-its-retention

**A restored cluster filled up within its retention**

**Found by:** a model testing the operator's tools.

**How it showed:** With 75 MiB of retention and 100 of capacity, trims freed nothing after a restore, and appends failed with `disk_full`.

**Cause:** The restore interleaved the shards by the share of each that it had read. If one shard was busy on Monday and another on Tuesday, every segment got some of the newest records.

**Fix:** It merges them by the sequence numbers in their numbering entries. A shard's next chunk is chosen by where its last one ended, so a chunk that follows a long pause is still written early, and keeps one segment. Choosing by its own numbers would keep a chunk of every shard in memory. The tester suspects that a refill mixes ages in the same way, which is not examined yet.

**Cost:** None.

**Test:** `RestoredLog.FreesAnOldShardsRecordsBesideANewOnes`.

## restored-schedules-cancel-keeps-the-charge

**Cancelling a schedule's workflow after a restore kept its charge**

**Found by.** A model acting as a tester.

**How it showed.** A restore lost a scheduled workflow that had charged. The cluster started it again, and the operator cancelled it. It ended as `cancelled`, with no refund and no word on the restore.

**Cause.** Its new input lay past the backup's tail, so its run took it for a workflow without a past.

**Fix.** The scheduler marks such an input as `restored`. The log doesn't say when a restore was made, but every dispatcher has started since. So the mark goes on the times before the dispatcher's own start.
The schedule records the restore once it has started a later time, so the times that it misses in a later outage get no mark.

**Cost.** Times that came while the cluster was down for the restore are marked too, though they never ran. A backup of cluster version 1 gets no marks, since that version's records can't change.

**Test.** `Schedules.MarkOnlyTheTimesThatARestoreMayHaveLost`, and the case of this name.

## second-restore-hides-missed-erasures

**A second restore hid missed erasures**

**Found by:** A model acting as a tester of [a fix](erasures.md#shortened-metalog-hides-later-erasures).

**How it showed:** With an old copy of the sequencer's folder, a restore warned of missed erasures. A repeat of it didn't.

**Cause:** The first had set the storage folders aside, and only the anchors of the current ones were read.

**Fix:** The restore reads those too. Some old metalog must have each anchor's entry.

**Test:** The case of this name.

## second-restore-is-undone-after-sequencers-were-removed

**A second restore is undone if its sequencers had been removed**

**Found by:** a model testing [the fix for second restores](backups.md#second-restore-is-undone-by-a-left-out-host). It shows without that fix too.

**Promise:** If only some hosts were restored, "no sequencer leads, and `status` says why" ([Backups](../../docs/backups.md#after-a-restore)).

**How it shows:** A restored cluster goes from three sequencers to one, and suffers a mistaken trim. The backup is restored again with the first file, on the two hosts whose
sequencers were removed. `status --check` passes, no node halts, and the trim is in force.

**Cause:** The left-out sequencer needs no vote from those that it has removed. The restored storage nodes join it, as when
[no sequencer is restored](backups.md#second-restore-without-a-sequencer-is-undone).

**Fix:** [Each restore draws a new identity](../restore-identity.md).

**Test:** The case of this name.

## second-restore-is-undone-by-a-left-out-host

**A left-out host undid a second restore from the same backup**

**Found by:** a model testing the operator's tools.

**How it showed:** A cluster was restored, and then a mistaken trim took the records again. All nodes were stopped, and two hosts of three were restored from the
same backup, with the same file. After the start, `status --check` passed and no node halted, but the log had the later appends and the trim. Restoring the third host
didn't help, since the other two had taken that history over. The next backup into the folder dropped the only copy of the trimmed records.

**Cause:** Hosts restore alone, so a restore's entries depend only on the backup and the configuration, and both restores wrote the same metalog. The left-out
sequencer's continued that one. So the restored sequencers passed for old disks of the running history, and elected it.

**Fix:** A restore is followed by an election by all, which commits nothing until every sequencer has synced its entries. So a sequencer whose log still ends with
the restore can't merely lag behind one that has committed a later incarnation: it has been restored again. It now takes that one for another history, as after a first
restore. It gives no vote, `status` says why, and it halts if such a leader addresses it. Nothing new is stored or sent.

A left-out sequencer that never learnt of that commit can still be elected. Its log then has no cut or trim past the restore.

If no sequencer that is still a member is among the restored nodes, [the restore is still undone](backups.md#second-restore-without-a-sequencer-is-undone).

**Cost:** A sequencer whose folder goes back to just what the restore wrote no longer catches up by itself. It halts, or after a stop of all keeps the others from
electing, until the operator moves its folder aside (run in simulation). That takes restoring it after the cluster has started, or a copy of its folder from before that
start. Damage to its first writes [did it too](backups.md#flipped-bit-stops-a-restored-cluster).

**Tried in vain:** All on paper.
- A random ID for each restore, or a count of the restores in a folder: the hosts would disagree, and one that is restored twice couldn't join.
- Asking whether the sequencer has voted since the restore: any peer can raise its term before the left-out one is heard.
- Refusing only the vote, and following a leader that the others have: a restore of one host after another, with the rest running, would be undone without a word.

**Test:** `SecondRestore` in tests/backup/second_restore_test.cc, and the case of this name. `FirstStartAfterARestore` cuts the power all through the first election, where the rule must not apply.

## second-restore-without-a-sequencer-is-undone

**A second restore that leaves out every sequencer is undone**

**Found by:** a model fixing [the same with a restored sequencer](backups.md#second-restore-is-undone-by-a-left-out-host).

**Promise:** If only some hosts were restored, "no sequencer leads, and `status` says why" ([Backups](../../docs/backups.md#after-a-restore)).

**How it shows:** A cluster of three hosts and one sequencer is restored, and suffers a mistaken trim. The same backup is restored again, but not on the sequencer's host.
`status --check` passes, and the trim is in force. A backup into the same folder would then drop the trimmed records.

**Cause:** The restored storage nodes have the very files of one that was left out of the first restore and restored late. The manual has that one join, so these do too.

**Fix:** [Each restore draws a new identity](../restore-identity.md).

**Tried in vain:** Both on paper.
- Such a replica refuses its consent to a metalog that has gone on. A power cut between the first election and the replicas' next anchors would then stop a sound
  cluster for good. And three sequencers on hosts of their own ask for no consent.
- A storage node halts if its anchor is the restore's, though it has been a replica since. A registration doesn't show that, since a left-out node registers before it halts,
  and a restored one may crash before it saves its anchor. The metalog would have to record which nodes have anchored the restored history, which changes its format.

**Test:** The case of this name.

## sequencers-left-running-halt-a-restored-node

**Sequencers that were left running halted a restored storage node**

**Found by:** A model that read [the rule for such sequencers](../panel-of-witnesses.md#sequencers-that-outlive-a-restore).

**How it showed:** A restored node couldn't reach its sequencers for 3 s, and gave in to an old one that dialled it. That one's history halted it, until an operator started it again.

**Cause:** A halt says that the sequencers of the node's own file are wrong, but this one wasn't where the file has it.

**Fix:** While such a stranger is connected, a halt only ends the boot. The next one dials its own sequencers first, and repeats every check. So the node serves again once it can reach them.

**Cost:** A node whose file is out of date, and which has another reason to halt, logs that reason every few seconds in place of exiting.

**Test:** `SequencerOfAnEarlierLife.IsHeardInTheEndIfItsNamesakeCannotBeReachedButHaltsNobody`, which fails without the fix.

## size-retention-deletes-a-restored-log

**Retention by size deleted nearly all of a restored log**

**Found by.** a model testing the operator's tools.

**How it showed.** A cluster with a size of 64 MiB kept 1,994 records. It was backed up twice into one folder, restored and started. Within seconds, with no append, 11 to 16 were left.

**Cause.** The restore wrote one shard after another, and the first boot gave each shard one truncation point, at its end. So every segment seemed to be needed until a record next to the tail was trimmed, and a trim up to there seemed to leave the size.

**Fix.** [Batches count, and not segments](lifetime.md#size-retention-deletes-when-replicas-move), and [a boot makes truncation points](lifetime.md#size-retention-stops-after-restart). With those alone the case kept 100% in 6 of 6 runs, with and without appends.

The order of the restore then did another harm. No segment could be freed until a whole shard's history was trimmed, so a simulated replica grew to 1.9 times the size, where the manual advises room for 1.25. A restore now copies
all markers and held files first, and then the logs in step, always from the shard that is furthest behind, into the small segments that the retention asks for.

**Cost.** Reasoned: a restore reads its folder in a less sequential order. Shards go in step by their share of entries, and in chunks of 512 KiB, so a shard that was written in one burst, or has less than a few MiB, is still freed late.

**Test.** `RestoredSizedLog.FreesWhatItTrims` fails without the new order. `RestoredSizedLog.KeepsItsSize` tells the case.

## stale-spare-manifest-restores-an-older-backup

**A stale spare manifest restored an older backup**

**Found by:** a model that tried to break the fix of [the damaged manifest](backups.md#damaged-manifest-stops-every-backup).

**How it showed:** After a rollback, 0.4.0 added to the folder. Its manifest was then damaged, and the restore succeeded with the backup before.

**Cause:** 0.4.0 doesn't renew the spare. The fix's author saw that, and wrongly accepted it.

**Fix:** The spare is written only from cluster version 2 on.

**Cost:** A backup of version 1 has one manifest.

**Test:** `BackupOfTheFirstVersion.LeavesNothingThatTheFirstReleaseWouldNotKeepUp`.

## upgrade-after-a-restore-pauses-the-files-functions

**An upgrade after a restore paused the file's functions**

**Found by:** a model that tried to break the fix of [the pause after a restore](backups.md#restore-ships-a-refunded-order).

**How it showed:** A backup of 0.4.0 was restored by this release, and resumed under 0.4.0, which is the documented way back. The next upgrade paused the file's functions.

**Cause:** The restore asked for a pause that only this release can record as ended.

**Fix:** Only the restore of a backup of cluster version 2 pauses the file's functions. For an older backup, the command says to take them out of the file.

**Cost:** A backup of version 1 keeps the old behaviour.

**Test:** `BackupOfTheFirstVersion.LeavesNothingThatTheFirstReleaseWouldNotKeepUp`.

## fast-clock-lowers-fences-on-new-hosts

**Found by:** the fix of the same bug for the old hosts, which left this part.

**How it showed:** A cluster restarted with a clock ahead, and an earlier backup was restored onto new hosts. The next fence was lower than a lost holder's.

**Cause:** Nothing that such a restore can read shows that clock. [No rule can mend that](../what-a-restore-keeps.md#fences).

**Fix:** `metalog restore --fences-above`, which the command names on new hosts. It is listed under the limits.

**Test:** `test_the_operator_names_a_fence_that_no_clock_or_folder_shows`.

## unstarted-restore-strands-an-erasure

**Found by:** a model that tried to break the refusal of restores that could undo an older restore's erasures.

**How it showed:** An older backup was restored and a tag erased. That backup was restored again but not started, and `replaced-N` was deleted. A newer backup was then accepted, and the data was back.

**Cause:** A restore that was never started has its erasures only in its `carried` file, and the refusal looked only at the lists.

**Fix:** It looks at both.

**Test:** `LaterErasures.AreStrandedIfTheyFollowTheRestoreOfAnOlderBackup`.

## restores-margin-repeats-fences-in-copied-folders

**Found by:** a test of fences, when it was stalled at random.

**How it showed:** A cluster was restored twice within seconds, its folders were copied and started, and the copy was put back. Four fences were given twice, with right clocks.

**Cause:** A restore adds two seconds' worth to the fences that a storage folder shows. Just after a restart, that put them ahead of the clock, which is all that a copy has to raise them.

**Fix:** The restore waits until the clock has passed its fence, if that takes at most 5 s. Fences that are further ahead fall under [the limit](../../docs/limits.md#restores).

**Test:** `test_fences_rise_through_any_engine_though_a_backup_or_copied_folders_come_back` checks each fence against the clock.

## idle-stream-checks-no-page-of-erasures

**A damaged page of erasures went unnoticed if only an idle stream still needed it**

**Found by:** `Continuous.CopiesAnewWhenAnUnsweptPageOfErasuresIsLost`, with the sanitized build's draws.

**How it showed:** Every restore was refused, and the backup didn't begin anew.

**Cause:** A stream checked the pages up to its own head's count. An idle stream writes no head, and the busy ones had swept past the page.

**Fix:** It checks up to what the bucket lists.

**Test:** That story, whose streams are now all idle during the erasures.

## restore-is-refused-for-bytes-that-count-twice

**A full cluster's backup was refused by disks of the same size, in one of four simulated restores**

**Found by:** `FullCluster.IsRestoredOntoDisksOfTheSameSize`, once its restores drew other disk timings.

**Cause:** The restore gave up in the first turn in which its log called itself full. Bytes that are being written count twice until the next measurement.

**Fix:** It pauses while the log is full, and gives up only if that lasts.

**Test:** That story. It failed with 4 of 16 timings before, and with none of 40 since.

## restore-keeps-an-erased-twin

**A restore kept an erased record, whose reads then timed out**

**Found by:** One of 3,200 seeds of `RandomBackups.RestoreAnyPointOfABucketThatFails`.

**Cause:** A held copy has lost its place in the log, so an erasure spares it by a digest of its ID and data. That also spared an earlier record with the same bytes, whose ID had been used again after a trim. The restore went back to before that trim. The engine refused the answers, but only while the erasure was listed.

**Fix:** A restore whose carried erasures spare anything reads each shard once more, finds the numbers of the entries that match, and erases those up to `upto` as it writes them. A further tag's hold could have shown such a link in a live cluster too. So from the third version on, the digest covers the further tags. A hold on one of those refuses the second append.

**Left:** Each host erased by what it carried itself, and a standby's storage is written before its promotion's erasures are known. [The numbers in the list](erasures.md#twin-of-a-held-copy-keeps-its-data) ended both, and this search now serves only lists that lack them.

**Test:** `ErasedTwin.*`. No story has a link that is still open at the cut, and the live case has only the digests' test.

## point-outgrows-its-cluster

**A restore refused a continuous backup's point on hosts with the same `storage.capacity`**

**Found by:** The recorder's seed 91032. With a capacity of 32 MiB that a benchmark kept full, six of nine points were refused, and the newest was one of them.

**Cause:** A point has all the log since its bases, which are renewed some time after a trim. So it is larger than the cluster was, and the restore allowed only a sixteenth more.

**Fix:** Only the log above the point's trim counts against the capacity. The rest needs room on the disk, and the node frees it once it runs.

**Left:** The disk itself must have that room. A restore can't skip the trimmed log, since the markers and held records of that part are made from it.

**Test:** `RestoredLog.MayPassItsCapacityByWhatItsPointHasTrimmed`, which failed without the fix.
