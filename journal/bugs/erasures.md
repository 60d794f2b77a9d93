# Bugs in erasures

## appended-record-passes-for-a-tombstone

**An appended record passed for a tombstone**

**Found by:** a model following up leads.

**How it showed:** An append with the request ID `$erased` and no data read exactly as an erased record does. The dispatcher took it for one even with
data.

**Cause:** Readers know a tombstone by that ID, and nothing reserved it.

**Fix:** Engines refuse the ID as `invalid`. The dispatcher requires that a tombstone has no data.

**Cost:** One request ID is no longer available. A record that an earlier release stored with it and without data can't be told from a tombstone.

**Test:** `Forgeries.OnlyADispatcherAppendsToItsTagsAndNobodyATombstone` in tests/dispatcher/forgeries_test.cc.

## busy-tags-old-records-cannot-be-erased

**A busy tag's old records couldn't be erased**

**Found by.** A model acting as a tester.

**How it showed.** `erase --upto N` failed for good with `conflict` once the tag had more than 16,384 later records.

**Cause.** An erasure's boundary was the end of the log, and it listed every later record as spared.

**Fix.** If they are too many, the primary looks for a *narrow* boundary, whose offset is just after the last erased record. Links are judged by their attempts, which aren't in the records' order. So it reads all the tag's records in the log, takes the highest attempt
of the erased ones, and spares the later ones below that. It can't read trimmed records. But at most 10,000 appends are ever under way, so after a gap the highest attempt of the next 10,000 covers them.
Repeats of the call join the search, which may outlast one call's timeout.

The metalog kept the highest boundary of each shard, by offset, as a shortcut. A narrow one with a low attempt would have hidden an earlier erasure's links. It now keeps the highest of each part, and narrow boundaries need cluster version 2.

**Rejected.** Judging a link by the tail at its append's arrival needs no attempts, but the home's log doesn't have that tail, so the primary couldn't tell which records to spare.

**What remains.** The call is still refused if it must spare more than 16,384 records. That takes a tag with trimmed records, an `upto` within 10,000 linked appends of those, and later appends with several linked records each.

**Test.** `ErasingAPart.*`.

## checkpoint-brings-an-erased-workflow-back

**A checkpoint brought an erased workflow back**

**Found by:** a model acting as a tester.

**How it showed:** A workflow with frequent checkpoints went on after its erasure, and kept writing the erased state.

