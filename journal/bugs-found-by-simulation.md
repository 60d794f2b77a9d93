# Bugs found by simulation

A seed replays only on the commit that it was found on, so each bug has a story. The first 200 seeds without faults passed on the first run of the assembled system.

## In the system
| effect | cause | found by | fix, and its story |
| --- | --- | --- | --- |
| A whole shard lost | A replica rebuilt from a peer's markers reported its base as durable while the markers were only in memory. And at a restart, a log with nothing past its base didn't match its checkpoint, which was discarded. | a story: rebuild each replica in turn, then cut the power | Report after the checkpoint, and accept an empty log. `ATagsLastNumberOutlivesItsRecordsAndEveryDisk` |
| A stale read, and a conflict with the wrong last record | A lagging replica had closed a link to record 16 but stood at record 9. It clipped 16 from the answer, and still claimed that nothing more lay below its offset. | seed 4358 | See the next row. `ALaggingReplicaDoesNotHideALinkThatItHasClosed` |
| A snapshot with half of an atomic batch | Our first fix for the last row raised the replica's position to the link's record, which can be in the middle of a batch. | seed 117420 | The replica withholds its claim instead. `ALaggingReplicasSnapshotDoesNotSplitABatch` |
| Records deleted by a trim that had been refused | The engine resends commands. The leader refused one copy as beyond the tail, and took a later one once the tail had grown. | seed 8774, and about one in 3,000 | The engine takes a fence and refuses by itself. `ARefusedTrimNeverTakesEffectLater` |
| A conflict, and then the record appeared | A conflict is decided by a strong read, on the argument that a tag's last record only rises. Forgetting lowers it to none, while a copy of the request that a primary had admitted was still pending. | seed 22873 | A conflict with a lower last record needs the primary's word too. `ForgettingDoesNotTurnAnAdmittedAppendIntoAConflict` |
| Two appends were told that they made one record | The engine took any duplicate for its own record, once one of its claims had been ordered. After a trim it can be a twin's. | seeds 108934 and 113906 | Only if no trim has passed the call's start. `OnlyOneAppendIsToldThatItMadeARecord` |
| A shard stuck for good | The primary's disk hung. Its followers made the quorum, so it looked well, until an append needed a read or its log filled up. | seed 215, once faults could last | The leader replaces a primary that lags its followers. `APrimaryWhoseDiskHangsIsReplaced` |
| The same, on an idle shard | The append waited for a read, so it never reached the log, and nothing lagged. | seed 1185 | The primary reports the wait. `AnIdlePrimaryWhoseDiskHangsOnAReadIsReplaced` |
| An abort on a peer's bad bytes | A replica asserted that the metalog's record count fits its own batch. | garbled seed 7290 | It halts, and says why. `AReplicaWhoseLogDisagreesWithTheMetalogHaltsAndSaysWhy` |
| Four more such aborts | CHECKs trusted a numbering to end where a streak does, a hold to have its record, an outcome to follow its link, and an append's claim to have a length. | garbled seeds, about one in a thousand | The first two halt the replica, since the entry is ordered by then. The others are dropped. `FaultyPeer.*` |
| A read that left out records | A replica knew of a forgetting that the engine had yet to apply, and found the tag empty. The engine took that to mean that its own older history of the tag was complete, and served it. | seeds 5743504 and 5917878, two in a million | The engine keeps no answer from a replica that knows a later trim. `AnEngineThatMissedAForgettingDoesNotServeHalfOfAHistory` |

Most of them involve a trim or what follows one, or a link on a replica that lags. None was in consensus.

## What it missed
- **A batch answered as a duplicate of separate records.** Real machines found it. The workload repeated
  requests whole, and never regrouped their records. It does now.
- **Hung disks, at first.** Progress was demanded only after every fault had ended, and 30,000 seeds had
  missed both bugs. With lasting faults they showed in one seed of 600.
- **A second founding after all sequencers lose their disks.** Real processes found it. Random runs never
  destroy a majority of sequencers, since a wrong answer can't always be avoided then.

## False alarms
- The checker first held request IDs to a trim at once, and allowed one record for each call. Of the first
  1,000 seeds, 25 failed on that. Exactly-once holds only while the record is kept, and the promises now list
  what may happen around a trim. For refused calls that was no false alarm, and [it is fixed](strays-and-trims.md).
- The final audit wanted the metalog to name each sequencer's present boot. A late reply can make the leader
  admit a dead boot again, which does no harm. It now asks whether the sequencer votes.
- Four stories were wrong, and were corrected: two took a retryable refusal for a failure, one measured disk
  use before recycled segments were given back, and one allowed memory for 40,000 records but added 60,000.

