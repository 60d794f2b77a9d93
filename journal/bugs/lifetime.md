# Bugs in trims, holds and forgetting

## age-retention-deletes-during-an-outage

**Retention by age deleted the records of shards that were down**

**Found by:** a model testing retention and holds.

**How it showed:** With two of five storage nodes down for longer than `retention.age`, 7 of 16 shards took no appends and `status` said that the
cluster didn't serve. All their records were trimmed, with their request IDs, though their writers could do nothing about it.

**Cause:** The served time ran while half of the shards were heard, so that a dead shard wouldn't let the others' disks fill. The manual promised
otherwise.

**Fix:** It runs only while every shard serves: its primary and f more replicas are heard, have loaded the shard and keep up, sync, and are reached by
the primary and by some engine or relay that sends requests. A full disk counts as working, since the retention is what empties it. `status` uses the
same test, and says when nothing ages.

**Cost:** One dead shard now stops ageing for all, so the other disks may fill. `retention.size` and `trim` still work. A failover stops the clock for
its duration (reasoned). `status` has a version 3.

**Tried in vain:** A bound on the pause, or going on when disks run short, on paper: either deletes what the manual says an outage keeps.

**Test:** The `Ageing` stories in tests/sim/stories/progress_test.cc.

## age-retention-deletes-while-no-engine-can-read

**Records aged while no engine could read them**

**Found by:** a model testing the operator's tools.

**How it showed:** The engines reached only the leading sequencer for longer than `retention.age`. Every strong read failed, and the log was trimmed meanwhile.

**Cause:** Any engine that the leader heard made the served time run, though a fence needs a majority.

**Fix:** At first it took an engine with a serving relay or a way to most sequencers, so the disks could fill while appends went on. Now [the leader gives whole fences](../whole-fences.md), and every engine that it hears can read.

**Test:** `Ageing.StopsWhileNoEngineGetsAFence` in tests/sim/stories/progress_test.cc, and the case of this name.

## age-retention-deletes-while-only-relays-reach-storage

**Records aged while only the relays reached storage**

**Found by:** a model testing the operator's tools.

**How it showed:** The engines were cut off from storage and the relays for longer than `retention.age`. Every call failed, and the whole log was trimmed.

**Cause:** A replica counted as getting requests if any engine or relay reached it, and a relay has no requests of its own.

**Fix:** Relays count only while some engine goes through one. And an engine that leaves the relays probes every storage loop, as it does in a
cluster without any, since an idle one would otherwise pass for one that reaches them. In a large cluster it probes only the first shard's replicas.

**Cost:** Those probes' connections (reasoned).

**Test:** `AgeingWithRelays.StopsWhileOnlyThoseReachStorage` in tests/sim/stories/progress_test.cc, and the case of this name.

## age-retention-deletes-while-sequencers-disks-hang

**Records aged while the sequencers' disks hung**

**Found by:** a model testing the operator's tools.

**How it showed:** The disks of two sequencers of three hung for longer than `retention.age`. No append was acknowledged, `status` said that the cluster served, and
afterwards every record was trimmed.

**Cause:** A leader stays in office when no majority could do without the hung disks, since it can still give fences. The served time asked only for an engine
and the shards.

**Fix:** It also needs a majority of working voters. Without one, `status` says that no shard takes appends, and that no node is safe to stop.

**Cost:** The 2 s until a disk counts as hung are still counted (reasoned).

**Test:** `Ageing.StopsWhileMostSequencersDisksHang` in tests/sim/stories/progress_test.cc, and the case of this name, also with `--sole`.

## age-retention-deletes-while-storage-is-unreachable

**Retention by age deleted everything behind a firewall**

**Found by:** a model testing retention and holds.

**How it showed:** A rule dropped what was sent to the storage nodes' ports for 12 s, with `retention.age = 8s`. No call succeeded, and afterwards all
records were trimmed.

**Cause:** Storage loops open their connections to the leader themselves, so they stayed heard. So did loops whose disks hung, or that were still
loading.