**Cause:** A checkpoint landed past the erasure, and [the result that ends such a workflow never won](erasures.md#erased-workflow-goes-on-charging).

**Fix:** That result wins now. What the run appends in the second before it stays, so the manual says to cancel first.

**Rejected:** Having the dispatcher erase up to its result. It would destroy records past an operator's `--upto`.

**Test:** `Dispatched.AnErasedWorkflowEndsThoughItsRunKeepsAppending` in tests/dispatcher/stalls_test.cc.

## cli-erase-key-hides-that-it-cleared-the-state

**`erase --key` hid that it had cleared the state**

**Found by:** a model testing the clients.

**How it showed:** The engine went between the clearing and the erasure, and the error had no mark of doubt.

**Cause:** The second request's error was returned as it was.

**Fix:** It goes through `failure_of_wait`, as the later requests of the C++ client's other calls do.

**Cost:** None.

**Test:** `test_a_key_that_was_cleared_is_not_denied_if_its_erasure_fails` in tests/sdk/test_late_calls.py.

## conflict-writes-erased-data-to-the-disks

**A conflict wrote erased data to the disks**

**Found by.** A model acting as a tester. No release had this.

**How it showed.** A refused repeat of an erased and trimmed record stored its data on a further tag's shard, and a second erasure left it there.

**Cause.** [A conflict that asked the further tags](records.md#repeat-kept-by-a-further-tag-is-told-conflict) did so by writing its links.

**Fix.** [The change that caused it](records.md#repeat-kept-by-a-further-tag-is-told-conflict) was taken back, so a conflict sends no links.

**Test.** `Releases.LeaveAConflictWithNoNeedOfItsFurtherTagsShard`, and the case of this name.

## cpp-forked-child-says-erase-not-applied

**A forked child was told that its parent's erasure was not applied**

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** A `Session` forked while a trim, a release and an erasure waited for their read of the tail. The child was told `not_applied`, and
the parent carried all three out.

**Cause:** The outcome at a fork went by the pending request, which was a read.

**Fix:** That read is marked as preceding a change, so the child is told `unknown`.

**Cost:** None (reasoned).

**Test:** `Fork.AChangeThatStillReadsTheTailIsInDoubtInTheChild` in tests/client/fork_test.cc.

## cut-off-read-gives-erased-data

**A read with `upto` gave erased data**

**Found by.** A model. The promises left it out.

**How it showed.** An engine and a replica that were cut off from the sequencers answered a read with `upto`, though an erasure had returned meanwhile.

**Cause.** Such a read took no fence, and both nodes hear the same whether or not the erasure has happened.

**Fix.** From cluster version 2 on it takes a fence, beside its fetch. If none comes, the engine asks every storage loop whether it knows of a further erasure or a newer list of members. The leader answers an erasure only once a replica has applied it, so one of the loops would say so.
A replica on a node that the engine doesn't know of got its copy from a known one, which then tells of the new member. That rests on the source having heard of the node that it copied to, which isn't enforced. To miss it, every storage node must be cut off from the sequencers from before that node joined (reasoned).

**Tried in vain.** A fence alone passed the case, but then no record at all could be read while the sequencers were down, and three stories failed.
A majority of each shard in place of all loops was rejected on paper: a shard can be rebuilt from one replica, and its old majority would then vouch for data that the new one has erased.

**Cost (reasoned).** A read with `upto` shares a fence round, which a scan waits for before it fetches. During an election it waits 100 ms longer. While the sequencers are down, it is refused if a storage node is down or has restarted, or if the cluster is large. An erasure takes one more report, which its shard's replicas send at once. There are two new messages.

**The last host of three reads nothing.** A model acting as tester showed that on real processes, with nothing ever erased, and 0.4.0 served such reads. No program can have both: that host hears the same whether the other two are dead, or are cut off and have acknowledged an erasure. Only an erasure that waits for every host would tell them apart.
With one host lost and another's sequencer restarted, reads are refused too. A majority would serve those, with the risk above.

**Test.** The stories `ErasingCutOff.*`, and the case of this name.

## deposed-leaders-erasures-displace-a-later-one

**A deposed leader's erasures displaced a later one in a restore**

**Found by:** A model acting as tester.

**How it showed:** A leader died with 64 uncommitted erasures, and the next one acknowledged another. After a restore on the same hosts, that one's data was back.

**Cause:** Each host wrote one entry for each erasure that it found, and the longest log won. That took the lists for prefixes of each other, which only their committed parts are.

**Fix:** A committed erasure now counts for two entries, and all others together for one. An acknowledged erasure could look uncommitted on every disk, so the leader follows it with an empty entry, and answers once that is committed.

**Rejected, by reasoning:** Writing the entries under the old log's last term. A host that joins the restore late could then win an election against the restored cluster's own entries.

**Cost (reasoned):** An erasure takes a second round among the sequencers, beside its wait for a replica.

**Not covered:** At cluster version 1 there is no empty entry. If the only later erasure is also the metalog's last entry, it ties with the deposed leader's, and may lose.

**Test:** `LaterErasuresOfADeposedLeader.*`, and the case of this name.

## erase-outlasts-its-timeout

**An erase could take twice its timeout**

**Found by.** a model testing the clients.

**How it showed.** An erase with a timeout of 4 s failed after 7 s. A trim and a release did the same.

**Cause.** The read of the tail and the command each got the whole timeout.

**Fix.** The command gets what is left. In C++ the read is now an attempt of the operation itself, as the request for an append's date is.

**Cost.** None.

**Test.** `test_an_erase_has_one_timeout_for_its_two_requests` in `tests/sdk/test_late_calls.py`.

## erase-wait-fails-as-not-applied

**A failed wait denied its erasure**

**Found by.** a model testing the clients.

**How it showed.** An erase with a wait had erased the data when its engine became unreachable. It failed with `not_applied`, and the command line gave neither a doubt nor a code.

**Cause.** Each poll was a call of its own, whose error was passed on.

**Fix.** Once a command has been accepted, or an attempt is in doubt, every later failure of the call is `unknown`. The `member` commands share that code.

**Cost.** None.

**Test.** `test_a_wait_that_fails_does_not_deny_its_erasure` in `tests/sdk/test_late_calls.py`.

## erased-data-back-from-old-segment

**Erased data came back with an old segment file**

**Found by.** a model testing disks.

**How it showed.** After a purge and 17,000 later erasures, one segment file of one node was put back as it had been. Every kind of read gave the erased data once that node was the primary.

**Cause.** A purge wrote the segment anew under the same name and with the same checksums, and the count of purged erasures lay in other files. So nothing told the old file from the new.

**Fix.** A swept segment gets a new file number, which the manifest names. The old file is then no part of the log, and a boot removes it. The manifest and the index's checkpoint, which names the held files,
each store the count too, and a loop takes the least of the three. Old files that come with their old list thus make the loop purge again, or refill.

**Cost.** The manifest and the checkpoint gain a field. A purge ends one manifest and one checkpoint later. A boot after any purge removes used spare files where it recycled them (all reasoned). Lists that an earlier release wrote have no count, and aren't checked.

**Tried in vain.** A generation in the segment's header would have to be read at every opening of a file. A new salt can't change together with the manifest in one step.

**Test.** `OldErasure.IsNotUndoneBy*` in `tests/sim/stories/old_erasures_test.cc`.

## erased-far-off-job-is-delivered

**An erased far-off job was delivered**

**Found by:** A model acting as a tester.

**How it showed:** After `erase --upto --wait` on the items, the data was on three disks, and a take gave the job.

**Cause:** Its copy on the shelf had a higher number than `upto`.

**Fix:** [The shelf was taken back](security.md#one-delayed-job-fills-a-tenants-quota) before any release had it.

**Cost:** None.

**Test:** The case of this name.

## erased-tag-names-the-wrong-place-to-read-on

**An erased tag named the wrong place to read on**

**Found by.** A model acting as a tester.

**How it showed.** A tag had 3,000 erased records and then a new one. A read failed with "erased up to 1000", and reading on from there failed again.

**Cause.** The error named the last erased record of one page.

**Fix.** A tag's own erased records are its oldest. So the replica takes the next 32,768 postings, stops at the first that may be under a further tag, and finds the last erased one by a binary search. If all were erased, the engine asks again from there, for up to half of the call's time.

For that, a posting must show whether it is under a further tag. In the log its two hashes are now equal, and in a held file it has none. Both belong to cluster version 2, which no release has had.

**Rejected.** Reading every erased record would make a read of a large erased tag as slow as a replay. The erasure's `upto` is lost once the metalog stops listing it.

**Test.** `ErasingAPart.LetsAReaderGoOnFromTheNumberThatItIsTold`.

## erased-workflow-goes-on-charging

**An erased workflow went on charging**

**Found by:** a model acting as a tester.

**How it showed:** A child that charged every 0.1 s was erased after its second charge, and made all 58 others.

**Cause:** The dispatcher's result had a condition on the last record, and after each conflict it waited up to two seconds for the notes. A busy run always came first.

**Fix:** After the first conflict and the notes, the result has only a date, as a forced cancel's has. An empty record ends the quiet partition's read, so that takes milliseconds.

**Test:** `Dispatched.AnErasedWorkflowEndsThoughItsRunKeepsAppending` in tests/dispatcher/stalls_test.cc.

## erased-workflow-in-a-long-step-stays-held

**An erased workflow that has only made steps since its checkpoint stays held**

**Found by.** The model that fixed [erased-workflow-that-never-waited-stays-held](erasures.md#erased-workflow-that-never-waited-stays-held), as the limit of its fix.

**How it shows.** A workflow makes a checkpoint, and its run is still in a step when the last function is removed. It is then trimmed and erased. Its tombstones stay held, and with them its tag.

**Cause.** The census can only ask for IDs that it can guess, and the history has neither a suspension nor a recorded failure. A checkpoint's ID has its round, which has no bound.

**Fix.** The tag's hold remembers that it was started, and the shard tells the census so. [Whose hold it is](../whose-hold.md) has the design.

**Test.** The case of this name, which failed before.

## erased-workflow-stays-held

**An erased workflow stayed held**

**Found by:** a model testing shipments under faults.

**How it showed:** While no engine had a function, a workflow with a checkpoint was trimmed and erased. Once the function was back, its tag stayed
held for good.

**Cause:** The census knew an erased workflow only by its erased start, which the trim had taken.

**Fix:** A read by request ID still finds an erased record, and a suspension's ID has the number of the record before it. So the census tries that ID
for each of the tag's last 64 records. A forced cancel takes the same evidence.

**Cost:** Up to about 200 reads for each held tag that is erased, in a census only. A workflow that has no suspension among its last 64 kept records
was still missed in this situation: see [that bug](erasures.md#erased-workflow-with-many-signals-stays-held).

**Test:** `Undispatched.AnErasedWorkflowIsReleasedThoughATrimHasTakenItsStartAndAnotherTagIsNot` in tests/dispatcher/oversights_test.cc.

## erased-workflow-that-never-waited-stays-held

**An erased workflow that had only failed since its checkpoint stayed held**

**Found by.** The model that fixed [erased-workflow-with-many-signals-stays-held](erasures.md#erased-workflow-with-many-signals-stays-held), as the limit of its fix.

**How it shows.** A workflow makes a checkpoint, and then only fails. While no engine has a function, it is trimmed and erased. Its tombstones stay held, and with them its tag.

**Cause.** Erasing takes the request IDs, so the census can only ask for IDs that it can guess. The start is trimmed, there is no suspension, and a failure's ID was random.

**Fix.** A failure's ID now has the number of the record before it, as a suspension's does, and the census tries both. If that record can't be read, or another failure has taken the ID, it is random as before.
A workflow with [neither note](erasures.md#erased-workflow-in-a-long-step-stays-held) still leaves no evidence.

**Cost.** One read for each failure that is recorded. Five reads instead of three for each record of an erased and held tag that is no workflow, in a census. Both reasoned.

**Test.** The case of this name, and `Dispatched.AnErasedWorkflowIsKnownByAFailureAlone`.

## erased-workflow-with-many-signals-stays-held

**An erased workflow with many signals stays held**

**Found by.** The model that fixed [erased-workflow-stays-held](erasures.md#erased-workflow-stays-held), as the limit of its own fix.

**How it shows.** While no engine has a function, a workflow with a checkpoint gets 100 signals, is trimmed and is erased. Its tombstones stay held, and with them its tag. With 10 signals it is released.

**Cause.** Erasing takes the request IDs, so the census can only ask whether a guessed ID existed. It guessed a suspension after each of the last 64 records.

**Fix.** The search has no bound. The bound was there so that a large erased tag that is no workflow wouldn't hold up the census, so searches now run one at a time, beside it and the next census.
A partition saves its table only after them, so a takeover meanwhile searches again.

**Tried in vain.** On paper, searching from the oldest record as well, which only moves the gap.

**Cost.** Three reads for each record of an erased and held tag that is no workflow, in each census (reasoned). Meanwhile the partitions' notes stay held, and other erased workflows wait for their release.
A workflow that [hasn't waited in its kept rounds](erasures.md#erased-workflow-that-never-waited-stays-held) still leaves no evidence.

**Test.** The case of this name, and `Undispatched.AnErasedWorkflowIsReleasedThoughATrimHasTakenItsStartAndAnotherTagIsNot`, which now has 100 signals.

## erasing-only-the-input-strands-the-workflow

**Erasing only the input stranded a workflow**

**Found by:** a model acting as a tester.

**How it showed:** After an erasure up to a child's input, it could not be read and was never given up, so its parent waited for good.

**Cause:** The erasure was compared with the start's number, which is one past the input's.

**Fix:** Any erasure of a workflow's tag has it called, and the call shows whether its history is whole.

**Test:** `Family.BothEndIfOnlyTheChildsInputIsErased` in tests/dispatcher/stalls_test.cc.

## erasing-part-of-a-busy-tag-leaves-a-refused-append

**Erasing part of a busy tag left a refused append**

**Found by.** A model acting as a tester.

**How it showed.** Two appends with the same data and further tags raced for `if_last=0`. After 17,000 later records and an erasure of the winner, the loser's links kept the data. No release had this.

**Cause.** That of [the same with a trimmed record](erasures.md#erasing-part-of-a-busy-tag-leaves-its-links).

**Fix.** The same.

**Test.** `Ways/ErasingAPartWithFewLinks.*`.

## erasing-part-of-a-busy-tag-leaves-its-links

**Erasing part of a busy tag left its links**

**Found by.** A model acting as a tester.

**How it showed.** A record with further tags was trimmed, and its home tag got 17,000 records without links. `erase --upto --wait` succeeded, but the links kept the data, and a held further tag later read it. No release had this.

**Cause.** [The narrow boundary](erasures.md#busy-tags-old-records-cannot-be-erased) covers unseen attempts by counting later linked appends. When there were too few to count, it still used the highest attempt that it had seen.

**Fix.** It then covers all attempts of that epoch up to the call, and the few later records with links are spared.

**Test.** `Ways/ErasingAPartWithFewLinks.*`.

## erasing-up-to-the-trim-point-erases-nothing

**Erasing up to the trim point erased nothing**

**Found by.** A model acting as a tester.

**How it showed.** A trim cut through one batch of a busy tag's log, and the tag was erased up to there. The trimmed records of that batch kept their data, which a held further tag could read. No release had this.

**Cause.** Having seen no erased record, [the narrow boundary](erasures.md#busy-tags-old-records-cannot-be-erased) lay at the beginning of the first later record's batch.

**Fix.** It lies at that batch's end, and the batch's later records are spared.

**Test.** `ErasingAPart.ReachesTheTrimmedPartOfABatch`.

## erasure-gives-the-ballast-to-another-program

**An erasure gave the ballast to another program**

**Found by:** A model acting as a tester of [a fix](erasures.md#full-small-disk-never-purges). No release has it.

**How it showed:** Another program filled the disks and went on trying. After one erasure it had the ballast's room too, and then no trim freed anything.

**Cause:** The ballast was lent to any rewrite that lacked no more than its size. On a small disk that holds even with no byte free.

**Fix:** It is lent only while a quarter of the reserve is still free, as appends leave it.

**Test:** The case of this name.

## erasure-misses-a-job-that-is-being-shelved

**An erasure missed a job that was being shelved**

**Found by:** A model acting as a tester.

**How it showed:** A scan gave jobs whose items had been erased just after their `put`.

**Cause:** The copy was read before the erasure, and appended after it.

**Fix:** [The shelf was taken back](security.md#one-delayed-job-fills-a-tenants-quota) before any release had it.

**Cost:** None.

**Test:** The case of this name.

## erasure-misses-a-restarts-copy

**An erasure missed a restart's copy**

**Found by.** A model that read [the first fix](../copies-slices-and-late-schedules.md).

**How it showed.** An erasure succeeded while the copy had the input, if the restart overlapped it, or if the copy had a `new_id` and the original was trimmed. A forgetting also hid a chain of default IDs.

**Cause.** The only pointer to the copy was in the workflow's own tag, and each side looked at the other only before it acted.

**Fix.** Each side now acts first and looks afterwards. A restart lists its copy in a held tag, and then checks that the workflow is unerased. An erasure reads the list again once it is ordered. The list's name ends in the first number that puts it on the workflow's shard, so an ordinary erasure needs no second shard.
A copy that is listed and not there yet may come at any time, so the erasure is refused. A restart that meets an erasure takes the copy's ID with an empty record, which stops any twin.

The first form of this took a trimmed copy for gone, and followed the chain for at most 256 reads. A model acting as tester found the input in the copy's trimmed records on disk, and outran the search with 60 restarts. Now a listed copy counts until it has been erased, so the search never goes past one. Its tombstones or the metalog's list of erasures show that, and once both have gone the copy must be erased again.

**Rejected,** by reasoning.

| way | why not |
| --- | --- |
| Hold the failed workflow. | It keeps all its data past the retention. |
| Release the list when the copy ends. | The copy may be restarted in its turn, and a forgetting then breaks the chain. |
| Give the copy's records the original's home tag. | Both SDKs would skip them, and their IDs are taken there. |
| Let the erasure append a fence to the workflow. | It would have to for every tag, since a workflow can fail and be restarted while the erasure is on its way. |

**Cost.** Each restarted workflow leaves a held tag with two small records. An erasure takes two more reads, and a poll for its purge takes one, so that now needs the tag's shard.

**What remains.** Release 0.5.0 listed nothing. [Finalizing lists its restarts](#erasure-misses-an-old-restarts-copy).

**Test.** `ErasedRestarts.*` in tests/dispatcher/erased_restarts_test.cc. Four of them fail without the fix.

## erasure-misses-an-old-restarts-copy

**An erasure missed a copy that 0.5.0 had restarted under a new ID**

**How it showed.** Once the original was trimmed, nothing led from it to the copy, so its erasure succeeded while the copy had the input. At first this had only an upgrade step, which asked operators to find such copies themselves.

**Fix.** The copy says where it came from, and its start note has the nonce `restart`. So `upgrade finalize` reads the kept notes, looks into each held tag that is older than those, and adds each copy to its original's list. It does so after it has raised the version, since until then an old node may restart more. From there on the one rule for lists applies. The first form learned the trim point from the notes' errors, and a model acting as tester showed that forgotten notes give none.

**Rejected,** by reasoning.

| way | why not |
| --- | --- |
| Search at each erasure, or once in each engine. | An erasure would take as long as a walk through all workflows. |
| Let the dispatchers search in the background. | A cluster without functions has none at work, and erasures would have to wait for a mark of the search's end. |
| Scan the whole log. | It reads every step too, and misses held records below the trim point. |

**Cost.** That one command takes a read for each old held tag, and needs the rights to read and append.

**What no search can find.** A copy whose first records were given up before the finalizing, by a trim after its end or by a checkpoint. No kept record then names both workflows, so the log is the same as if the two had never been related. No read gives the copied records, but their bytes stay on a disk until their file is reused. The command line restarts a workflow by plain appends, so an old one is listed only by the next finalizing.

**Test.** The case of this name, and `ErasedRestarts.WithNoListAreListedFromTheirCopiesUnderAnyIds`.

## erasure-reads-every-later-record-of-a-further-tag

**An erasure read every later record of a further tag**

**Found by.** A model acting as a tester.

**How it showed.** A tag had one record of its own, and was a further tag of 3 million later ones. `erase --upto 1` timed out, where 0.4.0 took 2 s. No release had this.

**Cause.** The search for a boundary skipped postings without a hash of an ID, and an earlier fix had given further tags' postings one.

**Fix.** It goes by [their equal hashes](erasures.md#erased-tag-names-the-wrong-place-to-read-on). A record that it skipped by mistake would be erased, so a home tag's posting whose hashes are equal by chance now leaves the second out.

**Test.** `ErasingAPart.ReadsNoLaterRecordThatHasItAsAFurtherTag`.

## erasures-exhaust-every-storage-nodes-memory

**Erasures exhaust every storage node's memory**

**Found by.** a model acting as a tester.

**How it showed.** With 2 to 3 MiB of appends and two erasures a second, every storage loop grew by about 50 MiB for each erasure.

**Cause.** Each purge closes the open segment. A busy log has touched all 64 MiB of that segment's image, and kept it for as long as its few records were among the recent ones.

**Fix.** A segment that is closed early gives its unused pages back. Images are also dropped once they span 16 times the addresses that they should need.

**Test.** The case of this name.

## full-small-disk-never-purges

**A small disk that appends had filled was never purged**

**Found by:** A model acting as a tester.

**How it showed:** On full disks of 48 or 128 MiB, `erase --wait` never ended from about the third erasure on, until a trim made room. 0.4.0 has it too.

**Cause:** There a segment's rewrite needs three quarters of the reserve. After [the ballast](../room-for-a-trim.md) has been emptied once, appends take its room, and it grows back into half of the reserve.

**Fix:** The ballast is lent to a rewrite that lacks no more than its size. It isn't lent if [another program may be filling the disk](erasures.md#erasure-gives-the-ballast-to-another-program), since a trim then needs it.

**Test:** The case of this name, and `FullDisks.ThatAppendsKeepFullArePurgedAgainAndAgain`.

## held-tags-old-records-cannot-be-erased

**A held tag's old records couldn't be erased**

**Found by.** A model acting as a tester.

**How it showed.** Once a trim had passed a later record of a held tag, `erase --upto N` always failed with `conflict`.

**Cause.** A spared record was named by its ID and its batch or attempt, which a held copy has lost. It must be named, since a replica that lags, a link or a backup may have it only in a log.

**Fix.** From cluster version 2 on, a held copy is spared by a digest of its ID and data. That also spares an older entry with the same ID and data, whose bytes stay on the disk anyway.

**Rejected.** Letting the erasure cover the later records in the logs, once they are copied, needs no list. But a replica that was down, or a backup, would then lose them.

**What remains.** The call is refused if trims have passed more than 16,384 of the later records, or if the tag has lost one of them.

**Test.** `ErasingAPart.LeavesHeldRecordsThatATrimHasPassed` and `ErasingAPart.IsRefusedIfAHeldTagHasGivenUpALaterRecord`.

## late-erasure-of-a-key-wipes-newer-state

**A late attempt to erase a key wiped its newer state**

**Found by.** A model acting as a tester.

**How it showed.** An erasure timed out and was repeated. Then 100 were paid in, the first attempt arrived, and the key read as 0.

**Cause.** `state/clear` had no date, and each call draws its own ID.

**Fix.** It replaces, under [the rule for late attempts](../late-api-calls.md): it does nothing if the key has changed since its date.

**Test.** `tests/sdk/test_late_routes.py`, and `LateAttempts.AClearingSparesALaterStateAndThenGetsItsTurn`.

## left-out-node-shows-an-erasure-that-was-taken-back

**A left-out node showed an erasure that a restore had taken back**

**Found by:** a model reading its own fixes for restores, and then shown on real processes.

**How it showed:** A replica caught up on a record that had been backed up and then erased, while it couldn't save its anchor. It was left out of a restore,
didn't halt, and answered that the restored record was erased.

**Cause:** A purge [waits for the anchor](workflows.md#unrestored-node-serves-the-lost-history). But a batch from a peer was redacted and written at once, so the disk
reflected an entry of the metalog that its anchor lacked.

**Fix:** A batch from a peer, for the log's end or for a repair, is refused while it has an entry that only such an erasure covers. The anchor is then saved
at once, and the replica asks again.

**Cost:** Such a batch waits for one save of the anchor and one more request (reasoned).

**Tried in vain:** On paper, waiting until the anchor has every erasure, or the tag's newest: a steady stream of erasures would keep a replica from ever
catching up.

**Test:** `LeftOut.ItServesNoErasureThatItMetWhileCatchingUp`, and the case of this name.

## many-erasures-read-the-whole-log

**Many erasures read the whole log**

**Found by.** A model acting as a tester.

**How it showed.** Erasing 2,000 tags, whose records lay together at the log's end, read about 90 MB of a log of 109 MB. Now it reads 2 MB.

**Cause.** A purge asks each segment's filter about every waiting erasure, and each has a false match in a thousand.

**Fix.** A match is confirmed against a sorted list of the segment's keys, which is wrong once in a million. The list follows the table's copy in its file, where release 0.4.0 ignores it, and is read only after a match.

**Rejected.** A filter that is wrong once in a million takes about seven bytes a record, and every purge would read all of it.

**Cost.** Three bytes of disk for each different home tag of a segment. Sorting the keys takes 25 to 32 ns a record on each replica, off the loop (measured alone, with 250,000 keys, best of ten).

**What remains.** Segments that 0.4.0 wrote have no list. Every purge still rewrites the held files.

**Test.** `Sweep.ReadsNoMoreForThousandsOfKeysThatNoSegmentHas`.

## purge-during-a-rebuild-drops-released-ids

**A purge during a rebuild drops released IDs**

**Found by.** a model testing the core. It sent old appends again with their old dates, while replicas were wiped and restarted. Two such runs showed it, and then a script.

**How it showed.** A repeat of a held record's append began, and was held up. An append released the tag, and a trim took its records. A replica was rebuilt, another tag was erased meanwhile, and
the replica became the primary. The attempt then made a second record, where [it must fail](../../docs/promises.md#late-appends) with `trimmed`.

**Cause.** A new replica copies its peer's held file and `HoldPoints`, and pulls the log afterwards. A purge rewrote that file at once (`ForwardCopier::tend_file`), and `Pass::plan` judged each tag by the events that
the replica had so far. The releasing record wasn't among them, so the tag had no `Taking`, and its IDs were left out. `ids_lost_before` didn't move, so nothing refused the attempt as too old. A release without a record was safe, since the file has its date.

Copying forward had the same fault, which only the simulator has shown. A peer's rewrite can store a hold that is newer than all that the new replica has heard of from the metalog. The replica then took itself for caught up,
saw no release before that hold, and dropped the earlier hold's IDs.

**Fix.** A pass keeps a hold as it is stored while the log lags the file. [The loss of held records](erasures.md#purge-during-a-rebuild-loses-held-records) has the rule, its cost and the ways that were rejected.

**Test.** The case of this name, and the `FileAheadOfLog` stories: a rewrite, a shift and a pass that copies forward, each with and without a restart. All fail without the fix.

## purge-during-a-rebuild-loses-held-records

**A purge during a rebuild loses held records**

**Found by.** a model testing the core, by reading on from [the loss of released IDs](erasures.md#purge-during-a-rebuild-drops-released-ids). A script then showed it.

**How it showed.** A tag was released, and held again before a trim had passed the release. A replica was rebuilt from a peer that was just acting on that trim, and another tag was erased meanwhile.
Once the new replica was the primary, the held tag read as `trimmed`, and its older records were gone. `metalog status` called every replica healthy.

**Cause.** `Holds::begin_copying_forward` raises `HoldPoints::decided` when a pass begins, and a peer hands those points out with a file that the pass hasn't reached. The new replica's purge rewrote that file before
it had pulled the log (`ForwardCopier::tend_file`). If it had the release by then, and not yet the later hold, `Pass::plan` took the hold for ended by `decided`, and kept only the IDs. The later hold then began anew, at its own trim point.

The script keeps the peers within their pass by hanging their disks. A long pass should do the same, or one that was given up.

**Fix.** A pass applies a tag's events to its stored hold only if the log has reached the file: it has all that was ordered before the trim `decided` (`ForwardCopier::log_has_reached_file`), and the stored hold's
newest record. Otherwise the pass keeps the hold as it is stored, and still redacts, mends and moves its records. Both tests go by what a checkpoint has already, so they hold after a restart or a restore, and no format changed.
A copy that an unfinished pass has cut down to its ID stays so, though the stored hold still claims its data. Without that, such a pass would try to read the data for ever. No test reaches this.

The other users of the file's points were read, and left alone. Reads, admission and the skipping of passes wait for the newest trim, the log is freed only below what the file reflects, and a peer's file is handed on unchanged.

**Rejected.** Both by reasoning, and neither was built.

| way | why not |
| --- | --- |
| No rewrite or shift until the replica has caught up. | A replica that lags on a full disk may never do so, and the purge would wait with it. It also leaves the fault in copying forward. |
| Remember that the file is a peer's. | A restart forgets that, unless the checkpoint's format changes. |

**Cost.** Reasoned: a rewrite by a replica that lags keeps the records that were released since the last pass, until a later pass drops them. Nothing waits.

**Test.** The case of this name, and `FileFromAPass.APurgeKeepsATagWhoseReleaseIsUndoneFurtherOn`, which fails without the fix. Its purge must end while the log is withheld.

## purged-goes-back-to-false

**`purged` went back to false**

**Found by.** a model auditing the project's notes.

**How it showed.** A poll for an erasure that had left the list got `purged: false`, and began another purge.

**Cause.** [A repeat was taken for a new call.](erasures.md#wait-for-a-purge-fails-for-good)

**Fix.** As there.

**Cost.** As there.

**Test.** `OldErasure.IsNotOrderedAgainByARepeatButByALaterCall`.

## refused-erasure-is-left-in-doubt

**A refused erasure said that it might have taken effect**

**Found by:** A model acting as an operator.

**How it showed:** On a healthy cluster, an `erase --upto` that was too old failed with `conflict` and the outcome `unknown`.

**Cause:** The engine sent each command to every sequencer, and a refusal speaks only for the copy that met it.

**Fix:** An erasure's first copy goes to the leader alone, and its `conflict` has the outcome `not_applied`. The outcome rightly stays `unknown` if there are further copies: after a repeat, which comes at 100 ms, or from an engine that follows a relay.

**Cost:** An erasure that is sent just as the leader changes may wait for its repeat.

**Test:** `Erasing.ARefusalIsInDoubtOnlyIfAnotherCopyIsOnItsWay`.

## relayed-node-cut-off-from-the-leader-stops-erasing

**Behind a relay, one cut link to the leader stops erasing for a node's shards**

**Found by** a model testing the core, which cut one kind of link after another for 20 s and tried every operation.

**Promise broken.** The cluster keeps working with partial partitions, and with f replicas of each shard failed. An erase "needs the tag's shard to be up", and it is.

**How it showed.** One storage node of three lost its link to the leading sequencer. Appends and reads went on. Erases of the tags whose primary it had timed out for as long as the cut lasted.
`status --check` fails, and names the link. Without a relay the primaries move and erases work.

**How often.** 4 of 4, in small and large clusters. In the control, the link to a follower is cut.

**Cause.** The node reports through the relay, so the leader counts it as live and leaves it its primaries. But `Eraser::on_command` in src/server/sequencer/lifetime/eraser.cc sends `AskBoundary` straight to the primary,
and `Boundaries::poll` answers the same way. Nothing tries another way, and no failover follows.

**Previous release.** a4a6fed has it (1 of 1), and there `status --check` passes.

**Fix.** Once a primary has left a question unanswered for 100 ms, the leader sends further ones also through the relay that last brought its report, until it answers directly again.
The primary answers whoever asked, and a relay passes the answer up as it does reports. A question was always allowed to come twice or late, so the second way needs no new rule.

**Tried in vain**, on paper. Always going through the relay would add a hop to every erasure, and only move the weak link. Moving the primaries of a node that serves well would cost a failover for each.

**Cost.** While the link is cut, the first erase waits for its engine's repeat (reasoned). The question has one more field. Where there are hubs, the hub asks the primary itself, so a primary that is cut off from both it and the leader still can't be asked.

**Test.** The case of this name, and the story `ErasingBehindARelay`, in a small and a large cluster. Both forms failed without the fix.

## repeat-brings-an-erased-record-back-to-a-held-tag

**A repeat brought an erased record back to a held tag**

**Found by.** A model acting as a tester.

**How it showed.** A record had a held further tag, and its home tag was erased. After a trim and the window, a repeat was appended anew. So the held tag had the record twice, and the erased data was back.

**Cause.** [The check under further tags](lifetime.md#held-further-tag-gets-a-record-twice) skipped erased records, although a tombstone keeps its ID on disk.

**Fix.** It treats them like any other record, so the repeat fails with `trimmed`.

**Test.** `Releases.AloneFreeTheIdOfAnErasedRecordThatAFurtherTagsHoldKeeps`, and the case of this name.

## repeated-erasure-is-too-old

**A repeated erasure was refused as too old**

**Found by.** A model that ran [the tests under stalls](../tests-under-stalls.md).

**How it showed.** A replica slept through an erasure, a trim and 20,000 more erasures, and then became the primary. A repeat of the first call got `conflict`.

**Cause.** A replica knows a repeat by [its index of erased tags](erasures.md#wait-for-a-purge-fails-for-good). One that was rebuilt or moved began with none.

**Fix.** Such a replica copies them from a peer, and its checkpoint says whether it has. That needs cluster version 2.
The copy isn't part of the copy of markers, since a replica of an untrimmed log makes none, and would lack the tags after a later trim.

**Cost.** A rebuild also moves 24 bytes for each erased tag. [A second fix](backups.md#repeated-erasure-is-too-old-after-a-restore) covers the time until that is done, and backups.

**Test.** `OldErasure.IsStillToldAsPurgedAfterEveryReplicaWasRebuilt`.

## sdk-erase-takes-later-record

**An erase can take a record that was appended just after it began (by design)**

**Found by.** a model testing the clients.

**How it showed.** The first request of `erase` was 0.3 s late. A record that was acknowledged in that time lost its data, though the contract spared all that is appended after the call began.

**Cause.** The client learns the tail by a read, and that gives the tail of the moment at which it is served.

No client can do better. Take two runs in which the client's first message reaches the cluster at the same moment, and a record R was acknowledged to someone else shortly before that. In one the call began just before R's append, and its message was slow. In the other it began just after, and its message was quick. The cluster has the same state and gets the same bytes in both. The client gets the same answers, and only a clock could show it a difference: a slow answer in the second run takes that away too. The contract wants R spared in the first run and erased in the second. The only answer that is right in both is to refuse.

**Fix.** The window is as narrow as it goes, and a caller can close it.

- An erase takes effect as of one moment between its call and its return, which is its first read. Nothing is lost that is appended after the call has returned or failed.
- `gather` reads the tail before it sends anything else. It used to wait for up to 1,024 other requests first, and could erase its own appends.
- `erase` and `release` take `upto` in Python, TypeScript and the command line, as they did in C++ and HTTP. A caller that has read the tail when it decided to erase gets exactly that.

**Cost.** None.

**Tried in vain.** All on paper.

- Dating by the client's mark would spare records that were acknowledged to others before the call, and erasing those is the point.
- Dating by the wall clock rests on two hosts' clocks, and errs in both directions.
- Refusing whenever the tag has a record past the mark is right, and would refuse every erase from the command line.
- Refusing only if the tag got a record during the read's round trip needs clocks that run at one rate, and could never erase a busy tag. It also gains nothing: the caller would call again, and erase that very record.

**Test.** `test_an_erase_or_a_release_with_upto_spares_what_is_later` in `tests/sdk/test_late_calls.py`, and `test_a_gather_is_dated_before_it_sends_anything_else`. The case `delayed-erase-covers-what-it-promises` checks the promise below. The case of this name shows [the limit](../../docs/limits.md#clients) itself, and passes with `--safe`, which gives `upto`.

**Second reading.** A model that wrote none of this tried to refute the argument, on paper. It stands for a call that names only a tag. One design escapes it: each append waits until every connected eraser has heard of it, and an eraser that was dropped for its silence is refused. That needs no clock, but it needs a connection from before the call, which a new process lacks, and a paused client would stall all appends. Demanding `upto` only moves the window to the caller's own read. So the most that can be promised is this: an erase covers all that was acknowledged before it began, nothing whose append began after it ended, and perhaps what came between. The same goes for a release and a cancel.

## shortened-metalog-hides-later-erasures

**A shortened metalog hid later erasures from a restore**

**Found by:** A model.

**How it showed:** The only sequencer's `metalog-0` was cut short before an erasure's entry. A restore in place brought the erased address back, and gave no warning.

**Cause:** The restore took the file for [the whole list of erasures](backups.md#restore-in-place-brings-erased-data-back).

**Fix:** A sequencer's list no longer counts as whole if one of its files is shorter than `sequencer.file`, or ends in an unsound chunk. An attempt to start fills a short file up again, and an old copy of the folder looks sound.
So the restore also reads the anchors in the host's storage folders, and warns if they have seen an entry that the host's sequencers lack.

**Cost:** A needless warning after a torn write, or if `sequencer.file` was raised since the last start.

**Not covered:** A sound but old folder of the only sequencer, on a host with no storage folder. Nothing there shows that the metalog went on.

**Test:** `LaterErasuresOfOneSequencer.*`, and the case of this name.

## steady-erasures-keep-a-node-from-packing

**Steady erasures kept a node from packing**

**Found by:** A model acting as a tester.

**How it showed:** While a job erased five tags a second, no node gave back the room of shards that had left.

**Cause:** Each sweep dropped the segment that was being packed, and no segment fitted between two sweeps.

**Fix:** A sweep first lets the packing deal with one segment. It begins at once if the packing has to wait for room or for a repair.

**Cost:** While a node packs, each purge there takes longer by one segment's rewrite.

**Test:** The case of this name, and `Packing.GoesOnThoughOneSweepFollowsAnother`.

## twin-of-a-held-copy-keeps-its-data

**An erased record kept its data beside a later one with the same content**

**Found by:** A model, by reasoning on from [the first such find](backups.md#restore-keeps-an-erased-twin). Stories then showed all three ways.

**How it showed:** A record was trimmed, and its ID was used again with the same data. The later record was held and copied forward, and an erasure's `upto` left it. The first one's data then stayed on disk after `erase --wait`, and reads of it timed out:

1. after a forced promotion to before its trim,
2. on a restore's hosts that learned of the erasure from another host,
3. before finalizing, on a shard where a further tag held it and had yet to copy it forward.

**Cause:** A held copy has lost its place in the log, so the erasure names it by its content. That name fits both records.

**Fix:** One rule: an erasure never lists a name that a readable record of its range could have too.

- The later record was appended only after the first had left every tag that both have. So a log that has the later one can show the first only under a tag that the later one lacks. The list therefore has each record's further tags.
- A log that lacks the later one needn't spare it. The list has the numbers, and `limited_to`, which every restore and promotion passes, drops those past the cut. No host reads its data for that, so it doesn't matter which one knew.
- Before finalizing, the list can have neither. The primary then spares a copy only if the tag has lost no record, since all that it keeps have different IDs. Otherwise it refuses, and erases nothing.

| option | verdict |
| --- | --- |
| The purge finds numbers. | Every other way into a loop's files would have to as well: pulls, repairs and the bucket's sweep. |
| A held copy keeps its place. | Copies from before finalizing would still lack it. |
| Always refuse if the tag has lost a record. | It is the shortest, but ends a documented use for good: erasing what lies below a checkpoint. |
| A field of its own in `Erasure`. | Five formats embed that struct, and three of them are released. |

**Where it meets other features:** Trims and holds are the argument above. A second restore limits the list again. A late attempt gets the same list or a refusal. Quotas play no part.
A backup from before finalizing must stay open to 0.5.0. So the details lie in front of the digests, in words that are lower than any of those, and its search by halving still finds every digest. Until now such a restore ordered digests that 0.5.0 doesn't know, whose purge would then have erased the spared records (reasoned).

**Tried first:** Such a restore stripped the details, and I argued that no list could serve both releases. A model that checked the argument refuted it. A twin then still stayed on hosts that lacked the erasure. Raising the version there would have closed the way back, and a refusal would have blocked a disaster's only restore.

**Cost:** A list with a held copy is four times as long, at most 524 kB, and weighs that much more toward the 100,000 that may wait. Other lists are unchanged.

**What can't be fixed:** What 0.5.0 does itself. Its lists have a hash and no number, and the metalog drops them after the purge, so no later release can tell that one spared too much. Its purge also ignores the details, if a host goes back to it before a restore's purge has ended.
A restore's host that carries such a list still erases the twin by its number. The way out elsewhere is to erase the whole tag, which spares nothing.
An unreadable twin's bytes may also lie in a trimmed segment until that is freed. They equal those of the record that the caller chose to keep.

**Test:** `tests/backup/twins_test.cc`. The stories of the three ways fail without the fix. `TwinThatTheLastReleaseSpared.GoesWithTheWholeTag` tests the way out.

## unreadable-headers-stop-shards-at-a-purge

**Unreadable headers stopped shards at a purge**

**Found by:** A model acting as a tester.

**How it showed:** On two of three nodes, the first sector of a sealed segment gave `EIO`. Nothing reported that. At the next erasure or packing both loops stopped and waited for each other, and no shard took appends. 0.4.0 has it too.

**Cause:** A segment's copy read the original's header, and a failed job stops the loop.

**Fix:** The copy gets a new header, as a mended segment does. The scrub still leaves headers alone, since no read of a record needs one.

**Test:** The case of this name, and `Packing.CopiesASegmentWhoseHeaderIsUnreadable`.

## unreadable-purge-count-stops-storage

**A purge count that couldn't be opened counted as zero**

**Found by.** a model that tried suspected losses on real processes.

**How it showed.** The storage nodes started while they couldn't open `purged-a` and `purged-b`. Long after they could, all still said that they had missed erasures, and waited for each other.

**Cause.** Any failure to read the count gave zero. The anchor likewise counted as missing, which turns off the halts that reveal a restore.

**Fix.** Only a missing or damaged file vouches for nothing. After any other failure the loop starts again, or [waits for the file](lifetime.md#one-failed-read-discards-a-trimmed-log).

**Cost.** None.

**Test.** `BadReadsAfterErasures.OfThePurgeCountStopNoReplicaForGood`, and `BadReads.OfOneFileForGoodCostOnlyThatReplicaARefill` for the anchor.

## wait-for-a-purge-fails-for-good

**The wait for a purge could fail for good**

**Found by.** a model auditing the project's notes.

**How it showed.** An HTTP caller repeated its erasure to ask about the purge. Once 16,384 later ones had pushed it off the list, and a later record of the tag was trimmed, every poll got 503 with `retry`. Without that trim, `purged` went back to false, and the poll began another purge of every log.

**Cause.** Nothing remembered an erasure that had left the list, so a repeat was a new and very late call.

**Fix.** The replicas of the tag's shard index each erasure's `upto` when they begin to purge it, in a space of its own that no tag can reach. The purge's checkpoint makes that durable before the metalog can drop the erasure.
The primary looks there first, and the leader answers a repeat without ordering it. A call that really is too old is refused as `conflict`, without `retry`, and says that a new `upto` erases the later records too.

**Cost.** A marker in the index for each erased tag, until it is forgotten. At first [a rebuilt replica lacked them](erasures.md#repeated-erasure-is-too-old).

**Tried in vain.** Looking for the erased mark on the tag's own record fails once that record is trimmed, which is the very case.

**Test.** `OldErasure.IsStillToldAsPurgedAfterALaterRecordWasTrimmed` and `OldErasure.IsNotOrderedAgainByARepeatButByALaterCall`.