## Whether the checks bite
So few failures made us doubt the simulator, so we measured line coverage of the roles under 3,000 seeds, and
took rules out one at a time (`tests/sim/mutations`). Coverage showed that retention and long tags were never
reached. Of 32 mutations, 5 went unnoticed by 1,100 seeds and by the cluster's stories:

| mutation | why it was missed | what changed |
| --- | --- | --- |
| reports of an earlier boot count | the watcher counted them too | it counts registered boots only |
| votes echo no round; fence replies echo no boot | few messages outlived a boot | a fault that delivers one boot's messages to the next |
| hints ignore epochs | it needs dead entries and lost hints together | faults that strand entries, and that make hints flaky |
| the younger condition doesn't yield | clients' deadlines ended the deadlock, and the story never reached it | the audit crosses two conditions, and the story holds both links back |

After that all 32 were caught (measured with up to 5,000 seeds each, and the sequencer's and the feed's stories
too). The three rows with no failing story have since been given one, which was seen to fail. Removing a replica
too early is caught by stories alone.

| mutation | first failing seed | failing stories |
| --- | --- | --- |
| boot-ids-repeat | 5 | 13 |
| a-restarted-primary-keeps-its-epoch | 2 | 22 |
| reports-of-an-earlier-boot-count | 111 | 3 |
| votes-echo-no-round | 246 | 1 |
| fence-replies-echo-no-boot | 3294 | 1 |
| a-sequencer-boots-as-a-voter | 93 | 7 |
| a-fence-needs-no-majority | 29 | 4 |
| a-leader-fences-before-its-first-commit | 3 | 2 |
| a-read-joins-a-round-in-flight | 14 | 2 |
| a-cut-needs-only-f-copies | 1 | 37 |
| a-replica-reports-before-it-syncs | 19 | 1 |
| links-take-sequence-numbers | 1 | 17 |
| a-replica-truncates-where-the-newest-epoch-began | 37 | 1 |
| a-replica-is-removed-before-others-hold-the-log | none | 2 |
| a-conflict-needs-no-fence | 206 | 0 |
| a-conflict-ignores-the-request-id | 871 | 0 |
| hints-ignore-epochs | 757 | 2 |
| hints-lack-further-tags | 3 | 2 |
| a-missing-stretch-matches-no-tag | 1 | 12 |
| the-engines-cache-reaches-past-the-ordered-length | 111 | 2 |
| a-link-goes-by-its-request-id-alone | 103 | 0 |
| any-replica-may-say-gave-up | 104 | 1 |
| no-second-check-after-the-links | 1 | 3 |
| a-link-stands-where-it-lies | 1 | 2 |
| conditions-ignore-open-links | 1 | 2 |
| the-younger-condition-does-not-yield | 2 | 1 |
| the-engine-forgets-open-links | 3 | 3 |
| a-link-is-deleted-by-its-own-place | 30 | 1 |
| records-are-deleted-before-their-links-close | 310 | 2 |
| fetch-answers-carry-no-trim-point | 77 | 1 |
| a-trimmed-tag-has-no-last-record | 8 | 3 |
| markers-are-not-copied | 8 | 2 |

## Where it stood
All figures are simulated. A seed takes about 30 ms of CPU.

| commit | mode | `--first` | seeds | failed |
| --- | --- | --- | --- | --- |
| 9c1216d | within f | 1000000 | 50,000 | 0 |
| cf75dc4 | within f | 5000000 | 201,897, when it stopped at its tenth failure | 10 |
| 310cc18 | within f | 5000000 | 1,000,000 | 6 |
| 310cc18 | beyond f | 5000000 | 20,000 | 0 |
| 57eef80 | within f | 6000000 | 300,000 | 0 |
| 57eef80 | beyond f | 6000000 | 20,000 | 0 |
| e457865 | within f | 7000000 | 55,000 | 0 |
| e457865 | beyond f | 7000000 | 3,000 | 0 |

The ten at cf75dc4 were one mistake in the settle check. The million at 310cc18 had 23M faults, 334M answers under
them and 725 simulated hours. It has not been repeated since the fixes below, and a bug as rare as the one that it found
could well be missed by the shorter run.

| seed | whose fault | cause | fixed in |
| --- | --- | --- | --- |
| 5743504, 5917878 | the engine's | the read that left out records, above | 57eef80 |
| 5346573 | the audit's | It demanded progress with one replica corrupt and another down, at f = 1. | e420520 |
| 5689967 | the watcher's | It missed the admission of a sequencer that had yet to join. | be6cddb |
| 5699685 | the fault budget's | It took an old report for a damaged replica's recovery, and wiped the only other copy. | 4715e25 |
| 5996731 | the watcher's | The entry that admitted a sequencer reached subscribers only inside a snapshot, by when a late reply had named its dead boot again. | "Let the watcher apply the entries behind a snapshot" |

[The changes to the checks](changed-fault-tests.md) have their reasons.