**Fix:** The [test of serving](lifetime.md#age-retention-deletes-during-an-outage) takes in the loops' complaints about whom they can't connect to, and a new
flag in reports for a disk that has finished no write for 2 s. Such a storage node also fails `/healthz`.

**Cost:** As there. An outage is noticed a few seconds late, and records age by that much.

**Test:** The `Ageing` stories in tests/sim/stories/progress_test.cc.

## age-retention-deletes-while-writes-fail

**Records don't age while writes fail (no bug)**

**Found by:** a model testing the operator's tools, as a lead that it couldn't try.

**How it showed:** It didn't. The file systems of two storage nodes of three, or of two sequencers, failed every write with EIO for longer than `retention.age`, and
nothing was trimmed.

**Cause:** None. A failed write ends the loop's boot, and the next boot syncs its files before it reports or votes. So such a node counts as down.

**Fix:** None.

**Cost:** None.

**Tried in vain:** Injecting the error with `strace`: the writes go through io_uring.

**Test:** `Ageing.StopsWhileSyncsFail` in tests/sim/stories/progress_test.cc, and the case of this name, also with `--role sequencer`.

## bad-block-waits-for-the-trims-grace

**A bad block of the log waits for the trim's grace**

**Found by:** A sweep of 100,000 fresh seeds, in which 13039515 failed.

**Promise:** A damaged block is repaired from the peers.

**How it shows:** A shard has held tags. A replica finds a bad block in a part of its log that its peers have freed. It reports damage, and asks for the block in vain, for up to 15 s, or 30 s if it was already waiting for an earlier trim.
Meanwhile it is unfit to be the primary. Then it recovers by itself, and nothing is lost. The simulator said "store1 is behind or damaged".

**Cause:** Such damage ends only when the replica's own base passes it. With holds that takes a forward pass, and `Reclaimer::copy_forward` begins none until the IDs' grace is over. Each replica counts that from when it takes the trim up, so one that was down is a whole grace behind its peers.

**Fix:** With [the window of request IDs](../window-of-request-ids.md) a pass drops no young ID, so the change below is back.

**Tried in vain:** In e8c2ba5f, a replica that had adopted a peer's base copied forward that far at once. The case then took 1 s in place of 15, and the seed passed, as did 100,000 more.
But [a young append could be refused](disks.md#bad-block-refuses-a-young-append), which is worse than a delay that ends by itself, so it was undone. On paper, ending the whole grace on any damage would drop the IDs of a fresh trim too.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is timed, and the stories `LogRepairInAGrace`.

## built-append-forgets-its-date

**A built append forgot its date**

**Found by.** a model testing the clients.

**How it showed.** `client.call(built)` twice, with a trim between, made two records.

**Cause.** The date and the doubt were kept with one call, and not with the request.

**Fix.** A request keeps its date, and counts the attempts that no refusal has closed. So a later call of it also says `unknown` if an earlier one may have taken effect.

**Cost.** None.

**Test.** `test_a_built_append_keeps_its_date_and_its_doubt` in `tests/sdk/test_late_calls.py`.

## check-accuses-a-past-of-many-trims

**`metalog check --partial` accused two records from before its history**

**Found by.** The project's own case `check-accuses-a-correct-cluster`, which failed now and then.

**How it showed.** After `metalog record --keep 200`, a second recording on the same cluster was told "records 707 and 2859 have the same home tag and request ID". In a loop on one core,
15 of 40 runs did so. Each time the two histories, checked together and without `--partial`, had no breach. So the cluster was right: the first recording had trimmed the
earlier record before its ID was used again, and a held further tag kept it readable for the second.

**Cause.** The checker stood in for the unknown past with one trim, at the tail where the history began. A trim can't be ordered before the log has reached its point, so that one
couldn't lie between two records of the past. The real past had many trims.

**Fix.** The past's trims and forgettings have no lower bound on their place in the log. That also ends the same mistake for a tag that was new twice in the past.

**Cost.** None to the servers. `--partial` can't see a second record if both were made before its history began, which it never could have known.

**Test.** `Partial.AllowsATrimBetweenTwoRecordsOfThePast`, seen to fail without the fix. It also shows that two such records within the history are still a breach. The fixed checker passed
the saved histories, and 120 fresh runs of the loop.

## client-repeats-after-trimmed

**The clients began again after a `trimmed` that forbade it**

**Found by.** a model testing the clients.

**How it showed.** A repeat of an append was 0.3 s late, and a trim took the ID's record meanwhile. All three clients made a second record.

**Cause.** They began again with a new date whenever none of their own attempts was in doubt, even if the engine had found the ID. That hid another fault: a date could be a second old, so a new call just after a trim looked like such a repeat.

**Fix.** They begin again only if the error has `retry`, which it lacks when the ID was found. Three rules keep new calls from being refused in turn.

- A client uses a date for 100 ms.
- An engine acknowledges a trim 150 ms late, when the dates from before it have run out. That is the commit wait of a lease.
- An engine answers a request for a date after a fence, so it can't give a stale one.

Safety rests on none of these times. If they fail, as for a frozen client, a reused ID was refused once, until [a call was dated by its beginning](records.md#slow-repeat-makes-a-second-record).

**Cost.** A trim takes 150 ms longer. An append that follows 100 ms without an append or a read first asks for its date, which takes a fence. Both are reasoned.

**Tried in vain.** Dropping the date only after the client's own trim would refuse every other client's reused IDs for a second. Sending the trim's age with the error would need a new message, and still lose a race of microseconds.

**Test.** `test_a_repeat_that_a_trim_overtakes_makes_no_second_record` in `tests/sdk/test_late_calls.py`, and `test_a_new_call_right_after_another_clients_trim_is_a_new_append`.

## condition-holds-on-a-forgotten-tag

**A condition held on a tag that was just forgotten**

**Found by.** A model.

**How it showed.** The primary admitted an append with `if_last=N`. A forgetting that took N was ordered before the append's cut, and the append still succeeded.

**Cause.** Conditions are judged by the primary, and forgettings were ordered without it.

**Fix.** The leader [announces a forgetting](../../docs/protocol/holds.md#forgetting-and-conditions), and orders it once no primary has a pending condition that it would reach. That needs cluster version 2.

| option | verdict |
| --- | --- |
| Begin a new epoch of every shard with each forgetting. | It was built, and ended the race. But with `retention.forget_age` a forgetting comes every 2 s or sooner, so a shard whose syncs took longer would order nothing (reasoned). |
| Let the ID point stand for the announcement. | Past 4,096 forgettings the next may wait for ever, and the conditions would be held back as long. |
| Always order the trim first. | That was built. With a window of zero, a reader that waited for its tag to be new got `trimmed` for a moment, and the case `seen-trim-refuses-a-new-append` failed. |
| Wait for all of a shard's pending entries. | A slow shard would lose its epoch though it had no such condition. |

**Cost.** A forgetting takes one more entry and one more round trip. While a shard is silent it takes a second, and conditions on the tags that it takes wait as long. A primary notes each condition in a short queue.

**Test.** `ComingForgetting*`, and the case of this name. `Trimming.ForgettingDoesNotTurnAnAdmittedAppendIntoAConflict` expected such an append to succeed. As `TrimmingAtVersion`, it still does at version 1, and expects a conflict and no record at version 2.
A backup can now fall between the request for a forgetting and its entry, so the model of `RandomBackups` expects the restored cluster to finish exactly that forgetting.

## damaged-held-file-waits-for-the-trims-grace

**A damaged held file waited for a trim's grace**

**Found by.** the simulator (seed 42059928), and then a model testing disks.

**How it showed.** A follower's repair took 19 s and not 1, when its damaged copy was of a tag that its peers had dropped.

**Cause.** Until the grace of 15 s had passed, the replica took the tag for held, and asked its peers for a copy that they no longer had.

**Fix.** A damaged file hurries the copying forward, as a full log does, and the rewrite follows at once.

**Cost.** Reasoned: that replica drops released tags' IDs early.

**Test.** `HeldRepairInAGrace.DoesNotWaitForCopiesThatThePeersHaveDropped`.

## dead-engine-keeps-notes-past-every-trim

**A dead engine kept notes past every trim**

**Found by:** a model acting as a tester.

**How it showed:** With one engine dead, the last function was removed. All later signals and results stayed held.

**Cause:** The tags were released only once every engine had struck itself off.

**Fix:** An engine that has retired waits ten seconds for the others. A live dispatcher would have beaten by then. A first version went by the age of the last beat, and failed the case, since a trim took that beat meanwhile.

**Test:** `Retiring.GivesUpOnAnEngineThatStaysSilent` in tests/dispatcher/stalls_test.cc.

## dead-shard-keeps-a-trim-from-freeing-quota

**A dead shard kept a trim from freeing quota**

**Found by:** A model.

**How it showed:** One shard was down, and a tenant's record on the other was trimmed. Its bytes stayed in the quota.

**Cause:** Bytes come back after a walk over the held tags, which needed every shard.

**Fix:** The walk passes over a shard that the leader knows to be down, once one such has been silent for a second. That shard counts with what it held at the last walk. A new leader knows only each tenant's sum, and gives the dead shards the part that it doesn't find elsewhere. Walks go on until one has met every shard.

**What remains:** Bytes that were appended before the shard went down, and are trimmed afterwards, stay until it is back. [Freeing them was tried](lifetime.md#trim-beside-a-dead-shard-uncounts-held-records).

**Test:** `QuotasBesideADeadShard.*`, and the case of this name.

## disks-full-of-ids-stay-full-after-a-release

**Disks that IDs had filled stayed full after a release**

**Found by.** A model acting as a tester.

**How it showed.** The disks were full with an empty log. The operator released one held tag, restarted the storage nodes and shortened `retention.ids` to 1 s. The cluster never took an append again.

**Cause.** A pass that follows a release may leave that tag's IDs in the index, so what it has passed is due only after a higher trim. A restart forgot the earlier passes, and all older IDs got that date too. A higher trim needs an append.

**Fix.** The checkpoint keeps the newest pass that needs no further trim. That field is written from cluster version 2 on.

**Rejected.** [The clock alone can't free a released tag's IDs](lifetime.md#forgetting-misses-a-released-tag).

**What remains.** If the release comes between a trim and its pass, that one trim's IDs still wait for the next. Those of all earlier trims go, and so do that trim's records.

**Test.** `IdsInALongWindow.LeaveWithNoFurtherTrimAfterAnotherTagsReleaseAndARestart`.

On a busy machine, the case often failed before its question, because [the `release` itself timed out](lifetime.md#release-times-out-on-full-disks).

## ended-hold-refuses-a-long-freed-id

**A record that releases a once held tag refuses a long freed ID (cb7cd47's fix is incomplete)**

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Late appends: an append fails only "if a record with its ID existed at any time during the call", and "a new call after the trim is a new append". Two acknowledged trims had followed the release before this call began.

**Harm.** 410 `trimmed`, `retry=false`, "appended before", for a free ID. Every attempt with that `since` gets it.

**How often.** 3 of 3 runs. The recorder met it by itself in 1 of 29 (seed 9311). It takes a pass that stores the hold as ended, and then, before the next pass, a releasing append and its trim during the call. `--wait 0` leaves that pass out, and passes.

**Cause** (by reading). `src/server/storage/holds/hold.h:113`: in the state `kEnded`, `on_trimmed_release` adds a Taking from zero, even for a release that ended no hold. So it counts as taking all IDs from `copied_from` on. The fix of `unheld-release-refuses-a-long-freed-id` covers only `kUnheld`.

**Previous release.** a4a6fed refuses too, but as too old and with `retry`.

**Fix.** Of the releases and ends after a stored hold's newest record, only the first can have ended it, so later ones take nothing. A hold is stored as ended only while its ending is recent, so that is still among its events. A first form counted only releases by record, and missed the case, whose hold a command ends. No new field was needed.

**Cost.** None (reasoned).

**Test.** `AnEndedHold.LosesIdsOnlyToTheReleaseThatEndedIt`, and the case of this name, which failed before the fix.

**Later.** With [the window of request IDs](../window-of-request-ids.md) such an ID may be refused, so this fix and its case are gone.

## flood-of-links-is-held-back-slowly

**A flood of links was held back slowly**

**Found by:** `Floods.SoDoesOneThatSharesItsEngineWithAFloodOfLinks`, in the sanitized build, after unrelated changes had shifted its draws.

**How it showed:** Two seconds into the flood, the quiet tenant's p99 was 162 ms, against a limit of 150. Other seeds gave up to 556 ms.

**Cause:** A credit shrinks by a quarter in each round, and a round lasts as long as the queues that it should shorten. So the flood's first burst took seconds to clear. The quiet tenant was hardly ever blamed.

**Fix:** A credit is halved if the round's request took longer than `longest_queue`, which is 500 ms. No test changed.

The table counts the failures among 120 seeds, for that story and for `MoreEnginesBuyATenantLittle` (simulated).

| a credit is halved | the quiet tenant waits | more engines buy too much |
| --- | --- | --- |
| never | 18 | 17 |
| after a round of over 150 ms | 5 | 15 of only 48 |
| after a round of over 250 ms | 9 | 35 |
| after a round of over 500 ms | 12 | 28 |
| after a request of over 250 ms | 5 | 40 |
| **after a request of over 500 ms** | 7 | 16 |

A round's length was the wrong measure, since it includes idle time. The rule was chosen on these same seeds.

**What remained,** until [a flood no longer caused failovers](../load-is-no-failure.md#failovers-in-a-flood)**:** The quiet tenant's story still failed with about 4 seeds in 100. In the three that were traced, the flood's first burst caused failovers, which left some loops with two primaries. These were built and run later, beside [the new marks](security.md#more-engines-bought-a-tenant-half-as-much-again):

| change | the quiet tenant waits | why it wasn't kept |
| --- | --- | --- |
| none | 3 of 80 | |
| a first window of 32 requests, not 64 | 0 of 120 | Three other stories of floods failed, and every burst would take one more round. |
| a credit shrinks to as little as an eighth, by its round's delay | 0 of 80 | More engines bought too much in 3 of 80. |
| the same, for linked appends alone | 4 of 200 | It gains too little. |

## flood-with-holds-never-ends

**With holds and many shards, a flood never ended**

**Found by.** a model trying floods and rebuilds on four cores, by offering too much by mistake.

**How it showed.** 200 shards with holds and a trim of all but 2 s carried half their peak, about 11,000 steps a second. After 15 s of three times the peak they made 4,000 to 9,000, still 70 s later, and appends waited for a minute.
That happened in four of five runs. The fifth was on a quieter machine.

**Cause.** Each shard's pass over its held tags asks for a checkpoint of the index, and so does each trim, so a loop wrote seven small runs a second. Merges run at a lower priority than the loop, and got too little of a busy core.
`index_files` passed 230 and rose with each checkpoint. Every lookup and every checkpoint takes time for each run, so the loop stayed busy, and the merges stayed behind.

**Fix.** While the index has 16 runs more than when no merge was due, checkpoints that can wait are 2 s apart. Those for memory, for the log's length and on a full disk don't wait. The same flood now leaves 42 files, and
its backlog is gone 17 s after it. It ended in three of three runs.

**Cost.** Reasoned: while merges lag, a trim frees its room and a purge ends a few seconds later, and listing markers walks more of the memory.

**Tried in vain.** Spacing only the checkpoints that trims ask for left 153 files, and a p99 of seconds.

**Test.** `IndexUnderLoad.CheckpointsThatCanWaitDoNotOutrunTheMerges` in tests/index/cost_test.cc, which has 27 files at most with the fix and 83 without. The case depends on speed.

## follower-skips-a-forgotten-stretch

**A follower skipped records that were forgotten**

**Found by.** a model trying to break the fix for paged reads.

**How it showed.** A follower had a tag's first record. The tag got three more, `trim --forget` passed them, and it got a fifth. The follower gave the first and the fifth, with no error.

**Cause.** [The earlier fix](records.md#paged-read-ends-early) looked only after a page with `more`. A follower that had caught up went on with a plain read, to which a forgotten tag is a new one.

**Fix.** A follower's read is now a request of its own, `Follow`, which says that its caller must miss nothing past `after`. Over HTTP, a read with `wait` and a position is one. The replica answers `trimmed` in two cases.

- The tag has a void marker past that position. The index keeps those for 30 s after a forgetting, for late appends, so for that long the answer is exact.
- Such a marker may be gone, and the tag has no record or marker that shows it was not forgotten. That [may stop a follower in vain](lifetime.md#old-forgetting-stops-a-reader).

A follower that waits in an engine moves on with the log, so others' forgettings don't reach it. A first read from position 0 is a plain one.

**Cost.** A new request, so the clients' `follow` of a tag needs servers of this release. A read from below the trim point takes the replica's slower path and up to three more lookups (reasoned).

**Tried in vain**, on paper. Failing whenever the newest forgetting lies past the position needs no help from storage, but would stop every follower of a quiet tag that is between two reads at a `trim --forget`.

**Test.** `test_a_follower_that_has_caught_up_is_told_just_if_its_own_records_are_forgotten` in `tests/sdk/test_long_reads.py`, and `tests/sim/stories/followers_test.cc`.

## forgetting-misses-a-released-tag

**A forgetting misses a released tag**

**Found by.** A model acting as a tester.

**How it showed.** A held tag was trimmed before N and then released. `trim --before N --forget --wait` returned, but the tag still read as `trimmed`. It takes a higher N, and so in an idle log another append.

**Cause.** A forgetting spares a tag until the ID point has passed the trim point of its release.

**Why no server can forget it at N.** A call is dated by the trim point. Let one begin after the trim, with the date N, and be told `duplicate` for the held record, while a second attempt of it waits in a paused engine's socket.
The tag is released and forgotten at N, and the engine wakes. It now reads the same bytes as from a new call with that ID, whose date is N too. A tag that is new must take the new call, and one dated call must never make two records. Both can't hold.
So the date must be able to rise without a trim, which changes every client and the meaning of HTTP's `since`.

| option | verdict |
| --- | --- |
| Let the tag read as new, and go on refusing its old IDs. | That was built once, and [was a bug](../window-of-request-ids.md#a-release-after-a-forgetting): the tag could never take its first ID again. |
| Refuse the forgetting. | That was built, and failed most calls in a cluster that keeps releasing tags. The numbers are below. |
| Have the cluster append a record and trim it. | That would trim the users' records from N on too. |

A second reader found that this holds for a busy log. In an idle one, the cluster could append a record, and trim it only if it gets the number N.

**Tried.** A script took those steps on a real cluster. The tag was then new, but a scan and a tag's reader that had reached N − 1, and got empty pages before, both failed with `trimmed`.
So it would stop every reader that has kept up. Any other way to raise the date moves the trim point past N too.

**Tried: a refusal.** The case also accepts a failure of the command, so a build made `--wait` fail if a tag was spared. Storage used the walk behind `metalog held` to list the released tags whose last record was below N and not forgotten.
The command asked for that list before its trim and after its wait. Appends and reads did no extra work, and the second list took 1 to 13 ms. The case and its control both passed.

Then the command ran ten times beside each of five loads, on 3 storage nodes with 2 shards and `retention.ids=1s`. In the first four, a writer held about 10 new tags a second, and released each one 100 tags later.
The last column is for a narrower rule, counted from the same runs: fail only for a tag in both lists, which was released before the command began.

| load | N | calls that failed | under the narrower rule |
| --- | --- | --- | --- |
| `release` | the tail + 1 | 9 of 10 | 0 |
| `release` | that of a plain trim 0.5 s earlier | 9 of 10 | 9 |
| `release`, with `retention.age=2s` | the tail + 1 of 4 s earlier | 10 of 10 | 10 |
| `append --release` | that of a plain trim 0.5 s earlier | 0 of 10 | 0 |
| a queue, locks and workflows | the same | 0 of 10 | 0 |

Each failed call had spared 12 to 16 tags, and its trim and forgetting had already taken effect. So both rules break a job that forgets behind the retention, in any cluster where a program keeps calling `release` on trimmed tags.
The build was dropped. A refusal in an idle log alone wasn't built: it would pass the case, but a busy log would spare the same tag in silence.

**Test.** The case of this name.

**Since then.** [A later entry](../what-a-restore-keeps.md) has what settled this.

## forgettings-fill-the-sequencers-disks

**Forgettings fill the sequencers' disks**

**Found by.** a model acting as a tester.

**How it showed.** With 4,096 shards, 730 forgettings stopped sequencers that had 40 MiB of disk.

**Cause.** That of [the same with 200 shards](lifetime.md#forgettings-outgrow-the-sequencers-disks).

**Fix.** The same.

**Test.** `ManyForgettingsAndShards.AddLittleToTheMetalogsSnapshot`.

## forgettings-outgrow-the-sequencers-disks

**Forgettings outgrow the sequencers' disks**

**Found by.** a model acting as a tester.

**How it showed.** A job ran `trim --forget` on the oldest part of a long log with 200 shards. After 3,900 runs, sequencers with 24 MiB of disk had no room, and later none led.

**Cause.** A forgetting stays until a trim passes the tail of its time. Each kept every shard's length at one trim, so that a replica which replays a release can tell the trim point at its cut.

**Fix.** Both factors are bounded. Of the trims that the window has passed, the metalog keeps the lengths of the newest 16 to 256, in about 256 KiB. A replica that replays an older release dates it by the trim point
that its primary logged, and still uses the later date to refuse late attempts. And past 4,096 kept forgettings, each waits until the log has grown by its share. The first needs a finalized upgrade.

| option | verdict |
| --- | --- |
| merge forgettings | A tag that was written between the two would get its marker back. |
| only space them out | With 4,096 shards there is room for a few dozen, so a forgetting would be hours late. |
| store the lengths as differences | It gains a factor of three when all shards are busy, and bounds nothing. |

**Cost.** The primary's trim point is the cut's unless a trim overtook the release. If one did, and the tag was next written between the two forgettings that then followed, a replica that replays this after the
lengths have gone takes the tag for forgotten, where the others answer `trimmed`. No record or request ID is at stake. [The true date is now logged](lifetime.md#late-replica-forgets-a-spared-tag) after such a race.

**Test.** `ManyForgettings*`.

## full-disk-with-holds-stays-full-after-restart

**A full disk with held records stayed full after a restart**

**Found by.** a model testing disks.

**How it showed.** Full disks, with a quarter of the records held, were restarted. A trim of everything then freed nothing: held records are copied from one truncation point to the next, and all of them didn't fit at once.

**Cause.** [A boot gave all that it replayed one truncation point.](lifetime.md#size-retention-stops-after-restart)

**Fix.** As there.

**Cost.** As there.

**Test.** `UnsizedLog.IsFreedByATrimAfterARestart`.

## further-tag-released-before-its-pass-frees-ids-early

**A further tag that was released before its pass freed IDs early**

**Found by.** The model that fixed [the same for copied records](lifetime.md#released-further-tag-frees-its-ids-at-once).

**How it showed.** A trim passed a record that only a further tag's hold kept. That tag lost the record before the trim's pass, which usually comes within 30 s. The ID's window then counted from the trim, and so was short by that gap.

**Cause.** The record was never copied, and the index has only 32 bits of its ID. Refusing by those would refuse new appends to a busy tag.

**Fix.** `Pass::find_outlived` finds how far a tag's lost records may have outlived their trim, and the pass copies a digest of each such ID. That needs cluster version 2.

| How the tag lost them | The records that get a digest lie below |
| --- | --- |
| a whole `release` | the trim point at its cut |
| `release --before` | the trim point at its cut, which its posting now has, if it took anything below that |
| a trim that passed a releasing record | the last step that the ID point will take before it passes that record |

It also covers a tag that is held again before the pass. A stored hold has room for one pending drop of IDs, so while that is taken, the next pass looks at all that the tag lost before its new hold.

**What failed.** A first version copied the ID of all that a tag had given up, which for a busy key is every transaction. The date of the give-up tells those apart.

**Cost.** A pass makes one more lookup for each tag of the table. If trims reach the tail, it also reads a busy key's transactions up to the last such trim, and keeps their digests for a window.

**Test.** `AnIdThatAFurtherTagHadYetToCopy`, `TheWindow.CostsNoCopiesOfWhatAFurtherTagGaveUpBeforeItsTrim`, and the case of this name.

## give-up-after-a-release-frees-no-id

**The next trim frees no ID that is given up after a release**

**Found by** a model that checked [a fix of releases](lifetime.md#release-refuses-an-id-that-was-given-up-before) with random steps in the simulator, and then repeated this on real processes.

**Promise.** A given-up ID is free after the next trim, and "a new call after the trim is a new append".

**How it showed.** 410 `trimmed`, "appended before", with no `retry`, for a free ID, in every run of the case. No record is lost or doubled.
It takes a `release`, then a `release --before`, and a trim that doesn't pass the record that was the tag's last at the release. In the simulator it also showed when a new hold had undone the release.

**Cause** (by reading). A whole release files a `Taking` of all IDs from the floor that it found, dated by the tag's last record. A later give-up takes some of those records sooner, but that `Taking` still covers them.
So they stay refused until a trim passes that date.

**Previous release.** a4a6fed refuses the ID in either order (1 of 1).

**Fix.** With [the window of request IDs](../window-of-request-ids.md), this refusal is the promised answer. On paper, the release's `Taking` could begin at its hold's give-ups, as a releasing record's does. But the index keeps one `Taking` for a date, and doesn't say whose it is.
If it stood for a give-up's too, a repeat would land. Filing the two apart changes a format.

**Test.** The case of this name now demands the refusal, and that the ID is free once its tag is forgotten.

## held-file-that-does-not-fit-is-copied-for-ever

**A held file that didn't fit was copied again and again, and a damaged one needed room for two**

**Found by.** a model auditing the project's notes, by reading.

**How it showed.** In the simulator: a replica with no room for its peers' held file began the copy again at once each time. And a damaged file on a tight disk was never mended.

**Cause.** A failed copy had no pause. Only a rewrite, which takes room for a second file, counted as a cure for damage.

**Fix.** A copy that can't be written says why, and rests for up to 8 s. A damaged file with no room is shifted past its old end, as for a purge. A record that every replica has lost still can't be mended.

**Cost.** None.

**Test.** `HeldRepair.AReplicaWithNoRoomForTheHeldFileRestsBetweenAttempts` and `HeldRepair.NeedsNoRoomForASecondFile`.

## held-further-tag-gets-a-record-twice

**A held further tag gets a record twice**

**Found by.** a model acting as a tester.

**How it showed.** A payment was appended to a shipment, with a held account as a further tag. After a trim and the window, a repeat was appended anew, and the account had the payment twice.

**Cause.** Only the home tag's postings had request IDs, and that tag wasn't held.

**Fix.** A posting under a further tag now has a hash of the home tag and the ID, which the held file keeps too. The further tag's primary looks it up before it takes a link, and compares the record itself.
If its hold keeps that record, the repeat fails with `trimmed`, as it does within the window. Earlier releases would take such a posting for the home tag's, so it is written only after an upgrade is finalized.

**Cost.** Reasoned: a further tag's posting takes as much of the index as a home tag's, which is about 14 bytes more, and each link costs one probe of a filter on a shard that has holds.

**What remains.** Records that were indexed before the upgrade was finalized have no such hash.

**Test.** `Releases.AloneFreeAnIdThatAFurtherTagsHoldKeeps`.

## held-further-tags-escape-the-bound-on-holds

**Held further tags escaped the bound on holds**

**Found by.** A model acting as a tester.

**How it showed.** Eight held tags got 48 MiB as further tags, on loops of 64 MiB, and a new hold was still accepted.

**Cause.** The estimate of held bytes took no samples of links. The story then showed a second cause: the index keeps one sample for a number, so a record with several tags on one shard counted for only one of them, and always the same.

**Fix.** A link is sampled when it is closed. A sample is one of the record's tags, drawn by its number, and stands for all of them.

**Test.** `CrowdedByFurtherTags.TakesNoNewHold`.

## held-group-hangs-on-3-14

**On Python 3.14 a failed group hangs beside a polling branch**

**Found by:** A model that ran the cases of cancelling under Python 3.14.8 and Node 26. The others that it ran passed.

**Promise:** A handler in a failed `TaskGroup` doesn't wait for other branches if only the group's own tasks hold its lock, by `async with`.

**How it shows:** As in [the case that was fixed](workflows.md#held-group-hangs-beside-a-polling-branch): the refund isn't made and the workflow doesn't end, while the poller keeps making steps. By the code, that lasts for 1,000 operations.

**Cause:** `locks_of` finds a task's locks by their bound `__aexit__` methods among a coroutine's referents. On 3.14 it finds none (run), since `async with` keeps the function and the lock apart.

**Fix:** It also takes the referent that follows the unbound function.

**Cost:** None.

**Test:** The case of this name, and `test_a_tasks_locks_are_those_that_it_has_entered`. Both failed under Python 3.14, and pass there now. CI has no such Python.

## held-numbers-escape-the-mark

**A number from the list of holds didn't raise the mark**

**Found by.** a model testing the clients.

**How it showed.** A client learned `first` = 7 from `held`, and a restore took 7 back. It was never told `restored`, and its `release(tag, before=8)` gave up a held record of the new history.

**Cause.** Only pages, appends and some errors raised the mark by which an engine notices a restore.

**Fix.** All three clients raise it to every number that an answer shows: a held tag's `first`, the number before a `trimmed` error's point, and an erasure's `upto`.

**Cost.** None.

**Test.** `test_every_number_in_an_answer_counts_as_seen` in `tests/sdk/test_restore.py`.

## held-records-stop-a-rebuild-that-fits

**Held records stopped a rebuild that fitted**

**Found by:** a model acting as a tester.

**How it showed:** An idle shard had 100 MiB of held records. None of a dead node's replicas was rebuilt, though no disk would have been four fifths full.

**Cause:** A loop divided its held bytes among its shards by their untrimmed entries, so the idle shard's went to its neighbours.

**Fix:** Each replica reports its own held file.

**Test:** `AnIdleShardsHeldRecords.AreNotChargedToItsNeighbours`.

## hold-during-a-pass-lets-a-repeat-land

**A repeat landed again after its tag was held anew during a pass**

**Found by:** `metalog-sim --seed 9046977` at c1ea6bb2, the only failure of the 100,000 seeds from 9000000.

**Promise:** A single call never makes a second record, whatever is trimmed.

**How it showed:** A repeat was told `duplicate` for a held record. The tag was released, trimmed and held again, and a late attempt of that call was appended. A model testing the fix showed it on real processes beside 300,000 held tags: 26 of 2,544 late repeats landed with the fix taken out, and none of 1,848 with it.

**Cause:** A pass judges releases by the trim point at its start, and keeps the IDs that a passed release has taken. If the release, its trim and a new hold all came while the pass ran,
the release counted as not yet passed, so no IDs were kept for it. But the new hold's floor ended the old hold all the same, and the pass stored that. A pass over a million tags takes 100 s, so the window is wide there.

**Fix:** A release also counts as passed if a later hold's floor lies above it.

**Tried in vain:** A story with all three steps between the first trim and its pass. That pass begins with the newest trim point, so it is right.

**Cost:** One more loop over a tag's recent changes (reasoned).

**Test:** `Dates.NorDoesItLandIfItsTagIsHeldAgainDuringAPass`, in which all eight repeats landed before the fix. The seed passes with the fix alone.

## hold-if-new-crosses-a-forgetting

**A hold if new that a forgetting overtook held nothing**

**Found by** a model testing the core, by reading.

**How it showed.** An append with `hold_if_new` to a wholly trimmed tag overlapped `trim --forget`. The tag then read as a new history of just that record, but wasn't held, and the next trim deleted it. A signal before its workflow's start could be lost so.

**Cause.** The primary decided "not new" at its ruling, and wrote no hold. Whether a tag is forgotten is decided later, by the record's number.

**Fix.** Unless the tag is held, the primary now writes a conditional hold, with the tag's last record. It counts if a forgetting passes that record before the cut. Every replica can tell that from the log, with no lookup.

If the tag's last record was still on its way, the entry had only a lower bound for its number. That [could hold a tag that wasn't new](lifetime.md#hold-if-new-holds-a-second-record).

**Cost.** Segments are at version 3. An append with `hold_if_new` to a tag that has records and no hold logs 42 more bytes, and each one looks the tag's hold up.

**Tried in vain**, on paper.

- Waiting until the tag has no pending record makes the bound exact. But a busy tag would get one such append for each cut, or none beside plain ones.
- Learning the pending record's number as it settles differs on a replica that replays from a checkpoint between the two.

**Test.** `Releases.AHoldIfNewThatAForgettingOvertakesHolds` in `tests/sim/stories/releases_test.cc`, and the case of this name.

## hold-if-new-holds-a-second-record

**`hold_if_new` held a tag whose first record was another**

**Found by.** a model checking a record of random calls against the promises. The pending form had been foreseen on paper.

**How it showed.** A plain append and one with `hold_if_new` waited for a stalled shard, and a `trim --forget` was ordered before both. The tag was held, though nobody knew that it would need a release.

**Cause.** [The conditional hold](lifetime.md#hold-if-new-crosses-a-forgetting) counts if a forgetting passes the tag's last record. With a record on its way it had only a lower bound for that, and it overlooked open links.

**Fix.** The primary writes a conditional hold only when it knows the last record's number. Until then the append waits, for a pending record or an open link. It needn't wait if the batch that is being written has a record of the tag: the two share a cut, so no forgetting can come between them. Such appends are ruled on again whenever a record is added, so a busy writer lets them in sooner, and can't starve them.

**Cost.** On a tag that isn't held and has a record on its way, `hold_if_new` takes up to one cut longer. With an open link it waits for that link's home, as a condition does. Both are reasoned.

**Test.** `tests/sim/stories/hold_if_new_test.cc`, and the case of this name.

## holding-again-escapes-the-stored-quota

**Releasing a tag and holding it again escaped the stored quota**

**Found by:** A model acting as a tester.

**How it showed:** After each trim, a tenant with 2 MiB released its tag and went on with holding appends. After five rounds it held over 6.9 MiB, which counted as 2.5.

**Cause:** The census passed over a released tag, though its records stay until a trim passes the last. With no held bytes, the leader made no further census before the next trim, so it missed the new hold.

**Fix:** The census counts a released tag until its records are gone.

**Cost:** A long workflow's trimmed bytes come back with the first trim after its end, and no longer at its end.

**Test:** `TenantQuotas.AReleasedTagCountsUntilItsRecordsAreGone`.

## holding-with-every-append-stalls-storage

**Holding with every append stalled a storage loop**

**Found by** a model testing records' lifetimes.

**How it showed.** Once a trim had reached the tag, 2,000 appends with `hold` took 0.05 s at first, and 5.5 s after 60,000. Other tags waited up to 1.5 s, and the shard went through 60 epochs in a minute.

**Cause.** Each append replayed all of the tag's holds since the last pass.

**Fix.** Of several holds with no release between, only the first and the newest matter. For a tag with 64 changes or more, a replica remembers those, and asks the index only for newer ones. It forgets them at each pass, and keeps at most 1,024 such tags.

A tag that is held and released by turns, or calls `release --before` all the time, still replays those, once for each call that needs its hold.

**Cost.** None seen. The last 2,000 of 100,000 appends took 0.07 s (measured, one run).

**Test.** `Holds.OneWithEveryAppendDoesNotReplayTheEarlierOnes` in `tests/work/stalls_test.cc` counts the index's reads, and fails if no tag counts as busy. The case of this name times the last rounds against the first.
`Releases.ATagThatHoldsWithEveryAppendIsReleasedLikeAnyOther` in `tests/sim/stories/releases_test.cc` checks that nothing which matters is dropped.

## holding-with-every-append-stops-a-restarted-cluster

**Holding with every append stopped a restarted cluster**

**Found by.** A model acting as a tester.

**How it showed.** One tag had 6 million appends with `hold=True`. After a restart, all storage nodes were at full CPU and silent for 120 s. A trim did the same for 10 s.

**Cause.** Each such append is an event in the index. After a boot or a pass, one lookup read all of the tag's, and began again after each disk read. The estimate of held bytes did that for hundreds of samples in one turn.

**Fix.** One rule covers holds, releases, ends and give-ups. A `HoldFold` applies them in pages of at most 4,096 of a kind, and a tag gets one page in a turn. A busy tag's fold is kept, so the next lookup reads only what is new.
Events that the stored hold reflects aren't read at all, and a fold of 1,024 changes or more is never evicted. No format and no answer changes.

| option | verdict |
| --- | --- |
| Add no event for a hold that only prolongs one. | Stored indexes have those events already, and pairs of holds and releases would still pile up. |
| Read only the newest give-up. | A renewing hold's floor depends on the give-ups before it, and release 0.4.0 filed them at other points. |
| Keep a shortened list of changes, as before. | Each pattern of changes needs its own rule for shortening. |

A temporary build had pages of three, kept every fold, and compared each lookup with the old code. The two never differed in the simulator's random runs.

**Cost.** After a restart, calls that need such a tag's hold wait until its changes since the last pass have been read once. Other tags don't wait.

**Test.** `ABusyHold.*`.

## holding-writer-starves-a-linked-releasing-append

**A writer that holds starved a releasing append with a link**

**Found by.** A model that tried to break [the fix for the plain case](lifetime.md#holding-writer-starves-a-releasing-append).

**How it showed.** With a further tag on another shard, 9 of 9 releasing appends from 20 ms away timed out on a healthy cluster. a4a6fed failed too, beside two writers.

**Cause.** Such an append is admitted twice: before its links are sent, and once they are ordered. The first admission ended the wait of the tag's other records, so a new hold came between the two.

**Fix.** The wait ends when the release is written.

**Cost.** The tag's other appends wait for the links as well, within the same bound of 0.5 s (reasoned). The call now takes 0.1 s (measured).

**Test.** `Releases.WritersThatHoldCannotStarveAReleasingAppendWithALink`, seen to fail without the fix, and the case of this name.

## holding-writer-starves-a-releasing-append

**A writer that holds starved a releasing append**

**Found by** a model that tried to break [the dating of releasing appends](lifetime.md#late-releasing-append-ends-later-hold), which had made it common.

**How it showed.** Beside one writer that held with each append, `append(release=True)` from 20 ms away got about 35 conflicts a second until its timeout, in all three clients.

**Cause.** Any hold after `upto` refuses the append. The client sends it again with that number, and by then there is a newer hold. It also waited for as long as any hold was on its way.

**Fix.** In both places the tag's other records [now wait for it](lifetime.md#release-misses-a-record-from-another-shard), for at most half of each second.

**Cost.** A late releasing append whose caller has gone holds its tag's appends up for 0.5 s.

**Test.** `Releases.WritersThatHoldCannotStarveAReleasingAppend` in `tests/sim/stories/releases_test.cc`, and the case of this name.

## holding-writers-starve-a-release

**Writers that hold could starve a release**

**Found by** a model testing the core, as a lead.

**How it showed.** `release --before` slowed from 3 ms to 340 ms while writers appended with `hold`. A story then showed it waiting for as long as they went on.

**Cause.** A release without a record waits until its tag has no change of its hold on its way, and a busy writer always has one.

**Fix.** The tag's new records wait for it, [as they do for a whole release](lifetime.md#release-misses-a-record-from-another-shard).

**Cost.** Those records wait for one more cut.

**Test.** `Releases.WritersThatHoldCannotStarveAGiveUp` in `tests/sim/stories/releases_test.cc`. It wasn't shown to time out on real processes.

## http-mark-omits-held-numbers

**`Metalog-Mark` didn't cover the numbers of `/v1/held`**

**Found by.** a model testing the clients.

**How it showed.** `first` = 2 came with a mark whose number was 1. After a restore, a read with both got an empty page in place of 412, and so skipped a record.

**Cause.** The header is the C++ client's mark, which [held pages didn't raise](lifetime.md#held-numbers-escape-the-mark).

**Fix.** See there.

**Cost.** None.

**Test.** `test_every_number_in_an_answer_counts_as_seen` in `tests/sdk/test_restore.py`.

## http-page-of-an-unused-tag-is-trimmed

**An HTTP page of an unused tag was `trimmed`**

**Found by.** a model reviewing the fix for paged reads.

**How it showed.** After other tags were forgotten, a read of an unused tag with `after` and `upto` got 410.

**Cause.** [That fix](records.md#paged-read-ends-early) judged an empty page by the newest forgetting alone, and didn't ask whether the tag had lost anything.

**Fix.** The shard judges such a page [as a follower's](lifetime.md#follower-skips-a-forgotten-stretch). That is exact while the forgotten tags' markers are still in the index. [What is left after that](lifetime.md#old-forgetting-stops-a-reader) can't be helped.

**Cost.** None: an empty page no longer takes a fence (reasoned).

**Since then.** [A simpler rule](../readers-and-forgetting.md) gives that answer on purpose, and the case `forgotten-and-unused-tags-read-alike` has replaced this one.

## http-pages-end-early-after-a-release

**HTTP pages ended as if complete when a release forgot their tag**

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** A held tag's records lay below an earlier `trim --forget`. It was released between two pages, and the reader took 3 of 10 records for all.

**Cause.** [The rule for HTTP](records.md#paged-read-ends-early) counted only forgettings after the snapshot. A release without a record lets an older one take a tag later.

**Fix.** [The shard now decides](lifetime.md#http-page-of-an-unused-tag-is-trimmed), and passes over an older forgetting only if the tag has had no such release since.

**Cost.** As there.

**Test.** `Followers.AreStoppedByAReleaseThatLetsAnOldForgettingTakeTheirTag`, and the case of this name.

## idle-shard-keeps-every-forgetting

**One idle shard kept every forgetting in the metalog**

**Found by** a model testing the core, by reading. A unit test then showed it.

**How it showed.** With one shard that gets no more records, the metalog's list of forgettings grew by 16 bytes with each `trim --forget` or step of `retention.forget_age`, in every snapshot, for good.

**Cause.** A forgetting stays while a shard has a trim point from before it. Those go with the shard's sequence ranges, which were dropped only by the shard's next cut.

**Fix.** A trim also drops them, if the shard's log has all its numbers and an earlier trim has already seen it idle.

**Cost.** None: whoever misses a dropped range asks the shard, as before.

**Test.** `State.AnIdleShardKeepsNoForgettings` in `tests/sequencer/state_test.cc`. It wasn't run on real processes.

## lagging-engine-calls-a-new-append-trimmed

**An engine that lagged called a new append `trimmed`**

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** While an engine was cut off, a tag's releasing record was trimmed. A call with an unused ID then began at that engine, and failed with `trimmed`, `unknown` and no `retry`.

**Cause.** Its date was from before the trim, so the primary refused it as too old: it might repeat a held record whose ID is gone. The engine had sent several copies, and its stale tail lay below the trim point. So it feared that one of them had made a record that was trimmed.

**Fix.** The primary still knows every ID from the date on, and so that no copy has made a record. It now says that, and the engine answers `not_applied` with `retry`, on which the clients begin again. If the primary does know the ID from the released records, it says `trimmed` for good, where the clients used to begin again and make a second record.

An engine also gives a date only after a fence. One that has lost the sequencers fences before it sends an append, and takes its bound on the tail from that.

**Cost.** A new status between nodes. An engine without sequencers no longer sends appends ahead, which it couldn't have acknowledged anyway.

**Tried in vain.** The fence alone can't do it: an engine needs about a second to notice that it is cut off.

**Test.** The story `Dates.ANewIdIsTakenThoughItsTagWasReleasedAndTrimmedMeanwhile`, and its two neighbours.

## lagging-full-replica-with-holds-frees-nothing

**A full replica that lags frees nothing if its shard has holds**

**Found by.** a model that read the journal for faults left open.

**How it showed.** One of three nodes had a disk of 48 MiB, which filled while the others went on. A trim left 25 MiB of the log, but didn't reach that node's last record. 45 s later it was still full, and every shard was
under-replicated. Without holds it caught up. With three such disks, all filling together, the trim freed them all (one run each).

**Cause.** The entries that it lacks may hold a tag whose older records lie in the trimmed part. So it can't free that part before it has caught up, and has no room to catch up in. It starts again from its peers' base only
once that has passed all it has.

**Fix.** The whole loop [empties its folder and refills](../refilling-a-full-loop.md), if its shards would then fit.

**Tried in vain.** Commit e72ddb72 let a replica that had been stuck for 5 s drop its copy and take a peer's, once f+1 peers were past its end. That usually passed the case, but
[could leave the node full and without its copies](ordering.md#fresh-start-is-pinned-by-a-shard-that-stays), so it was undone.

On paper: taking a peer's markers and held file and keeping its own log above that base must free the log first, to have room, and a crash between the two leaves a trimmed log with no index.
And starting afresh only if the kept log has fewer entries than its own: shards share segments, so one that declined would pin the room that the others had given up their copies for.

Two lesser delays of the same kind were only read, and each ends with its cause. On a tight disk, a shard that waits for a dead shard's link holds up its loop's other shards until that shard is back. And a rewrite of a held
file holds up that shard's next pass until it is done.

**Cost.** A copy of the loop's kept log.

**Test.** The case of this name, and the stories `FullLaggard`.

## lagging-replica-chases-trims-for-ever

**A lagging replica chases trims for ever**

**Found by.** a model acting as a tester.

**How it showed.** Under steady appends and a retention, one node's disk was full for ten seconds. With room again, it never caught up.

**Cause.** Before it starts again from a peer's base, a replica has a peer read back what it gives up. It asked for all up to that base, which had moved on each time that it looked at the answer.

**Fix.** It asks only for what it has itself.

**Test.** `RefusingDisk.LetsItsReplicaCatchUpUnderSteadyTrimsOnceItHasRoom`.

## late-releasing-append-ends-later-hold

**A late releasing append ended a later hold**

**Found by.** a model testing trims, holds and late calls.

**How it showed.** An SDK's append with `release` was held up on the way, and its call failed. Another append then held the tag. The late one ended that hold, and the next trim took its record.

**Cause.** The append carried only the trim point. The engine dated its release by its arrival, with 20 ms of slack, and the promise and a story had been narrowed to fit.

**Fix.** Without `if_last`, the clients first read the tail, and send it in the new request `ReleasingAppend`. If the tag was held after that, the append does nothing, and gets `conflict` with the hold's number. A client whose caller still waits goes on with that number, so callers see no new error, and an attempt whose call has ended does no harm. Over HTTP such an append needs `upto`. The slack is gone, and the story has its 10 ms again.

**Cost.** One more round trip for such an append (reasoned). Workflows give `if_last` unless they have just met a conflict. Older SDKs are still dated by arrival, and without the slack a release that follows its hold at once is often sent twice. HTTP callers must add `upto`.

**Tried in vain.** Writing the record and skipping the release was dropped on paper. Its caller would be told of a release that never happened, and an ended workflow would stay held.

**Test.** `test_a_releasing_append_whose_call_has_failed_ends_no_later_hold` in `tests/sdk/test_late_calls.py`.

## late-replica-forgets-a-spared-tag

**A late replica forgot a tag that the others had spared**

**Found by.** A model, by reading, as the cost of [bounding the metalog's past trims](lifetime.md#forgettings-outgrow-the-sequencers-disks).

**How it showed.** In a story, a trim overtook a release, the tag was written again, and 300 forgettings followed. A replica that had been down through all this read the tag as new, where the others answered `trimmed`.

**Cause.** A release's date is the trim point at its cut. Once the metalog has dropped that, a replica uses the earlier one that the primary logged.

**Fix.** Every replica notes the releases whose two points differ, and whichever is the primary logs the true date as a further entry. That needs cluster version 2, as the bound does.

**What remained.** The note was only in memory, so [restarts could lose the date](lifetime.md#restarts-lose-a-releases-date).

**Test.** `ManyForgettings.LeaveALateReplicaTheDateOfAReleaseThatATrimOvertook`. The model of `RandomBackups` at first took the further entry for a second release, and so spared tags for too long. It now checks each logged date against the trim point at the release's cut.

## later-release-refuses-a-long-freed-id

**A later release refused an ID that had long been free**

**Found by** a model that tried to break the fixes to releases.

**How it showed.** A tag was held, released with a record, trimmed and forgotten, and then held and released again. A call that reused an ID of the first life overlapped the trim that passed the second release, and got a final `trimmed`.

**Cause.** Once any releasing record had been trimmed after the call's date, every trimmed ID that the index still had counted as one that the call might have found.

**Fix.** A trimmed release remembers its hold's floor, [as a command does](lifetime.md#regular-release-before-never-frees-ids). An older ID now gets the answer of an unknown one, after which the call may begin again.

**Cost.** None.

**Test.** `Releases.ALaterReleaseDoesNotRefuseAnIdOfAnEarlierLife` in `tests/sim/stories/releases_test.cc`, and the case of this name.

## listing-held-tags-stalls-storage

**Listing held tags stalled a storage loop**

**Found by** a model testing records' lifetimes.

**How it showed.** While one caller listed 400,000 held tags, another tag's appends waited 0.4 to 1.6 s, and the shard often lost its primary. Listing one tag of 6 million records timed out.

**Cause.** A page is made in one turn. While the tags' postings were in memory, each page copied and sorted all of them from its cursor on. And a tag's records were counted in that same turn, from its floor, again after every miss of the index.

**Fix.** The walk over the postings in memory keeps only the page's worth of lowest tags, and narrows its range as it goes. A page counts at most about 32,000 records. If that ends inside a tag, the engine asks for the rest of the count, and adds it up before it answers.

**Cost.** A long tag takes a round trip for each 32,000 records. Its count is no longer from one moment, which the pages of a list never were. Each page still walks the postings in memory once, until the checkpoint that it asks for has written them.

**Test.** `HeldLists.ALongTagIsCountedOverSeveralFetches` in `tests/sim/stories/held_lists_test.cc`. `IndexCost.APageOfMarkersGathersLittleMoreThanItself` in `tests/index/cost_test.cc` fails if the walk doesn't narrow its range.
The case of this name times another tag's appends.

## long-delays-hold-up-a-short-one

**1,024 long delays held up a short one**

**Found by.** A model acting as a tester.

**How it showed.** Behind that many reminders for next week, a job with a delay of a second wasn't delivered.

**Cause.** All delayed jobs shared one lane, which opens at most 1,024.

**Fix.** A lane has a range of delays. When it is full, it hands the delays below a power of two to a new lane, which begins at the same cursor. So no job waits for room behind one whose delay is over twice its own. Lanes merge again once they have room, and a value with two lanes is stored as before. Splitting needs cluster version 2.

These were dropped on paper:
- A fixed lane for each power of two. Every take of every queue would read the items two dozen times.
- Copying a due job to the lane without delays. Each take would search the whole backlog.

Erased jobs also kept a lane full until they were due. A full lane now drops them.

**Cost.** While a lane is full, each take reads one more item. Each further lane reads all items once more, and adds up to 30 KB to the value.

**Test.** The stories `Delays` in tests/objects.

## long-waiting-takes-starve-under-trims

**Consumers that had waited long starved under trims**

**Found by.** A model acting as a tester.

**How it showed.** With a retention, 8,000 consumers had waited for longer than `retention.ids`. A job then went to none of them for a minute.

**Cause.** A round's append has its lessees' oldest date, and the log refused that. Only those were asked for a new one, so each consumer spoiled two rounds in its turn.

**Fix.** Such a refusal asks every consumer whose date precedes the trim point. Their new `upto` is the tail, so that a further trim doesn't send them back again.

**Test.** `LateAttempts.OneRefusalAsksAllOutdatedConsumersForANewDate`.

## many-releases-of-one-tag-freeze-every-replica

**Many releases of one tag froze every replica**

**Found by.** A model acting as a tester.

**How it showed.** One held tag had had 20,000 calls of `release(before=)`. In the idle cluster, other tags' appends then stalled for 3 to 5 s of every 20.

**Cause.** Every lookup of a hold read and sorted all the tag's give-ups, and the estimate of held bytes made hundreds of lookups in one turn.

**Fix.** [The same as for a tag that holds with every append](lifetime.md#holding-with-every-append-stops-a-restarted-cluster).

**Test.** `ABusyHold.*`.

## many-trims-refuse-a-new-append

**64 trims during a call get a new append refused for good (a regression of 6384439)**

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Late appends: "A new call after the trim is a new append." The trim was acknowledged a second before the call, and every node had heard of it.

**Harm.** `trimmed`, `retry=false`, "appended before", for an ID that was free. A second call works.

**How often.** Every run, but the trigger is rare: a client that doesn't know the trim yet, and 64 further trims before its first answer.

**Cause.** `src/server/engine/clients.cc:30,169` tells only the newest 64 points. All are younger than the call, so it is dated 1. The primary's refusal names the trim that freed the ID (`freed_by`), but the engine's list leaves that out too.

**Previous release.** a4a6fed passes.

**Fix.** The list that comes with a refusal also has the trim that freed the ID, however many came since. The client judges it by its age like any other, so no repeat gains a later date.

**Cost.** 16 bytes in such a refusal (reasoned).

**Test.** The case of this name.

## mixed-replicas-disagree-on-a-held-tag

**Mixed replicas disagree on a held tag**

**Found by:** a model acting as a tester. This is its report.

d1ee24fe changes how every replica derives a hold's floor, with no gate on the cluster version. After `release --before`, a whole release, a new hold and a trim, an upgraded primary serves the tag's records below the trim, while the two 0.4.0 replicas drop them. After a mere restart the same strong read gives `trimmed`, and after another the records may be back: seen `[a, b, hold]`, `trimmed`, `[a, b, hold]`. So the held records have one copy, and trimmed records return (B2, L3, L14; holds.md: "every replica derives the same floor"). The control passes. Nothing reconciles the replicas later. Suggested fix: decide the new rule by the log, e.g. by the cluster version at the hold's cut.

**Fix and test:** They are those of [old-give-up-cuts-a-new-hold](lifetime.md#old-give-up-cuts-a-new-hold). The case of this name passes.

## new-http-append-after-a-trim-is-refused

**A new HTTP append just after a trim was refused for good**

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** After a trim was acknowledged, a new call with a trimmed ID at another engine got a final 410: 20 times of 20 with no fault, and 3 of 3 at a paused engine.

**Cause.** It was dated by what its engine knew when the socket was last seen empty, which was before the trim.

**Fix.** With [`since`](clients.md#delayed-http-append-makes-second-record), the answer is exact. Without it, a trim's [late acknowledgement](lifetime.md#client-repeats-after-trimmed) gives working engines time to hear of it. A paused engine can't tell a new call from a repeat. It makes no record, and its 410 now has `retry` and says to send it again only if it is new. That is true: the same undated request would succeed. It isn't a 503, which proxies repeat by themselves.

**Cost.** A caller without `since` that repeats whatever has `retry` can make a second record, as it already could by any retry after the trim.

**Test.** `test_a_new_call_after_a_trim_is_never_refused_for_good` in `tests/http/test_late_requests.py`.

## new-id-refused-after-release

**An ID that was never used was refused after a release**

**Found by** a model testing records' lifetimes.

**How it showed.** A held tag gave up 300,000 records. Of 100,000 IDs that it had never had, 5 to 8 failed for good with "this tag and request ID were appended before".

**Cause.** Below a tag's floor, a posting with the same 32-bit hash counted as the same ID. The held file kept only that hash of a given-up record.

**Fix.** Admission now compares the ID: in the log or in the held file's copy while the record is there, and otherwise by 63 bits of its SHA-256. A copy that stays only for its ID needs no time, so the digest takes that field, which postings carry already.
Reads by ID don't compare, since they never use a trimmed posting.

Two kinds still go by the hash. Copies that an older version wrote [expire with the next trims](lifetime.md#regular-release-before-never-frees-ids). And a record that a plain trim takes *during* a call may be gone from the log at once. There the odds
are one in 2^32 for each record of that tag that was both appended and trimmed after the call's date, and a new call succeeds.

**Cost.** Held files are at version 3. A pass now reads the given-up records whose IDs it keeps, which it used to skip (reasoned: as much as copying them, less the write).

**Tried in vain**, on paper. Answering "too old" whenever the record can't be read would end the last false refusal. But clients begin again after that answer, so every true repeat that crosses a trim could then land.

**Test.** `Releases.AnIdThatOnlySharesItsHashWithAGivenUpOneIsNew` and the two stories after it, in `tests/sim/stories/releases_test.cc`. They search for two IDs with one hash.

## old-follower-begins-past-forgotten-records

**An old follower that begins at a saved position skips forgotten records**

This is what [the guard for old followers](lifetime.md#old-follower-skips-forgotten-records) left. The model that built the guard named it, and that account has the cause.

**Fix.** None seemed possible, since such a follower's first read is a plain read. Now [every read from a position](../readers-and-forgetting.md) hears of a forgetting.

**Test.** The case of this name, which sends that read, and failed before.

## old-follower-skips-forgotten-records

**The previous release's followers still skip forgotten records on the new servers**

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Forgetting: "A long read or a follower that would miss a record by it fails with `trimmed`." Neither the promises nor the changelog exempt old clients from this, as they do for restores and dates.

**Harm.** `follow` gives records 1, 2 and 4, with no error.

**How often.** Every run. Seen with a4a6fed's Python SDK, TypeScript SDK and command line. The three new ones fail with `trimmed`.

**Cause.** The guard is the new message `Follow` (`src/server/engine/engine.cc:275`). Old clients send a `Read` with `wait_ms` and `after`, which the engine doesn't guard, though its HTTP server guards just that form (`src/server/http/api.cc:346`). That rule in the engine would also cover [waiting reads by hand](lifetime.md#sdk-waiting-read-skips-forgotten-records), but the workflow SDKs' waiting reads would then have to expect it.

**Previous release.** It has the bug. 1c206d0 fixed it only for new clients.

**Fix.** The engine takes that form for a `Follow` if the connection's `Resume` has no wishes, as the previous release's has. The rule isn't for all connections, since the dispatchers and the checker need plain waiting reads.

An old client's read that doesn't wait can't be told from a first one, and stays unguarded. That is a follower's first read, and a retry whose wait has run out.

**Cost.** An old client's waiting read [may be stopped in vain](lifetime.md#old-forgetting-stops-a-reader) long after a forgetting (reasoned).

**Since then.** [One rule for all readers](../readers-and-forgetting.md) has replaced this guard, and the case `old-follower-begins-past-forgotten-records` its test.

## old-forgetting-stops-a-reader

**An old forgetting stops a reader that has missed nothing (by design)**

**Found by.** the model that fixed [followers](lifetime.md#follower-skips-a-forgotten-stretch), as what that fix leaves.

**How it showed.** 32 s after other tags were forgotten, an HTTP read of an unused tag from a position below that gets `trimmed`. So does a follower that starts from such a position, such as its last record's.

**Cause.** Forgetting exists to drop a tag's last trace. Once the markers are gone, the cluster is in the same state whether or not the tag had records past the position, and the request is the same too. One of the two readers must get the wrong answer.

**Fix.** None is possible without keeping the markers. Both get `trimmed`, since a reader can go on after that, and would never learn of a gap. The later pages of the clients' iterators are exact, since those know of the page before.

Nor does a summary of the markers help. Exact answers would tell, for each of n tags, whether it was used. There are 2ⁿ such histories, so the cluster would have to keep a bit or more for each forgotten tag, for ever. That is the growth which forgetting exists to end.

**Cost.** None.

**Tried in vain**, on paper. A parameter by which an HTTP pager says that it goes on would make its pages exact, but a caller who leaves it out would get a history that only looks complete. It would not help a follower, which doesn't know what it has missed.

**Test.** The case `forgotten-and-unused-tags-read-alike`. That answer is now [the contract](../readers-and-forgetting.md). The case of this name shows the bug itself, and is expected to fail.

## old-give-up-cuts-a-new-hold

**An old release with `before` cuts a new hold**

**Found by.** a model acting as a tester.

**How it showed.** A tag got `release --before N` and a whole release while no trim had reached N. It was held anew and read whole, and the next trim deleted its records below N.

**Cause.** `Holds::add_events` applied all give-ups after all holds, since the index didn't say where a give-up stood among them. And a hold of a released tag kept the raised floor.
The history's checker made the same mistake, so no random run could show it.

**Fix.** A give-up's posting now stands just above the last record before it in the shard's log, so holds and give-ups are applied in their true order. The first hold after a release sets `began_by`, and lowers the floor
to the trim point at its cut. A give-up that stands below `began_by` is ignored, and a late one is refused. A hold of a tag that is still held undoes nothing, since shared state holds with every append.

The stricter checker then found one more way, at seed 1593. A release that a hold had overtaken was acknowledged as if it had come first, which would have lowered the floor. It is now refused if its hold has given records up.

**Rejected.** Writing the hold's number into the log's entry changes a format. Keeping it in a spare field of the posting fails when two holds' give-ups share a point, since the index keeps only one of them.

**A first mistake.** At first every replica applied the new rule to all holds. A second tester showed three faults of that. Replicas of 0.4.0 and of the new release disagreed during an upgrade. A give-up that 0.4.0 had
indexed below its hold's record was ignored. And a repeated give-up, for which 0.4.0 had logged nothing, was undone, so trimmed records came back.

So the log now decides. From the second cluster version on, the primary marks each hold as *renewing*, and only such a hold ends earlier give-ups. The bug therefore stays for holds that are made before an upgrade is finalized.

**Test.** `Seeds/HoldModel.*` takes 1,296 tags through every sequence of four changes, with trims, passes, restarts and rebuilds between, and compares each replica with a model of the manual. The checker now ends a give-up with its hold. `ReleasesAtTheFirstVersion.*` covers the upgrade.

## old-held-file-gives-another-tags-records

**An old held file gives another tag's records**

**Found by.** a model acting as a tester.

**How it showed.** One node was killed while it copied held records forward, and later got that moment's held file back. Strong reads of 44 of 400 tags then gave another tag's record, and a rewrite copied those into a new file.

**Cause.** A restart writes other chunks past its checkpoint, under the same file name. A chunk's checksum is seeded only with its position, and `HeldFile::read` checked nothing else.

**Fix.** The index decides what is right. A read of one record or name must meet the tag, the number and the size that the posting has. Bulk reads, which serve the scrub, a peer's reading back, rebuilds and backups,
must meet a *seal*: a posting with the hash of the chunks that begin in one block. Anything else is damage, and is mended as such.

| option | verdict |
| --- | --- |
| salt the checksums | One file has stretches of many boots, so it needs a list of salts, a new format of the file and of backups, and protects nobody until the upgrade is finalized. |
| look each chunk's own posting up in bulk reads | A lookup for each chunk, and a stale chunk can pass for one that a later one has superseded. |
| a new file name in each boot | It doesn't cover a lost write. |
| seals | Chosen. No format changes, since older releases never look under that key. They cost about one posting for each 4 KiB of held records. |

Stretches that 0.4.0 wrote have no seals until their file is rewritten, so only single reads of them are checked. Segments don't have this flaw, since each use of a file has a new salt.

**Test.** `OldHeldFile.*`.

## old-held-file-is-never-mended

**An old held file is never mended**

**Found by.** a model acting as a tester.

**How it showed.** As in [the wrong records](lifetime.md#old-held-file-gives-another-tags-records), but a tag had grown. The node's rewrite of the file never ended, and its replica stayed unhealthy.

**Cause.** A hold's chunk passed its checksum at a record's position. The pass then failed to parse it in every turn, and never asked a peer.

**Fix.** That of the other bug: the read itself now finds the damage, so the pass borrows the record.

**Test.** `OldHeldFile.*`, and the case of this name.

## one-failed-read-discards-a-trimmed-log

**One failed read on each replica discarded a trimmed log**

**Found by.** a model that tried suspected losses on real processes, with reads failed by `strace`.

**How it showed.** The storage nodes were stopped cleanly and started, and one read of `index.manifest` failed on each. Each deleted its index and then its whole log, to copy it from peers that had done the same.

**Cause.** The index took `EIO` for damage. A replica with a trimmed log and no index then reset the log without asking whether any peer had it. While a node ran, four failed reads of a run did the same.

**Fix.** One rule covers every file of a storage loop. A failed read names its file (`Failure::file`). The loop then goes silent, reads the file again four times a second, and starts
again as soon as that works (`BadFile`). After 40 failures it removes the file, but only once the leader shows f+1 full copies of every shard elsewhere and no longer counts on this loop. From there
the paths for a missing file take over, so a bad sector still heals by itself. An index of a log that was never trimmed needs no peer, since it can be computed again.

A trimmed log without an index, for whatever reason, now waits for a full copy elsewhere as one that has missed erasures does (`Leftovers`). The index's files stay until then, so putting one file back is enough.
One full copy suffices for both. A loop that waits is silent, so asking for f+1 let two of them wait for each other.

**Cost.** Availability, reasoned: a loop with a bad sector is away for 10 s before it refills, and all its shards wait while one of them has no full copy. With f = 0 it stays down until the file can be read.
Removing a whole segment for one bad sector copies more than a patch would. No format or protocol changes.

**Tried in vain.** Only starting again, with no way out, is simpler. But then one bad sector keeps a node down for good, and one in the index restarts it for ever.

**Test.** `BadReads.*` and `BadReadsOfTheOnlyCopy.*` in `tests/sim/stories/unreadable_test.cc`. One fails each read of a boot in turn, on all replicas at once. Random runs now interrupt reads on any number of nodes.

## orphaned-held-files

**A held file went before its replacement had come**

**Problem.** A loop that had lost the index of a trimmed log took its held files for unused, and removed them after its next checkpoint. So did a replica whose peers had trimmed what it lacked.
If the peer's file then proved to have a bad block, the last sound copy of a held record was gone. That takes more than f faults. The case `lost-index-trusts-an-unscrubbed-held-file` shows it.

**Rule.** A held file that its replica has lost is an *orphan*, and so is every file that no replica claims at a boot. Orphans stay until each replica of the loop has its held records in a checkpoint.
The rule keeps no state on the disk, so a restart in the middle of a copy changes nothing.

| question | answer |
| --- | --- |
| Why wait for all the loop's shards? | Only the lost index said whose file it is. |
| What if the disk has no room for both files? | The orphans go, and the next attempt fits. No copy begins before [a peer has read its own file](../read-only-boot.md). |
| How does a purge reach an orphan? | It waits until the orphan has gone. The peer's own purge waits for the same bad block. Zeroing in place was rejected, since a power loss could tear the neighbouring chunks, which are the ones that it is kept for. |

**Not built.** An orphan doesn't lend its records to the damaged peer, so the loss has become a wait. Its chunks name their tags and numbers, so a scan could answer the peer's requests.

The stories are `OrphanedHeldFile`.

## overtaken-release-before-gets-a-false-conflict

**An overtaken `release --before` got a false conflict**

**Found by** a model that tried what an earlier reading had suspected.

**How it showed.** A tag held with every append. A release with `before=2` and `upto=3` got `conflict` once a trim had been copied forward, though the hold began at 1.

**Cause.** The held file didn't store where a hold began, so the newest holding record stood for it.

**Fix.** A stored hold has a ninth field for that. Holds of version 2, in chunks and in postings, are read with their newest record there.

**Cost.** Held files are at version 3. A held tag takes 8 more bytes in the file, and one more posting.

**Test.** `Releases.AGiveUpThatAHoldHasOnlyProlongedWorksAfterTheCopying` in `tests/sim/stories/releases_test.cc`.

## overtaken-release-is-acknowledged-and-ignored

**A release that a hold overtook was acknowledged, and did nothing**

**Found by** a model's checker of recorded histories, in 54 of 121 runs.

**How it showed.** A held record lay below the trim point. A release waited 0.3 s in an engine, and another client appended with `hold`. The release got 200, and the old record stayed, also after another trim. No order of the two calls gives that.

**Cause.** The primary dropped a release whose tag had a later hold, and the engine called that a success. That is the same as "release, then hold" only if no trim had passed the tag's last record.

**Fix.** The primary tells the two apart. If the hold began after the call, or the record that was the last at `upto` isn't trimmed, the release counts as having come first, and succeeds. Otherwise it gets `conflict`.

**Cost.** A caller can now see `conflict` from a whole release. The changelog says so.

**Tried in vain**, on paper. Treating it as a `--before` would spare callers the error. But "release first" may also have forgotten the tag, and readers may have seen the old record after the hold, so no order would explain that either.

**Test.** `Releases.OneThatAHoldHasOvertakenIsRefusedIfItWouldHaveTakenRecords` in `tests/sim/stories/releases_test.cc`.

## python-request-sent-again-forgets-its-refusal

**A built request forgot that a trimmed record had its ID**

**Found by.** A model that read [the fix for slow refusals](records.md#slow-answers-refuse-a-new-append).

**Promise.** A request keeps its ID and the date of its first call, so it is safe to send again.

**How it showed.** A repeat was refused because a trim had taken its record during the call. The program sent the same `Request` again. If the shard had dropped the trimmed IDs by then, it said only that the call was too old, and the client began again with a new date. That made a second record.
This was shown with a proxy that gave the shard's second answer. The tester's real shard still knew the ID after 35 s.

**Cause.** Python kept that knowledge for one call, and only after a slow refusal. The other clients have no request that outlives its call.

**Fix.** The request keeps it, after any refusal that shows it.

**Cost.** None.

**Test.** `test_nor_does_a_built_request_that_was_refused_and_is_sent_again_then` in `tests/sdk/test_dates.py`, which fails without the fix.

## python-trim-wait-says-not-applied

**Python's waiting trim said `not_applied` after deleting**

**Found by:** a model testing the clients.

**How it showed:** The engine died during `trim(forget=True, wait=True)`. The error denied any effect, and the records were gone.

**Cause:** Each poll was a new request, and doubt belongs to a request.

**Fix:** The trim and its polls are one request, as those of `erase` are. So the session's own count of attempts decides, and the method handles no errors.

**Cost:** None.

**Test:** `test_a_wait_that_fails_does_not_deny_its_trim` in tests/sdk/test_late_calls.py, for every client.

## read-by-id-skips-a-forgotten-record

**A read by ID skipped a forgotten record in silence**

**Found by.** A model acting as a tester.

**How it showed.** It gave an empty page whose `next` lay past the record.

**Cause.** That of [the forgotten key](state.md#forgotten-key-applies-a-repeat-again).

**Fix.** The same.

**Test.** The same.

## rebuild-chases-a-busy-tags-trims

**A rebuild chases a busy tag's trims for ever**

**Found by** a model that tried to break [the copying of trimmed IDs](disks.md#rebuilt-replica-calls-a-young-append-too-old), by reading. A script then showed it.

**Promise.** A replica that lacks entries [gains on the log](../../docs/protocol/shards.md#failover-and-catching-up) under any load that its peers' disks can carry. Retention frees the disk.

**How it showed.** Retention kept 8 s, one tag got 40,000 small records a second, and a replica 80 ms away lost its disk. After 45 s it had none of the log, so the shard had two copies.
Its source freed nothing meanwhile, and went from 11 MB to 47 MB. Its own memory grew too. The build before a440e2f0 rebuilt it in 7 s, and with the load on 16 tags it takes under 20 s. These are measured.

**Cause.** `PeerService::add_trimmed_ids` sends a tag's IDs up to its newest trimmed record, 2,048 in a round trip. Each trim moves that end. If the tag gets more records than that in a round trip,
and trims come more often than their grace ends, the copy never leaves the tag.

**Fix.** IDs above the `max_seq` of the copy's base come with the log anyway. So `PullMarkers` names that number, and the pages stop there. The tester wrote the patch.

**Cost.** Eight bytes in each such request.

**Tried in vain.** A case with 200 ms and half the load. There the copy began again every 2 s, also with the fix. Probably the trims, 125 ms apart, took the offered base before the first request arrived.
The build before a440e2f0 wasn't healthy there after 40 s either.

**Test.** The case of this name, which failed before. It depends on speed, so `ctest` leaves it out, and no story shows the bug.

## rebuild-of-held-records-fills-a-node

**A rebuild of held records filled a node again and again**

**Found by:** a model acting as a tester.

**How it showed:** A shard with much held data went to a node without room for it. That deleted the copy and began again, and a new, empty node never got the shard.

**Cause:** [The shard seemed empty](lifetime.md#held-records-stop-a-rebuild-that-fits). And the failed copy freed its room at once, so the newcomer was never full for long enough to be dropped.

**Fix:** A loop also counts as full while it is a newcomer whose last copy didn't fit.

**Test:** `HeldRecordsOfOneGroup.GoToNoNodeThatLacksTheRoom` and `AnIdleShardsHeldRecords.LeaveANewcomerThatHasLostTheRoom`.

## rebuild-takes-a-held-file-older-than-its-markers

**A rebuilt replica took a held file that was older than its markers**

**Found by.** The simulator, with seed 344 at f783c704.

**How it showed.** After all faults had ended, an erasure waited for one storage node for ever, because a forward pass there neither ended nor was abandoned.
A story then showed a worse effect: such a replica answered `trimmed` for a held tag's records.

**Cause.** A replica that starts again from a peer's base copies that peer's markers and then its held file. The peer restarted between the two, and went back to a checkpoint from before its last pass.
So the file lacked the held records of a stretch that the replica's log lacked too. The pass kept trying to read those through markers, which have no place in the log.
Release 0.4.0 has the same gap. A backup already checked for it.

**Fix.** `MarkerCopy` ignores a held file whose copied forward point is below that of any page of markers. The copy goes on if the peer repeats its pass within about a second, and otherwise begins again.
The fix doesn't mend a replica that was already rebuilt in this way.

**Test.** `HeldRepairInAGrace.TakesNoHeldFileThatIsOlderThanItsMarkers`, and the seed.

## rebuild-with-held-records-never-ends

**A slow replica with held records never finished its rebuild**

**Found by.** a model testing records' lifetimes.

**How it showed.** With 300 MB held and a short retention, a slow empty replica began its copy five times in a minute.

**Cause.** The source kept its log for only 2 s after the held file's last page. The replica also pulled the log from any peer, and began again when one of them had trimmed it.
On a slow link there was a third cause: a page was asked for again every 50 ms, and the repeats delayed the next one until the copy gave up.

**Fix.** The source keeps its log while that replica pulls and advances, unless its lag has doubled or the disk is full. The replica believes no other peer's base while its source answers. Repeats wait for twice the last page's time.

**Cost.** Reasoned: one replica of the shard frees no space until the rebuild has caught up.

**Test.** `HeldRepair.ASlowReplicaCopiesTheHeldFileOnlyOnce`.

## rebuilt-replica-forgets-a-release

**A rebuilt replica forgets a release**

**Found by.** a sweep of 100,000 fresh seeds of the simulator, in seed 13045872. It came with the fix of [a loss of held records](erasures.md#purge-during-a-rebuild-loses-held-records), and was in no release.

**How it showed.** A held tag was released, and a read showed it as trimmed. A replica was rebuilt, and lagged for longer than a trim's grace. Once it answered for the tag, the records were back,
and the tag was held there for good. A release with `--before` was undone in the same way. No record was lost.

**Cause.** That fix keeps a hold as it is stored while the log lacks the hold's newest record, and `Pass::plan` told so by `ReplicaLog::through`. But in a log that begins at a peer's base,
`through` is zero until the replica settles a record of its own shard, or catches up. A log that had only commands and links so far seemed to lack every hold. A forward pass then judged none, and moved the copied forward point
past the commands, which no later pass or read looks at.

**Fix.** A hold whose newest record lies below the copied forward point counts as reached. The log's base lies below that point, so `through` is asked only about records that this log must settle itself.
If it does lack one, the stored hold reflects all of the tag's changes and commands that the log has, and a pass may go past them.

The rule can't bring the loss back. A pass still judges only once the log has all that was ordered before the trim that the file goes by, and that includes every record below the copied forward point.

**Rejected.** Both by reasoning, and neither was built.

| way | why not |
| --- | --- |
| Start `through` at the base's newest number. | That number may be a link's, and lie beyond records that the log has yet to get. Reads go by `through` too. |
| A forward pass judges every hold, as it used to. | It drops the released IDs that a later hold in the file keeps. |

**Cost.** None. No format changed, and nothing waits.

**Test.** The case of this name, and the stories `LogWithoutRecords.*`. All fail without the fix.

## refused-append-lands-after-a-release

**An append that had been refused landed after a release**

**Found by** a model testing the core, by reading.

**How it showed.** A tag was held below an earlier `trim --forget`. An append with `if_last=0` got `conflict` and `not_applied`, through the engine's second copy. The tag was released, which made it new. The first copy then left a paused relay, and landed:
a caller that had lost the lock now owned it. A signal that was refused as `ended` could do the same.

**Cause.** A copy was guarded only against a forgetting that is newer than itself. A release makes a tag new under an old one.

**Fix.** Each copy carries the shard's ordered length as its engine knew it, and the index notes where the log has each end that took effect at once. If such an end lies at or past that length, the primary answers as it does for a newer forgetting.
An engine that still waits then sends a fresh copy, and an abandoned one dies. A replica that may lack the tag's commands takes the length that its held file reflects.

**Cost.** A copy is 8 bytes longer. In a cluster that has forgotten anything, `if_last=0` and signals take one more lookup on shards with recent commands. One that follows its tag's release at once may take a second round trip.

**Tried in vain.** My first fix had the engine report such a conflict as `unknown` if it had sent other copies. That is true, and 10 of 335 simulator seeds then failed with "no progress": a caller that repeats until it has a sure answer
never got one for a lock that is held for long.

The new field also made each copy look like another append to the primary, which merges copies that wait. Two stories that count links caught that.

**Test.** `LateCopies` in `tests/sim/stories/releases_test.cc`, and the case of this name.

## regular-release-before-never-frees-ids

**A tag that kept giving up records never freed their IDs**

**Found by** a model testing records' lifetimes. It was also the commonest breach in a second model's recorded histories: 97 of 121 runs.

**How it showed.** 50 s and 97 trims after a record was given up, a new call with its ID still failed with `trimmed`. The held file kept all those IDs too.

**Cause.** A tag had one date for all that it had given up, and each command raised it. Under a retention it stayed ahead of the trim point for good.

**Fix.** Each command's [`Taking`](lifetime.md#repeat-during-release-makes-second-record) has its own date, and the floor that it found, which the primary writes into a field that commands didn't use. An ID is refused only if its record lies at or above the floor of a command
that is dated no earlier than the call. A pass drops the IDs below all floors whose dates it still serves. A `--before` is dated by its cut alone, since the records above that trim point are lost to later trims, which have their own rule.

A rebuilt or restarted replica may lack commands that its held file reflects. The file therefore still has the newest date, and such a replica refuses all the file's IDs up to the newest command that it may lack.

**Cost.** None was measured. After a restart, a given-up ID may stay refused until a trim passes the commands from before it.

**Tried in vain**, on paper. Noting how far each command reached, in place of where it began, is unsafe. An end that a later hold undoes reaches the tag's last record and takes nothing, so it would free IDs that a later `--before` then takes.

**Test.** `Releases.TheNextTrimFreesAGivenUpIdThoughOthersAreGivenUpSince` and `TheHeldFileDropsTheIdsOfATagThatKeepsGivingUp` in `tests/sim/stories/releases_test.cc`. `ARebuiltReplicaRefusesAGivenUpIdToo` guards the other side.

## relayed-engines-cut-off-from-the-leader-cannot-trim

**Behind a relay, engines that are cut off from the leader alone take no command**

**Found by** a model testing the core, which cut one kind of link after another for 20 s and tried every operation.

**Promise broken.** The cluster keeps working with partial partitions, and with a minority of the sequencers failed.

**How it showed.** All engines lost their links to the leader, and reached everything else. Appends and reads went on through the relay, and `/healthz` gave 200. Trims, erases and `status` timed out
for as long as the cut lasted. `metalog member` takes the same way. Without a relay [the lead moves](ordering.md#engines-cut-off-from-the-leader-only), and they work.

**How often.** 3 of 3, in small and large clusters. In the control, the links to a follower are cut.

**Cause.** `Commands::send` in src/server/engine/commands.cc sends straight to each sequencer, and only the leader answers. `Leader::resign_if_cut_off` keeps the lead,
since the relay brings the engines' presences, and an engine that has a relay seeks no leader.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** The lead moves, by [the same rule as for an engine that reaches no storage](ordering.md#leader-keeps-the-lead-for-a-useless-engine). An engine that is cut off from the leader while another isn't still takes no command.

**Cost.** One change of the lead, where appends went on before (reasoned).

**Test.** `CutOffEnginesBehindARelay.GetAnotherLeaderForTheirCommands`, and the case of this name.

## release-before-is-forgotten-by-a-pass

**A held tag's `trimmed_before` goes back (small)**

**Found by.** A model that tried to break the fixes of backups, disks and guards, at 439eaaa. The causes are its reading.

**Promise.** "A strong read reflects every release that was acknowledged before it began", and holds.md: "every replica derives the same floor".

**Harm.** Slight. After `release --before 401`, reads fail with `trimmed_before` 401, and some seconds later with 201. A restored copy and its source can differ in that way too, which is how it
showed. No record comes back, and reading on skips nothing, because it happens only if the tag has no record between the two numbers.

**How often.** 2 of 2 directed runs, and once in a random one. The control, with a record to give up, passes.

**Cause.** A hold whose tag has no kept older record leaves no reminder (src/server/storage/holds/holds.cc:37), so a pass that ends below the hold's record doesn't list the tag. The give-up
stands at a point below that record (`add_command`, holds.cc:54). Once `copied_forward` has passed the point, `add_events` no longer finds the command, and no stored hold has it.

**Previous release.** It has it too.

**Fix.** A give-up leaves a reminder at its point, so the pass that goes past it lists the tag and stores the floor.

**Cost.** One more posting for each give-up (reasoned).

**Test.** The case of this name, which failed before the fix.

## release-misses-a-record-from-another-shard

**A release missed a record that was on its way in another shard**

**Found by** a model testing the core, whose driver looked for a legal order of overlapping calls.

**How it showed.** A release overlapped an append on another shard that had the released tag as a further tag. A strong read gave the old record and the new one. When the release returned, with no further trim, the old one was gone.
After an earlier `trim --forget`, the tag read as if the new record were its whole history.

**Cause.** A release without a record names the tag's last record as of the ruling. It waited for pending records only of its own shard, and only if that last record was already trimmed.

**Fix.** It now waits until the tag has no pending record and no undecided link. So that a busy tag can't starve it, the tag's new records and links wait for it, for at most half of each second. Safety doesn't depend on that time.

**Cost.** A release of a busy tag takes one or two more cuts, and holds the tag's appends up for as long. While the home of one of its open links is down, a release waits, as a condition does, and the tag's appends take up to 0.5 s longer meanwhile.

**Tried in vain**, on paper. Waiting only for what was on its way at the arrival needs no holding back. But the next record is on its way by then, and a trim to the tail opens the same race.

**Test.** `Releases.OneWaitsForARecordThatIsOnItsWayInAnotherShard` in `tests/sim/stories/releases_test.cc`, and the case of this name. `ABusyTagCannotStarveItsRelease` guards the wait.

## release-refuses-an-id-that-was-given-up-before

**A record that released a tag refused an ID that was given up and freed before**

**Found by** a model that tried to break the fixes of holds. It compared random holds, releases, trims and late appends on 40 tags with a model of its own.

**Promise.** Late appends: an append fails only "if a record with its ID existed at any time during the call". A given-up ID is free after the next trim, and two had come before this call began.

**How it showed.** 410 `trimmed`, "appended before", with no `retry`, for a free ID (5 of 5 runs). It took an append that released the tag, and that record's trim, during the call. No record was lost or doubled.
The random runs refused 16 of about 800 late appends with freed IDs in this way. Some of those tags had an earlier hold in place of a give-up.

A model that checked a record of calls at 71be746c saw one more such refusal in 24 runs, on a tag whose hold had ended 17 s before. Two scripts didn't repeat it, and its cause isn't proven.

**Cause.** The trim of a releasing record counts as a `Taking` of all IDs from some record on, and that record was too early in two ways.

1. `Holds::add_events` applies give-ups after releases, so the `Taking` began at the floor that the hold had before its give-ups.
2. Once a pass has stored the release, its hold's floor is gone. The `Taking` then began at the held file's first ID, which may be an earlier hold's.

**Previous release.** a4a6fed appends (1 of 1). The rule came with cb7cd47.

**Fix.** `ReleaseReach` in `holds.cc` finds a later beginning in the tag's recent changes. Each record that it leaves out has the `Taking` of what really took it, so calls that may have found that record stay refused.

| the release took nothing below | but not if | or else a repeat lands in |
| --- | --- | --- |
| a give-up's value | that lies above the floor of the next hold, and this began anew. Such a give-up's `Taking` may begin above what the release took. | `TakesItsIdsThoughALaterHoldGivesUpMore` |
| the floor of a hold that follows a release | that floor hasn't passed the release, so the hold only prolongs | `TakesAllIdsOfAHoldThatWasProlonged` |
| itself, if it follows another release with no hold between | | |

An end below the copied forward point doesn't count as a release here. A rebuilt replica may file it again without the hold that undid it, and a repeat then lands in `AnEndThatWasUndoneFreesNoIdOnARebuiltReplica`.

**Tried in vain.**

- The first patch applied only the give-ups up to the release's number, to the hold's floor. It missed those that come while the release awaits its trim, and every stored release.
- On paper, `StoredHold::began_by` names the hold that set the floor. But the previous format lacks it and gives the newest hold in its place, which may only prolong.

**Checked** in the simulator, by a throwaway story that asked about random IDs at random dates after random holds, releases, trims, waits, restarts and rebuilds. In 1,000 seeds, 7,557 of 747,324 free IDs were refused as appended before
without the fix, and 634 with it. In those and 2,000 more seeds, none of 567,526 repeats was admitted. Without either of the table's conditions, 300 seeds admitted 136 and 1,821. They didn't notice the rule for old ends.

**What is left.** The remaining refusals that were read come from [a give-up after a release](lifetime.md#give-up-after-a-release-frees-no-id), or from [an end that a trim had passed](lifetime.md#stored-release-refuses-an-ended-holds-id).
Those on tags that had seen [a restart](operations.md#restart-refuses-a-given-up-id) weren't read.

**Cost.** A sort of a tag's recent give-ups, and a search for each trimmed release. With other fixes, it [cost a load with holds 5%](../cost-of-correctness.md#the-last-fixes). No format changes. A repeat that outlasts its IDs' grace may now be told that it is too old, as it is on a tag with no later release.
That answer came 4,554 times in the 1,000 seeds, and 4,518 times before.
A client then begins the call again, so [the repeat can land](operations.md#stalled-repeat-of-a-given-up-record-lands), as it already could on every other tag. The releasing record had only happened to keep the ID for one more pass.
The fix stays: the old answer told a new append, however short its delay, that it had been stored. A model that tried to break the fix sent 1.48M repeats within their IDs' grace, and none landed.

**Test.** The case of this name, and `AReleasingRecord.*` in `tests/sim/stories/released_ids_test.cc`, each with and without a pass. Those named `TakesNoId...` fail without the fix, three of them only with the pass.
`TakesNoIdOfAnEarlierHoldOnceItsOwnHasGivenRecordsUp` is the refusal that the first patch left in a random run. Each of the three conditions has a mutation.

**Later.** With [the window of request IDs](../window-of-request-ids.md) such an ID may be refused, so this fix and its case are gone.

## release-times-out-on-full-disks

**A release timed out while request IDs filled the disks**

**Found by.** A model that ran the case `disks-full-of-ids-stay-full-after-a-release` on a busy machine.

**How it showed.** In about one run of three, the `release` timed out. The primary had room, one follower was full, and the other was empty, because each copy that it began was too large and was deleted.

**Cause.** A shard whose records can't get f+1 copies for want of room should have a full primary, which refuses them. But the leader counted the empty replica as one with room.
So the primary stayed, took a record that no follower could, and the release waited behind that record.

**Fix.** A replica that is behind doesn't count as having room.

**Cost.** While one follower is full and the other catches up, appends get `disk_full`, where they used to wait.

**Test.** `FullDisks.OfOneFollowerStopNoReleaseWhileTheOtherCannotCatchUp`.

## released-further-tag-frees-its-ids-at-once

**A released further tag freed its IDs at once**

**Found by.** A model acting as a tester.

**How it showed.** Only an account's hold kept a payment, whose home tag was a shipment. The account gave up its old records, and a repeat of the payment made a second record a millisecond later.

**Cause.** [The check under further tags](lifetime.md#held-further-tag-gets-a-record-twice) looked only at records that the hold still kept.

**Fix.** It now looks at all that the held file has of the tag, which includes released records until their window has passed, unless the tag is forgotten.
When a rewrite drops such a record's data, it keeps a 63-bit digest of the home tag and the ID. That needs cluster version 2.

**Cost.** A rewrite reads those released copies once more.

Records that go before they are copied needed [another fix](lifetime.md#further-tag-released-before-its-pass-frees-ids-early).

**Test.** `AnIdThatOnlyAFurtherTagKept`, and the case of this name. `Releases.AloneFreeAnIdThatAFurtherTagsHoldKeeps` expected the ID to be free just after the release. It now expects a refusal there, and a free ID after the forgetting.

## released-tags-still-refuse-new-holds

**Released tags still refuse new holds**

**Found by.** a model acting as a tester.

**How it showed.** Holds were refused for room, in a log that was trimmed to its end. Every tag was released, and new holds were still refused.

**Cause.** Only a pass counts what is held, a pass needed a higher trim, and refused appends don't move the tail.

**Fix.** While holds are refused and some release is newer than the last trim, a replica repeats its pass when its log has grown, at most once a second.

**Test.** `CrowdedByHolds.TakesNewOnesAfterReleasesThoughTheTrimPointCannotRise`.

## repeat-after-a-trim-is-told-out-of-stock

**After a trim, a repeat was told its reducer's failure**

**Found by.** A model acting as a tester.

**How it showed.** An order took the last of a stock. A second after a trim, its repeat raised "out of stock", which says that it hasn't counted.

**Cause.** The search for its ID found nothing. Only the append of the operation's record would have met the window of IDs, and a failed operation has none.

**Fix.** A commit carries its caller's ID. If that operation isn't in it, the engine asks the log about the ID, with an append whose condition can't hold. Asking before each turn would add a round trip to every operation on a key that is trimmed.

**Cost.** An operation whose reducer raises takes one more round trip to its shard. SDKs of 0.4.0 send no such ID, and keep the bug.

**Test.** `test_a_repeat_whose_record_is_gone_is_not_told_the_reducers_failure` in tests/objects/test_state.py.

## repeat-during-release-makes-second-record

**A repeat during a release made a second record**

**Found by** a model testing records' lifetimes. An earlier reading had seen a narrower form, and the contract had been narrowed for it.

**How it showed.** A release was admitted and waited for paused followers. A trim passed the held record, a repeat of its append began, and a strong read still gave the record. The repeat then got a new number.

**Cause.** An append is refused if its date is no later than that of a command which took its ID's record. The command's date was the trim point at which the primary admitted it. But it takes effect at its cut, and a trim may come between.

**Fix.** A command now also files a `Taking`, dated by the trim point at its cut. The metalog keeps trim points only for records, so it takes that of the shard's next record, or else the present one. Both are no lower than the true one.
The command's own posting stays where it was: moved to a later point, it could pass a later hold, and [collide again](lifetime.md#second-release-brings-back-trimmed-records). The sentence that allowed this is gone from the contract.

**Cost.** One more posting for each command. A replica that settles a command late, as after a restart, may date it by a later trim if its shard has had no record since. It then refuses the given-up IDs for one more trim, which is the safe side.

**Test.** `Releases.ARepeatThatBeginsWhileTheReleaseIsUnderWayMakesNoSecondRecord` in `tests/sim/stories/releases_test.cc`.

## repeat-told-trimmed-while-record-is-kept

**A repeat was told `trimmed` while its record was kept**

**Found by.** the simulator, with seed 77126503. A model testing trims explained it, and showed it on real processes.

**How it showed.** An ID's first record was trimmed, and a new call made another. A repeat of that, through an engine that lagged, got a final `trimmed`.

**Cause.** A deposed primary named the old record. The engine checked with a strong read that this was trimmed, and ignored that the same read had found the ID.

**Fix.** If the read finds the ID, the engine asks the present primary.

**Cost.** None.

**Test.** The story `Dates.ADeposedPrimaryDoesNotMakeAKeptRecordLookTrimmed`.

## restarts-lose-a-releases-date

**Restarts lost the date of a release**

**Found by.** A model, by reading, as what [an earlier fix](lifetime.md#late-replica-forgets-a-spared-tag) left.

**How it showed.** In a story, a trim overtook a release while one replica was down. The other two took a checkpoint and restarted before the entry with the release's date was ordered. After 300 forgettings, the third read the tag as new, and they answered `trimmed`.

**Cause.** The dates that the log still lacked were only in memory, and a boot doesn't read a release again that its checkpoint covers.

**Fix.** The checkpoint keeps them, from cluster version 2 on.

**Test.** `ManyForgettings.LeaveItThatDateThoughItsPeersRestartBeforeTheyHaveLoggedIt`.

## restoring-the-forgotten-host-fails

**Restoring a forgotten host didn't repair a partial restore**

**Found by:** a model testing the operator's tools.

**How it showed:** Two hosts of three were restored, and all were started. Then the third was restored too, as the manual says. All storage nodes
halted, and asked for a restore that had been done.

**Cause:** The forgotten sequencer had the longest metalog, won the election, and its snapshot replaced the two restored ones. They later did the same
to it.

**Fix:** As in [old hosts](backups.md#old-hosts-overwrite-a-restored-cluster). No one is elected, nothing is overwritten, and `status` names the sequencer
that differs.

**Cost:** As there.

**Test:** `SequencersOfTwoElectNoOneAndSayWhy` in tests/sim/stories/histories_test.cc.

## scrub-forgets-damage

**The scrub forgot damage beyond 256 blocks**

**Found by.** a model testing disks.

**How it showed.** Of 900 zeroed blocks about 350 were repaired, and the node then called itself healthy.

**Cause.** The list of bad blocks is bounded, and the scrub went on past those that didn't fit. Repairs were slow too: one batch for each round trip, and a pause after each. A restart also forgot the list and began the round again.

**Fix.** The scrub waits at the first block that doesn't fit. A repair pulls 64 KiB and counts as progress. The manifest stores the first bad block, or else the scrub's place, so a boot goes on there.

**Cost.** The manifest gains a field, and is written once a minute while the scrub runs.

**Test.** `Scrub.ForgetsNoneOfManyBadBlocks` and `Scrub.GoesOnAfterARestart`.

## sdk-waiting-read-skips-forgotten-records

**A follower that is written with the SDKs' `read(after=, wait=)` skips forgotten records**

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Forgetting: "A long read or a follower that would miss a record by it fails with `trimmed`." Pages: "`next` skips and repeats nothing."

**Harm.** The reader gets record 3 after record 1, and never learns of record 2. The same request over HTTP gets 410, and c251899 guards pages that are read by hand, so only this form is left.

**How often.** Every run, in Python and TypeScript. By reading, also in C++ unless `.follows` is set.

**Cause.** Only a read with `upto` and a position becomes a `Follow`: `clients/python/src/metalog/request.py:184`, `clients/typescript/src/request.ts:152`, `src/client/request.cc:156`. HTTP's further rule, `wait` and `after` (`src/server/http/api.cc:346`), is in no client. Python and TypeScript have no option for it.

**Previous release.** a4a6fed has it, over HTTP too.

**Fix.** All three clients send a tag's read with a wait and a position as a `Follow`. The workflow SDKs ignore its `trimmed`, since the read that comes next can tell exactly. The dispatchers have their own check, and keep plain reads.

**Cost.** Such a read needs servers of this release, and [may be stopped in vain](lifetime.md#old-forgetting-stops-a-reader) long after a forgetting (reasoned).

**Test.** The case of this name.

## second-release-brings-back-trimmed-records

**A second release brought trimmed records back**

**Found by** a model testing records' lifetimes.

**How it showed.** Five plain calls: append with a hold, trim to the tail, release, append with a hold, release. After the first release the tag read as `trimmed`, and after the second as both records.

**Cause.** A release without a record is filed in the index at a point among the trims, and the index keeps one posting for a key and a number. The first release stood at the trim point, since a trim had passed its record.
The second stood at its own record, which had that very number. It replaced the first, so the two holds looked like one, with the old floor.

**Fix.** An end that stands above its value gets a key of its own. Two ends with a hold between them can share a point only in this way: the later one's value is at least that hold's number, which is at least the earlier one's point.

All of a tag's command keys now come from SHA-256 of its key. They used to be the key with bits flipped, so in a cluster with [the forgeable hash](security.md#token-reaches-tags-outside-its-prefix) a crafted tag could have filed its release as another's.
The old keys are still read.

**Cost.** Segments and held files are at version 3. Judging a tag that a trim has reached takes six lookups of commands in place of two, and one SHA-256, on shards that have any command (reasoned; nearly all are misses of a filter).

**Tried in vain**, on paper. One new space in the index, with the kind in the number's low bits, would take one lookup. But a space's ID indexes a vector, and the free IDs begin at 28,672.

**Test.** `Releases.ASecondReleaseBringsNothingBack` in `tests/sim/stories/releases_test.cc`.

## second-start-after-the-retention-fails-the-order

**A second start after the retention failed an order**

**Found by:** A model acting as tester.

**How it showed:** Each order started its customer's welcome workflow, and failed once that had ended and been trimmed. No release had this.

**Cause:** `context.start` raised an error if a trim had made it [unknown whether the ID had run](lifetime.md#start-after-a-trimmed-record-does-nothing). A retention brings every ended workflow there.

**Fix:** It returns false again, and logs a warning. A caller outside still gets the error, which undoes nothing.

**Test:** The case of this name.

## seen-trim-refuses-a-new-append

**A client that had seen a trim was refused a freed ID**

**Found by.** a model trying to break the fixes for late calls.

**How it showed.** A client read a tag until it was forgotten, and began it anew with its usual first ID. That failed for good with `trimmed`, in 9 rounds of 10.

**Cause.** Only a trim's acknowledgement [waited](lifetime.md#client-repeats-after-trimmed) for the clients' dates to run out. Reads showed the trim at once, and a retention's trim has no acknowledgement, so an ID that was reused within 100 ms of either was refused.

**Fix.** [The rule for dates](records.md#slow-repeat-makes-a-second-record): the trim point comes ahead of the first page that may show it, even if only the replica has applied it yet. A client that has read nothing goes by the trim's age.

**Cost.** As there.

**Test.** `test_a_client_that_has_seen_a_trim_may_use_its_ids_at_once` in `tests/sdk/test_dates.py`, and the case of this name.

## short-delay-on-a-full-disk-fails-as-trimmed

**A briefly delayed append failed as trimmed on a full disk**

**Found by.** a model that tried suspected wrong answers on real processes.

**How it showed.** A first append waited 2 s in a paused engine while the disks filled and were trimmed. It failed as `trimmed`, though it had never landed and the manual allows that only after 15 s.

**Cause.** A full log ended the trim's grace at once. That grace gated two things: copying held records out of the log, and dropping the trimmed IDs from the index.

**Fix.** A full log hurries only the first. The index keeps the IDs for the whole grace. A replica that was rebuilt after the trim never had them, and one that is short of room may drop those of released tags early. That was [a bug of its own](disks.md#rebuilt-replica-calls-a-young-append-too-old).

**Cost.** Reasoned: on a full disk the index shrinks up to 15 s later.

**Test.** `FullLog.IsFreedAtOnceAndStillTakesABrieflyDelayedAppend`.

## size-retention-deletes-after-a-refill

**Retention by size kept 70% of its size after a refill**

**Found by.** a model that checked a record of clients' requests.

**How it showed.** With 64 shards and a size of 64 MiB, the log fell from 60 MiB of data to 41 after one node had lost its disk and refilled.

**Cause.** A refill writes shard after shard, so nearly every segment has a record from the log's end. A segment counted whole until its newest record was trimmed, so that replica reported its full size for any trim point.

**Fix.** [Batches count, and not segments](lifetime.md#size-retention-deletes-when-replicas-move). A refill also [gets truncation points batch by batch](lifetime.md#size-retention-stops-after-restart), where it had one for each page.

**Cost.** Reasoned: a refilled replica frees those mixed segments late. With less than a few MiB for each shard, it can take up to twice the size until the log has turned over once. The case now keeps 101% (measured once).

**Test.** `SizedLogOfManyShards.KeepsItsSizeAfterRefills`.

## size-retention-deletes-when-replicas-move

**Retention by size trimmed a log that was below its size, when replicas moved**

**Found by.** a model testing records' lifetimes.

**How it showed.** A log of 109 MiB under a size of 128 MiB took no appends. Adding a storage node trimmed about 7% of its records.

**Cause.** Each loop reported its whole segments. One that had handed a shard over still counted that shard's bytes, and so did the new loop. The leader divided four copies by three.

**Fix.** A loop shares each segment's whole size among the batches in it, and reports only the shares of its present replicas (`wal::Shares`). A share is at most a 32nd of a shard's usual part of the log, and counts only for trim points
that surely leave its first batch. So a loop never says too much, also while it loads or lags. The shares are computed from the segments' tables, so no format changed, and older data is measured exactly too.
The leader takes a loop's figures only if they were measured after the last removal of a replica, since a report may be late.

**Cost.** Measured once: with a size of 32 MiB, the logs took 35. Reasoned: with a size set, a boot reads every segment's table in the background, and trims by size come late until then.
The bytes of a shard that has moved away no longer count, so they take room beyond the size until their segments are trimmed.

**Tried in vain.** Sharing by the manifest's portions needs a new format, and is too coarse: a refill writes a small shard's whole log as one portion.

**Test.** `SizedLog.IsNotTrimmedFor*` in `tests/sim/stories/retention_moves_test.cc`.

## size-retention-stops-after-restart

**Retention by size stopped after a restart**

**Found by.** a model testing disks.

**How it showed.** With a size of 32 MiB and a capacity of 48, the storage nodes were restarted at 26 MiB. Nothing was ever trimmed, and appends failed as `disk_full` for good.

**Cause.** Truncation points were added only once a replica had loaded its log. So all that a boot replayed, up to 512 MiB, had one point at its end, and could only go together.

**Fix.** Each batch is offered as a truncation point when it settles, and the points are spaced by the batches' own positions in the log.

**Cost.** Reasoned: a few comparisons for each batch. A checkpoint that an earlier build wrote keeps its gap until a trim has passed it.

**Test.** `SizedLog.IsTrimmedSoonAfterARestart`.

## start-after-a-trimmed-record-does-nothing

**A first start was told that it was a repeat**

**Found by:** A model acting as tester.

**How it showed:** An order named its shipment as a further tag, and a trim passed. The shipment's first `start` returned false, and it never ran.

**Cause:** A tag that has lost records takes no start, since one of them may have been an input. That "unknown" was reported as "it had begun".

**Fix:** The start fails with `trimmed`, unless a checkpoint or a result shows that it had begun. `context.start` [only logs that](lifetime.md#second-start-after-the-retention-fails-the-order). A token that may not read learns it from the shard, whose refusal names the lost record unless a hold keeps later ones. Failing at every such refusal would have broken the repeated starts of a workflow with checkpoints (reasoned).

**Cost:** A true repeat of a start fails too, once the ended workflow is trimmed. [Some clusters can tell the two apart](workflows.md#inner-start-of-a-trimmed-tag-does-nothing), and do so only for `context.start`. A schedule still passes over such a time.

**Test:** The case of this name, `tests/sdk/test_workflow_ends.py`, `tests/sdk/cases/workflow_starts.json`, and `Requests.AStartSaysThatItIsUnknownWhetherATrimmedTagHasRun`.

## status-forgets-a-twin

**`status` forgot a twin when the leader changed**

**Found by:** `operations.identity`, which failed in 1 of 14 runs under stalls.

**How it showed:** `status --check` passed again, well within the promised ten minutes after a second process was refused.

**Cause:** Every sequencer was told of a twin, but only the leader kept the news, in a table that ends with its term.

**Fix:** `Sightings` belongs to the sequencer, in whatever role. A sequencer that restarts still forgets. An entry in the metalog would end that too, but needs a new format for what is only a hint. The test's other rare failure was its own: `free_address` could give one port twice.

**Cost:** None.

**Test:** `Status.ShowsATwinAfterTheLeaderHasChanged` in tests/sequencer/files_and_status_test.cc.

## stored-release-refuses-an-ended-holds-id

**A releasing record that a pass has stored refuses an ended hold's ID**

**Found by** a model that checked [a fix of releases](lifetime.md#release-refuses-an-id-that-was-given-up-before) with random steps in the simulator, and then repeated this on real processes. It is what that fix leaves.

**Promise.** Late appends: an append fails only "if a record with its ID existed at any time during the call".

**How it showed.** 410 `trimmed`, "appended before", with no `retry`, for a free ID, in every run of the case. No record is lost or doubled. It takes these steps:

1. A trim passes a held tag's last record, and `release` ends the hold. The next trim frees its IDs.
2. The tag is held again, and a call with one of those IDs begins.
3. Before that call arrives, an append releases the tag and is trimmed, and the pass for the first trim comes. That is about 15 s after that trim.

By reading, the refusals end with the next pass.

**Cause** (by reading). The pass stores the second hold as ended, without its floor, and keeps the first hold's IDs. Only the first hold's end shows that the second began anew, and that end lies below the copied forward point.
`ReleaseReach` can't trust such an end, so the releasing record counts as taking all IDs in the held file.

**Previous release.** No verdict: the case's releasing append doesn't run on a4a6fed.

**Fix.** With [the window of request IDs](../window-of-request-ids.md), this refusal is the promised answer. Before that: Trusting every end was tried, and lets a repeat land on a rebuilt replica: `ReleasedIds.AnEndThatWasUndoneFreesNoIdOnARebuiltReplica`.
The held file would have to keep each recent release's floor, which changes a format.

**Test.** The case of this name now demands the refusal, and that the ID is free once its tag is forgotten.

## trim-beside-a-dead-shard-uncounts-held-records

**A trim beside a dead shard uncounted held records**

**Found by:** A model acting as a tester of [a fix](lifetime.md#dead-shard-keeps-a-trim-from-freeing-quota), which had caused it.

**How it showed:** A tenant filled its quota with a held tag, whose shard then went down. After a trim it could hold as much again.

**Cause:** The dead shard counted only with what it had held below the previous trim point, while all trimmed bytes were dropped.

**Fix:** The leader notes the tail at which each shard last served. Trimmed bytes from before that stay in the count until every shard has answered. Reports don't name shards, so that includes the unheld ones on other shards.

**Test:** `QuotasBesideADeadShard.*`, and the case of this name. `QuotasBesideADeadShard.AreExpectedToKeepOlderTrimmedBytesOfOtherShards` shows what the fix costs.

## trim-frees-nothing-after-restart

**A trim freed nothing after a restart**

**Found by.** a model testing disks.

**How it showed.** After 200 MiB of appends and a rolling restart, a trim of 95% left each log at 202 MiB. It now leaves 14.

**Cause.** [A boot gave all that it replayed one truncation point.](lifetime.md#size-retention-stops-after-restart)

**Fix.** As there.

**Cost.** As there.

**Test.** `UnsizedLog.IsFreedByATrimAfterARestart`.

## trim-frees-nothing-without-inodes

**A trim freed nothing without inodes**

**Found by:** a model acting as a tester.

**How it showed:** Another program took the last inodes of the storage nodes' disks. A trim was accepted, but appends went on failing with `disk_full`.

**Cause:** Segments are freed only after a checkpoint, which makes a file. The ballast gave back only bytes.

**Fix:** The ballast also has 16 empty files, which a trim on a full disk removes.

**Test:** `RefusingDisk.ThatHasNoInodeLeftIsFreedByATrim`.

## uneven-long-delays-hold-up-a-short-one

**Falling long delays still held up a short one**

**Found by.** A model that tried to break [an earlier fix](lifetime.md#long-delays-hold-up-a-short-one).

**How it showed.** Behind 1,300 reminders for one date, a job with a delay of a second wasn't delivered.

**Cause.** Most jobs outlasted the newest, so each split was to lie above all of them, and the second was out of its lane's range.

**Fix.** The lane then splits below them.

**Test.** `Delays.FallingOnesHoldUpNoShortOne`.

## unheld-release-refuses-a-long-freed-id

**A record that released an unheld tag refused a long freed ID**

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** A new call with a freed ID overlapped the trim of a releasing record on a tag that was never held. It got a final `trimmed`.

**Cause.** Such a record counted as having taken every ID from its hold's floor on, and without a hold that floor was zero.

**Fix.** [A release that ends no hold takes no ID](records.md#young-append-is-called-too-old).

**Cost.** None.

**Test.** `ReleasedIds.ARecordThatReleasesAnUnheldTagTakesNoId`, and the case of this name.

**Later.** With [the window of request IDs](../window-of-request-ids.md) such an ID may be refused, so this fix and its case are gone.

## unused-id-shares-a-hash-with-a-trimmed-one

**An unused ID is refused if it shares its hash with one that was just trimmed (open)**

**Found by.** the model that fixed [the same for released records](lifetime.md#new-id-refused-after-release), by reading. A script then showed it.

**How it showed.** A tag got 200,000 records, and a trim took them. Of 300,000 unused IDs whose calls had begun before those records, about 20 were refused as "appended before". A new call succeeds.

**Cause.** The index keeps 32 bits of each ID, and confirms a match by reading the record. On a shard without holds, a trim gives the log up at once, and the index keeps the hashes for its grace. So the odds are one in 2^32 for each record of the tag that was kept at some moment of the call, and is trimmed when the attempt arrives.

**Fix.** None yet. It is the safe side: nothing is written, and the outcome is true.

**Cost.** None.

**Tried in code**, and not kept: a shard without holds keeps its trimmed log for the grace too, so that IDs can be compared.

- Without the `skip_to` in `ForwardCopier::poll`, the case still had 10 batches refused, since the grace also ends after 20,000 further records.
- With `is_due` in `Reclaimer::copy_forward` also waiting the whole 15 s, the case passed twice. A call that lasts longer, or a full disk, would still be refused.
- But `retention.size` no longer holds. With 64 MiB, three replicas and 25 MB/s of appends, the cluster's folder peaked at 1,849 MiB instead of 460 (measured, one run each). Disks that are sized by the manual would fill, and refuse every append.

**Tried in vain**, on paper.

- Admitting an ID that can't be compared, or calling it too old, lets every true repeat land again.
- A wider hash changes the index's format and makes every posting larger. A digest of each trimmed ID needs a read of the whole trimmed log.

**Test.** The case of this name, which is expected to fail.

## waiting-suspect-holds-up-the-others

**A suspect that only waited held up all other suspects**

**Found by:** A model, in a test of the SDKs that failed now and then.

**How it showed:** After two takeovers, a suspect's step waited at a gate. The function's other suspects weren't called until that call's timeout.

**Cause:** A group of suspects begins with one call, and grew only as its calls ended. Meanwhile it kept the function's one place for suspects from the other dispatchers.

**Fix:** After 5 s, a call with attempts to spare *lingers*: it no longer counts towards its group or that place. Its dispatcher says so with a bid for a second pool, and nobody makes a last attempt beside it. Earlier releases don't know that pool, so this needs cluster version 2.

A long and healthy step could now be killed by each suspect that joins it. So after a lingering call has crashed, its dispatcher lets none linger for an hour. A blocked process shows only as timeouts, so every fourth attempt of a workflow never lingers.

**Cost:** Beside a step that kills its process, a step of over 5 s may lose a spare attempt.

**What remains:** Last attempts still wait, [as they must](dispatcher.md#one-deploy-runs-all-steps-in-single-file). So do the others during each fourth attempt, or once lingering calls have an eighth of the function's places.

**Test:** `WaitingSuspects.*`, and `test_and_so_it_does_if_another_dispatcher_takes_over_meanwhile`, which again opens one gate at a time.

## undated-append-gets-410-after-a-restore

**An HTTP append without `since` got a final 410 after a restore**

**Found by** the recorder's seed 111.

**Cause.** Such an append gets the oldest date, 1. Until the first window has passed the first trim, that date lies within the window. A restore drops the trimmed IDs, and the engine offered no new date to a call within the window.

**Fix.** The oldest date never counts as within the window, so the append is redirected. A call that really began before the first trim is treated like any that is older than the window.

A restart of all sequencers gave the same 410, since the engine's own client had then made two attempts. That is now a 503 with an unknown outcome, and the caller's repeat is redirected.

**Test.** `DatesAfterARestore.TheOldestMayBeRenewedThoughNoWindowHasPassedIt`, and the case `undated-append-gets-410-as-sequencers-restart`.