Seed 5699685 also shows a weakness beyond f. Its damage was a read that failed once, and the block was sound. The
replica waited 30 s for a peer's copy, to the end of the run, and never cured the block by reading it again.

## A damaged claim
Seed 23 of the garbled mode, in the sanitized build, stopped an engine at a `CHECK` in the hints. By the stack, a damaged answer claimed a
length of 0, and the engine took the wrapped offset for its record's. The cache now learns nothing from an offset that isn't ordered.

## The simulator in detail
As it stood shortly before 0.3.0.

### A random run
**The cluster** has f = 1 or 2, 3 or 5 sequencers, 1 to 5 shards, 1 or 2 loops on each storage node, up to 2
spare storage nodes, 2 or 3 engines and up to 6 relays, at times with hubs. Segments, caches, index tables and metalog files are
tiny, so a run of two simulated seconds rolls, merges, evicts and compacts. Some runs have a retention, and in
some an operator adds, drains and replaces members.

**The clients** work in bursts on a few tags: plain, several-tag and batched appends, large records, retries
and twins through other engines, reused and regrouped IDs, racing and crossing conditions, every kind of read,
late attempts of dated calls, paging, followers, scans, and trims with and without forgetting.

**The faults** mostly strike during a burst, and overlap. Each run leaves a random part of the operations and
of the faults out, so that the rest reach deeper states.

| what | faults |
| --- | --- |
| nodes | crash, power loss (one, many or all), death in the middle of a disk job or of recovery, orderly stop, pause, slowness, clocks that jump or run at another rate |
| network | loss, repeats and reordering of messages and of whole turns; full, one-way and partial partitions that drop or hold; one kind of message lost; messages from or for an earlier boot; missing and false reports of a broken connection |
| disks | slowness, failed syncs, failed reads, a full disk, flipped bits, an empty disk, an old copy |

A wiped, rolled-back or corrupted loop counts against f until its bad bytes are gone and it has reported the
ordered length again.

**The checks.** The clients' history goes to the checker of the promises. A watcher reads
every message, and checks what no client can see:

- no two committed metalog entries share an index, and no two batches share a shard, epoch and offset;
- a cut orders only what f+1 replicas have synced in their registered boots;
- no node halts, and each request gets one answer, of the right kind.

Then all faults end. Every member must catch up and report itself healthy, abandoned appends must get final
answers, each shard must take a linked append that wakes a blocked reader, and conditions must neither block
nor deadlock. Half of the runs repeat the appends under a **lasting fault**: as many nodes of one role as may
fail stay dead, paused, deaf, mute or slow, or their disks stay hung or full. Last, the log and the tags are
read back, often after a power cut or with f storage nodes down.

### The simulated disk
After a power loss, any 512-byte sector of an unsynced write may be missing, and so may any unsynced create,
rename, remove or resize. A killed process loses nothing that it had written. What a failed sync dropped still
reads back until the power fails, and a later sync doesn't save it. Direct files check alignment. One contract
suite, in `tests/sim/world`, runs against this disk and the real one.

### What it doesn't cover
- Sockets, threads, TLS, HTTP and the client libraries. The tests on real processes cover those.
- Races between a disk job and its loop: a job runs in one step, though it can die between any two changes.
- CPU time. A turn takes none, unless a story sets costs, so simulated latencies say nothing of speed.
- The loss of most sequencers' disks, which only stories cover.

## Two stalls in 100,000 seeds of 0.6.0
**Seed 13014027: a sound replica called itself damaged for ever.** A repeat with a further tag waited for that tag's release to be ordered, and said so as a lookup says that it has started a read. No read ever ended on that idle loop, so after 500 ms its disk counted as stuck. With three replicas that is a needless failover: the story `TheWindow.BlamesNoDiskForARepeatThatWaitsForAFurtherTagsRelease` had four without the fix. Such a wait no longer starts the disk's clock.

**Seeds 13098307 and 9071841: a trim found no leader.** The audit cuts the power of all of a shard's replicas, and then demands a trim. In 13098307 those were all the witnesses, and the lead changed 25 ms later. The other seed looked the same. A new leader must hear witnesses, or it could renumber, so the audit demanded more than any safe rule gives. In just that case, a later term with no set of witnesses up, it now demands the trim once the replicas are back. The manual lists it as a limit.

**Seeds 7319419 and perhaps 8002907: `member add` waited for ever.** A node without replicas sends little, so it gets the fewest of the leader's frames. Its reports then trailed the metalog by up to 100 ms, which broke its half second of being live again and again, and so it never got the replicas that would have given it more frames. That wait only lets the leader hear of its room. So it now counts how long the node has been heard, however stale its news. `AQuietNewcomer.GetsReplicasThoughItsNewsIsOftenStale` fails without that. The older seed, behind 17 relays, showed the same symptom, and wasn't run again.
