# An independent check of the promises

`metalog check` was written beside the system, so the two could share a misunderstanding. `tests/outside` is a second
recorder and checker, by a model that had read only the promises and the user documentation: no source of the
system, and none of `metalog check`.

## The run
[Its page](../tests/outside/README.md) says how to run it. Tellers move money between accounts, through every engine: by the
Python SDK with retries, by the SDK with one attempt, and by HTTP. A transfer reads the paying account, and appends on condition
that it is unchanged, with the receiving account as a further tag. Some are batches, some are sent as twins, and some are sent
again later, with the same or other content. Some tellers stay with one engine even while it refuses. 150 dormant accounts get
a record now and then, so that trims take all of some histories and part of others. `metalog bench` runs beside them.

An auditor follows the whole log, reads it again 15 s later, and trims behind itself. One trim in five forgets. After a last
kill of all nodes it reads the rest, and asks every engine for some hundred histories. Every call is then judged against that log.

On one machine the faults come one after another, and the cluster must heal after each: SIGKILL, SIGTERM or SIGSTOP of up to f
storage nodes, a minority of the sequencers and an engine or relay; an empty disk on f storage nodes and that minority at once; a
kill of all nodes, also with those empty disks; a pause of most sequencers; adding, draining and removing a storage node; and
replacing a sequencer. On several machines, someone else makes the faults.

## Ordering calls across machines
Promise 3 is about what happened before what, and the machines' wall clocks may differ by tens of milliseconds: the time of
several appends. Only the last of these ways was built.

| way | why, or why not |
| --- | --- |
| wall clocks, with an allowance | Blind to any staleness shorter than the allowance. |
| only messages between recorders | Assumes nothing, but orders nothing while they are cut off from each other, which is when it matters. |
| messages, and a bound on drift | Recorders send each other their raw monotonic time every 20 ms. A datagram arrives after it was sent, which bounds the clocks' difference, and the bound loosens by 0.5 ms for each second without one. |

Measured between network namespaces whose clocks were 1,000 s apart, on busy cores: the doubt was 0.3 to 0.7 ms at the median, and
at most 5.7 ms while tellers ran. Between virtual machines it was 1.3 to 2.2 ms, and at most 7.4 ms, so a read that is stale
by less than that can escape. Calls of one recorder share a clock, whichever engines they use. If the bounds contradict each
other, the judge refuses the run.

## The promises, and how each was tested
| promise | test |
| --- | --- |
| 1. An acknowledged append is kept | Its number has its content in the log. Both readings agree, on the benchmark's records too. |
| 2. One order, and nothing new below | Every record that any call got matches the log, `time` included. A record lies above all that was known before its call began. |
| 3. Reads are fresh | A snapshot, a `latest` or a search by ID reaches all that any client knew before it began, also for "nothing there". |
| 4. One record for an ID | An ID comes again only after its record is trimmed, at most one caller is told that it made the record, and a retry gets no conflict. |
| 5. No answer without a quorum | No new append and no strong read both begins and succeeds while its engine is cut off, or most sequencers are stopped. What it serves of the prefix is exact. |
| dense numbers, rising `time` | Both readings. |
| conditions | Each record's `if_last` is its tag's previous record, trimmed or not. A conflict's `last` was true during the call. No account is overdrawn. |
| request IDs | `duplicate` and `id_reused` name the first record, and fit its data and its set of further tags. An ID isn't found under a further tag. |
| truthful outcomes | Each record has a call that wasn't answered `not_applied`, whatever was trimmed. Timeouts of 2 ms leave appends in doubt. |
| atomic batches | They are numbered in a row, and no strong snapshot ends inside one. |
| several tags, exact reads | Each page, forward, backward, blocking, with `upto` or of the whole log, has exactly its range's records, with the right `next` and `more`. A record has up to 32 tags and 300 kB. |
| holds | Deposits are held, given up in part and released. None loses a record that it covers, or shows one that it doesn't, and `trimmed` leads to the first that it keeps. |
| scans | A prefix gives exactly its records, a home tag is in one share of each count, and batches are marked. This row and the last are by [a model that had read the source](holds.md#under-faults-and-for-long). |
| `beyond_tail` | Only for a position past the tail, and it names a fresh tail. |
| blocking reads | None that finds nothing ends before its time. The SDK's `follow` outlasts every fault. |
| trim | `trimmed` needs a trim and a lost record that the read needs. No strong read gives a trimmed record, no read gives a shortened history, and `if_last=0` still conflicts. |
| forget | A tag whose records were all below the point is new for strong reads and conflicts, and no other tag is. If its next record raced the forget, all readers agree on which came first. |
| tokens and limits | A forged token, one without the right, and a 33rd tag get their errors as `not_applied`, and leave no record. |
| TLS, HTTPS, relays, doors, engines from a seed | The same checks, on a cluster that has them. |
| it heals by itself | `metalog status --check` passes after each fault, with no help but restarting the processes. At the end every engine answers, by the SDK and by HTTP. |
| unknown parameters, restoring a backup | Once each by hand, without faults. |
| the upgrade from 0.1.0, and the limits on sizes | [Once by hand](#the-upgrade-and-the-limits), without faults. |
| a workflow's steps take effect once | `make demo`, and the first workflow of the manual: run in Python, and replayed in TypeScript. |

`test_check.py` plants each kind of breach in a short lawful history. After each run, `plant.py` also spoils that run's own
answers to plant 18 kinds of breach (12 in the runs from 9601 to 9704), and the run fails unless each is reported under the right name.

## Results
Measured on one 32-core VM that was busy with other work, but for shape F. A seed draws the faults, but timing differs from run to run.
`random_faults` is the project's own run, with network namespaces and power loss, on seeds that were new to it.

| shape | flags | for `outside` also |
| --- | --- | --- |
| A | none | `--storage 4 --engines 3`, with the benchmark at 20,000 steps/s |
| B | `--f 2 --sequencers 5 --storage 6` | `--engines 3 --rate 5000` |
| C | `--relays 2` | `--engines 3 --rate 5000 --storage-loops 2 --engine-loops 2 --set cluster.local_transport=unix` |
| E | `--storage 6 --relays 3 --set engine.doors_from_relays=3` | `--engines 3 --rate 5000` |

### The first version
It ran on one machine, kept records for 45 s, never forgot, and planted 15 breaches in each run's evidence.

| commit | run | seed | shape | seconds | faults | calls judged | records | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 622b542 | outside | 9101 | A | 65 | 15 | 44,597 | 1,216,373 | no breach |
| 622b542 | random_faults | 81001 | A | 300 | 98 | 1,530,928 | 366,248 | no breach |
| 622b542 | random_faults | 81002 | B | 300 | 140 | 1,535,106 | 352,246 | no breach |
| 622b542 | random_faults | 81003 | C | 300 | 132 | 1,549,459 | 364,012 | no breach |
| 622b542 | outside | 9201 | A | 200 | 45 | 148,807 | 3,639,462 | no breach |
| 622b542 | outside | 9202 | B | 200 | 46 | 153,891 | 936,921 | no breach |
| 622b542 | outside | 9203 | C | 200 | 49 | 167,948 | 940,648 | no breach |
| baf5545 | outside | 9301 | A | 70 | 17 | 56,253 | 1,303,598 | no breach |
| baf5545 | outside | 9302 | B | 70 | 17 | 54,004 | 336,969 | no breach |
| baf5545 | outside | 9303 | C | 70 | 16 | 60,878 | 328,135 | no breach |
| ac79611 | random_faults | 82001 | A | 420 | 129 | 1,990,775 | 441,165 | no breach |
| ac79611 | random_faults | 82002 | B | 420 | 143 | 2,015,634 | 436,314 | no breach |
| ac79611 | random_faults | 82003 | C | 420 | 158 | 2,010,463 | 451,251 | no breach |
| ac79611 | outside | 9401 | A | 380 | 83 | 226,816 | 6,465,741 | no breach |
| ac79611 | outside | 9402 | B | 380 | 88 | 220,070 | 1,730,949 | no breach |
| ac79611 | outside | 9403 | C | 380 | 87 | 229,451 | 1,746,441 | no breach |
| 57eef80 | random_faults | 83001 | A | 170 | 53 | 915,591 | 228,330 | no breach |
| 57eef80 | random_faults | 83002 | B | 170 | 56 | 914,686 | 225,649 | no breach |
| 57eef80 | random_faults | 83003 | C | 170 | 68 | 897,379 | 222,764 | no breach |
| 57eef80 | outside | 9501 | A | 170 | 39 | 120,187 | 3,144,369 | no breach |
| 57eef80 | outside | 9502 | B | 170 | 43 | 119,444 | 805,157 | no breach |
| 57eef80 | outside | 9503 | C | 170 | 42 | 125,921 | 796,174 | no breach |

These are all the runs that were made with it, and 57eef80 is the code as it was frozen for the release. Every planted breach was
reported. The benchmark had no wrong answer and no error, but shed 8 to 16% of its arrivals, since the faults include whole
outages. From baf5545 on, `outside` also looks for nodes that ended by themselves before each restart, and found none.

**These runs missed a real bug.** Every commit above but the last had the one that 57eef80 fixes, which the simulator found: an
engine that had missed a `trim --forget` could serve half a history. `tests/outside` never forgot, so its clean runs
on 57eef80 say nothing about that fix.

### The second version
Shape D is ten network namespaces with TLS and tokens: 3 sequencers, 3 relays, 4 storage nodes, 4 engines, and 3 recorders that
each have an engine from a seed. Its faults were partitions (two-way, one-way and partial, with a recorder on the small side), lost
packets, pauses, kills of some or all nodes, and an empty disk on a sequencer and a storage node. Each run had six shared cores,
and the benchmark ran at 3,000 to 10,000 steps/s.

| commit | seed | shape | seconds | faults | calls judged | records | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0760218 | 9601 | A | 40 | 11 | 57,527 | 128,227 | no breach |
| 0760218 | 9701 | D | 280 | 23 | 436,312 | 895,223 | no breach, but HTTPS hung: see below |
| c98b11f | 9611 | A | 120 | 32 | 160,970 | 575,913 | **failed**: one wait ended early, see below |
| 0289312 | 9704 | D | 280 | 23 | 417,949 | 904,886 | no breach |
| 0289312 | 9621 | A | 150 | 41 | 259,009 | 1,444,323 | no breach |
| 19aeb54 | 9622 | B | 150 | 39 | 169,042 | 723,219 | no breach |
| 19aeb54 | 9623 | C | 150 | 36 | 180,627 | 738,124 | no breach |

**A bug in the release.** Over HTTPS, an answer of more than 16 KiB sent its headers and never its body. 2781704 fixes it. Run 9701
passed all the same, since a timeout is a lawful answer and the audit fell back on the SDK: the bug showed only as an audit that
took minutes. Now each engine must answer a long page both ways, and code with the bug fails.

**A rule that was loosened, and restored.** At first every blocking read that found nothing had to last 90% of its wait. In run 9611, one of
1,727 ended after 32 ms of 40, with a correct page. The manual says that a loop reads its clock before its sockets, so an engine
that loses its core in between would do just that. This cause is inferred, not traced. No promise depends on a timer, so the rule
became one about the share of such reads: 3 of 11,417 in the four later runs. That was a mistake. The engine
[has been fixed](changed-fault-tests.md#a-wait-that-ended-early), and every such read must now last its whole wait.

**The old bug in forget is still out of reach.** Two runs of shape D (seeds 9702 and 9703) used the parent of 57eef80, and cut
an engine off from the sequencers six times while storage went on forgetting. They judged 700,000 calls, and found the HTTPS bug
but not that one. Neither did 16 scripted sequences of reads. The checker reports such an answer when it is planted, so it is the
workload or the faults that fall short, and only the simulator vouches for that fix. Run 9702 also reported 10,067 lost records,
wrongly: its tellers hadn't been stopped before the audit. The judge now refuses such a run.

### 0.2.0, before its last fixes
These are all the runs on 9cc6b8b. A model that hadn't read the system's source made them, with the second version unchanged, and
with seeds that were new. Shape F is shape D's cluster on **ten separate virtual machines**, with real losses of unsynced writes:
[its faults](faults-on-separate-machines.md#the-independent-check-on-020). The other runs shared 20 cores of one machine, up to four at a time.

| run | seed | shape | seconds | faults | calls judged | records | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| outside | 9901 | A | 300 | 70 | 291,606 | 5,352,624 | no breach |
| outside | 9902 | B | 300 | 73 | 298,422 | 1,404,757 | no breach |
| outside | 9903 | C | 300 | 75 | none | | **aborted**: a port was taken, see below |
| outside | 9903 | C | 300 | 79 | 519,436 | 1,486,609 | no breach |
| outside | 9905 | E | 300 | 81 | 297,760 | 1,399,782 | no breach |
| outside | 9904 | F | 380 | 24 | 1,364,242 | 1,008,235 | no breach |
| random_faults | 84001 | E | 300 | 138 | 1,564,514 | 386,280 | no breach |

Each `outside` run that was judged reported all 18 planted breaches. Together they had 26,963 blocking reads that found nothing, and
none ended early. The benchmark had no wrong answer and no error, and shed 5 to 12% of its arrivals. In the second run of 9903 it
left 15 steps [unchecked](../docs/benchmark.md), and in the others none. In run 9905, `storage_passed_appends_total` showed that
doors were in use. Run 84001 adds partitions, bad disks and 9 power losses to that shape.

**The aborted run.** Near its end, `metalog up` couldn't restart a killed sequencer: `Address already in use`. Its peers' logs show
why: that port had begun to answer "this node belongs to another cluster". Local clusters draw their ports at random, and another had
taken this one in the two seconds that it was free. There was no audit, so that run's calls say nothing either way. The seed ran
once more, in a network namespace of its own.

### After the fixes to the throttle, timers and links
The engine's throttle, its timers and the resending of links changed after that, so `outside` ran again, unchanged and with new seeds.
These are all its runs on e68b5bd, also by a model that hadn't read the source. Shapes A, B, C and E ran at once on one 32-core machine, each in
a network namespace of its own. Shape F ran on ten new virtual machines, this time with `engine.doors_from_relays=3`.
`random_faults` and the checks by hand weren't repeated here.

| seed | shape | seconds | faults | calls judged | records | result |
| --- | --- | --- | --- | --- | --- | --- |
| 9911 | A | 300 | 84 | 606,666 | 5,669,252 | no breach |
| 9912 | B | 300 | 79 | 625,129 | 1,497,486 | no breach |
| 9913 | C | 300 | 81 | 595,397 | 1,456,929 | no breach |
| 9915 | E | 300 | 86 | 602,270 | 1,449,935 | no breach |
| 9914 | F, with doors | 370 | 24 | 1,331,635 | 1,005,047 | no breach |

Each run reported all 18 planted breaches. Together they had 30,250 blocking reads that found nothing, and none ended early.
The benchmark had no wrong answer and no error, and shed 5 to 10% of its arrivals. It left one step unchecked in 9913, and one in 9915.
In run 9914, `storage_passed_appends_total` showed that all four storage nodes served as doors. In 9915 it wasn't read.

### The final code, 0.2.0
One more fix followed, to when an engine sends a fence to a relay. So the same five runs were made on 0c2ed94, in the same way and with
new seeds, again by a model that hadn't read the source. These are all its runs on that commit. `random_faults` and the checks by hand weren't repeated here.

| seed | shape | seconds | faults | calls judged | records | result |
| --- | --- | --- | --- | --- | --- | --- |
| 9921 | A | 300 | 78 | 495,887 | 5,678,199 | no breach |
| 9922 | B | 300 | 82 | 472,067 | 1,456,817 | no breach |
| 9923 | C | 300 | 83 | 494,736 | 1,479,854 | no breach |
| 9925 | E | 300 | 84 | 485,080 | 1,448,404 | no breach |
| 9924 | F, with doors | 380 | 24 | 1,351,050 | 1,009,738 | no breach |

Each run reported all 18 planted breaches. Together they had 28,569 blocking reads that found nothing, and none ended early.
The benchmark had no wrong answer, no error and no unchecked step, and shed 5 to 9% of its arrivals. Shapes A and B have no relays.
In run 9924, `storage_passed_appends_total` showed that all four storage nodes served as doors. In 9925 it wasn't read.

### The upgrade and the limits
Once by hand on one machine, from 0760218 to 9cc6b8b, with a relay, a trim and 7,966 kept records. All was as the changelog and
the README say.
- A new engine is refused by old nodes, with both versions in the message.
- After the upgrade the log reads the same, byte for byte. A retry is still a duplicate, and the trim and `if_last` still hold.
- The old command line and the old Python SDK append and read.
- 0.1.0 refuses the upgraded folder, which 0.2.0 then opens again. It opens a copy made before the upgrade.
- 1 MiB of data, a tag of 255 bytes and an ID of 128 are taken. One byte more is `too_large`, and adds no record.

## The manual, followed as a new user
`make demo` worked from a clean clone, on a machine that had the packages and a warm compiler cache. So did the examples of
the README and of the pages on workflows, both SDKs, the command line, HTTP, configuration and security. Two needed a fix:
- With `METALOG_ENDPOINT` set, as the workflow page asks, `metalog status` lists no engines. The HTTP page's first example then
  got an empty URL. It now passes `--dir`.
- The Python SDK's install without an index failed where `python3` wasn't Debian's own. The page now names that one.

## Not covered
This list was compared with [the promises](../docs/promises.md), the changelog and the README of 0.2.0.

- Only runs 9904, 9914 and 9924 used separate machines, and only there did `outside` meet a power loss. A kill leaves the page cache intact, so its
  other runs can't notice a missing sync. Full, old, failing or damaged disks were judged only by `metalog check`.
- Doors ran with three relays, and not the default six.
- The fixes to the throttle, timers and links are for slow networks and large clusters. No run added a delay, but for reordered packets, and none watched the
  throttle. So these runs found no harm from the fixes, but don't show that they work.
- No run measured when a fence reaches a relay, so the same holds for that fix.
- The runs took minutes, and no cluster had more than ten machines.
- No wall clock was set forward or back, although no promise may depend on one and `time` must never decrease.
- A conflict doesn't use up its ID, but no teller tries that ID again with a corrected condition.
- Of the changelog's fixes, these aren't tested: the order of reads from disk, a disk read that fails once, rebuilds while most
  shards are down, the size of the metalog's state, and `close_notify`, whole URLs and trailers in HTTP. A refused append that lands
  after a trim would be reported, but isn't provoked. Nothing here measures speed, memory or the behaviour under overload.
- A lost wake-up of a blocking read looks like a slow one. Records are trimmed after 15 s, so few reads are of old files.
- A trim that overtakes a call is allowed for, but not provoked. Retention by age or size, and tokens that expire, aren't used.
- The TypeScript SDK, `AsyncClient` and Unix sockets for clients under faults, the Debian packages and systemd, and `pip install`
  with an index.

## After 0.2.0: a search and a second reading
All of this is model-made, by a model that had written none of the changes.

### The search, from the manual alone
It ran on local clusters of 7b0b936, before any source was read. All 27 scripts of earlier faults passed, and so did `make demo`.

| kind | tried | found |
| --- | --- | --- |
| An operator loses records | Folders swapped between sequencers, roles and loops. Another cluster ID, shard count, f, segment size or data path. 15 changes of members in a row, down to one sequencer and back. A short retention on each sequencer in turn. Retentions with a wrong unit. | Nothing. Each mistake could be undone with every record kept. |
| A wrong answer | Ten kinds of last call before a restart, a restore, the same backup twice and a copy of paused nodes. Six restores of only some folders. All folders emptied. Late HTTP attempts on an idle, a new and a pipelined connection. | Nothing. |
| Someone gets in, or keeps others out | Ten calls beyond a token's rights, `/trace`, and a tenant that floods with 31 further tags. | Nothing. |
| Appends stop | Eleven pauses and kills under a load of links, large records and trims. A disk taken by another file, with a restart. A capacity filled by three shapes of record. | **One fault.** |

After records with 31 further tags had filled `storage.capacity`, a trim of everything freed nothing, in two runs of two. Each primary had filled
its disk with a last record, which its full followers refused. The outcomes of open links lay behind that record, so no trim became
reclaimable. The leader excused the wait, since no replica had room. Now a full primary's followers count as able, so the shard fails over and the record
dies. The story is `FullAtOnce`. Afterwards 120 rounds of filling and trimming, on 24 random clusters, all took appends again within 0.4 s (measured).

Once, on overloaded cores, `metalog up --timeout 4` gave up after old storage folders had been put back and replaced again. Every record was readable, and three more tries
didn't repeat it.

### The reading
It covered every change to the roles, the ordering, the wire formats, traffic control and the runtime, from e21aa9e to 7c42019.

| fault | fix | story |
| --- | --- | --- |
| A relay that was paused during a restore woke as if it still had a leader. Storage nodes of the new life fetched its entries, and halted. | A relay of another life is believed only once it has given a fence. Having the relay pause first wouldn't do: its socket may still hold the old leader's updates. | `ARelayThatSleptThroughOneHaltsNoOtherNode` |
| Appends with a further tag on a dead shard kept their home's credit until their deadline, so plain appends to that healthy shard timed out. | They have a credit of their own. Returning a loan after a while would have let the next doomed ones take it. | `ToADeadShardKeepNoPlainAppendFromTheirHome` |

It found no fault in consensus by boots, the dating of appends, the retention's policy or `RecentStreaks`, and no loan that is never given back.

About 52,000 random inputs to the peers' fuzzer broke two `CHECK`s in `Ledger::settle`, and no others. A batch whose numbering lies past the tail now
halts the loop, and a pulled base with more records than are ordered is ignored. The inputs are in `tests/fuzz/found/peers`.

Seen and left:
- Appends with further tags can still hold up each other at one home. Conditions that wait for a dead shard's open link keep their loans too.
- Connections take turns for credit, and tenants don't. So a tenant with many connections gets more of a flooded shard.
- Hints name no life. A relay that slept through a restore could pass on some that it had buffered. No story provoked that.

## A search with holds and backups
This too is model-made, by a model that had written none of the product. The scripts came from the manual alone, and ran on local clusters of 2b08b5e.

One script kept an exact model of 24 tags, and compared every tag and the list of holds with it on each engine. It drew appends, holds, releases, trims and
forgettings, and between them an operator's action: kills, empty and old folders, new members, backups, and restores to other shapes. 280 actions showed no difference.
It first misjudged two cases that the manual had left open, a second release and a release after a forgetting, which the manual now states. Other scripts each aimed at one promise.

| kind | also tried | found |
| --- | --- | --- |
| An operator loses records | Five kinds of outage longer than the retention, 16 spellings of one, backups into wrong, linked and busy folders, killed restores. | Records aged while no engine ran. An HTTP release whose `before` was in its body ended the whole hold. |
| A wrong answer | Four kinds of old client and a mark across repeated restores, seven partial restores, and late attempts across holds, releases and restarts. | Nothing. |
| Someone gets in, or keeps others out | 21 calls with each of four tokens, flags against variables, scans past expiry, and 13,000 to 15,000 idle, unfinished or blocked connections. | Nothing. |
| Appends stop | Small file systems filled by held tags and by another file, a size retention beside six kinds of trouble, and restores of one host. | Three faults, below. |

| fault | fix | test |
| --- | --- | --- |
| One sequencer, restored while the others ran, halted the leader and every engine and storage node. | A learner publishes nothing, and a leader with a majority lets it halt. Doubting every follower instead would strand a node whose only seed doesn't lead. | `OneRestoredSequencer` |
| With any held tag, a trim freed nothing on a disk that another file had filled. | Copies get the ballast, and half of what is free. | `…AreFreedByATrimThoughTagsAreHeld` |
| Once copies had filled the disk, no trim could follow a release, since no record could. | A full disk rewrites the file without one. | `…ThoughNothingIsLeftToTrim` |

Two first versions were wrong. Letting copies always dig into the reserve moved the whole log into one held file, which then had no room for its rewrite: releasing three tags of four
no longer helped. So they dig only up to half of the disk, or after a release. And keeping the ballast given up during a trim's grace left none for the next filling, in 1 of 12 rounds.

The pass after the fixes tried five sequencers with two restored, hosts restored from different backups, backups under retention and failovers, a token for signals, a retired
secret, and 16 rounds of filling with 2% held. Its only new fault was that last one, and the 16 rounds passed after it.

Seen and left:
- If the oldest part of the log is mostly held and another file has the reserve, a trim alone doesn't help. A release then does.
- A replica that lacks room for a peer's held file begins the copy again every few milliseconds, and logs each time.
- A storage node that was left out of a restore doesn't halt if it had seen under a second more, since its anchor is that old. The log is then exactly the backup's.

## Before 0.3.0, on one machine
This is model-made, by a model that had written none of the product. Each run had three cores of a busy 32-core VM, for the nodes and the clients together.
In one run each, without faults, those cores gave 114,000 steps/s of `metalog bench`, and about 44,000 calls/s of `metalog record` with the fault runs' small limits (measured).

| promises | judged by |
| --- | --- |
| The five, conditions, batches, several tags, scans, trims, forgetting, holds, releases and erasing | `outside` and `random_faults`, each with its own checker. A quarter of the latter's records have further tags. |
| A backup is one strong read of everything, held records included | `random_faults` takes backups all the time, and judges what restored clusters answer. |
| All runs of a workflow agree on each step's result and key. Signals are taken once and in order, a child's result arrives, no timer ends early, and no workflow is left behind | `workflow_faults`, which is new: until now workflows had met only kills. It runs beside a load that trims and forgets. With signals sent twice under different IDs, it fails as it should. |
| The same at 70% of the benchmark's peak | `bench`: its own checks, and `metalog check` on one tag in ten, under `outside`'s faults and a retention of 15 s. |

These are all the runs with faults, but for one short one of `workflow_faults` in ctest. *Links* means that half or more of the benchmark's appends had a further tag, and as many a condition.
The load is in calls or steps a second. With `outside` it is the benchmark's beside the bank, and well below the peak, since the auditors read the whole log in Python.

| commit | run | seed | shape | load | seconds | faults | calls judged | records |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bb77771 | random_faults | 85001 | 2 loops | 28,000 | 80 | 25 | 2,980,226 | 606,692 |
| bb77771 | outside | 9931 | f=2, 2 relays, 2 loops | 10,000 | 80 | 16 | 40,699 | 772,804 |
| bb77771 | workflow_faults | 86001 | 602 orders | 15,000 | 40 | 16 | 737,957 | 177,486 |
| bb77771 | bench | 87001 | holds | 80,000 | 70 | 9 | 1,837,093 | 5,273,662 |
| bb77771 | outside | 9932 | 2 relays, links, holds | 12,000 | 70 | 12 | 47,667 | 815,091 |
| 5f6f678 | random_faults | 85002 | 2 loops, all on loopback, pauses of up to 6 s | 30,000 | 90 | 35 | 3,404,219 | 726,172 |
| 5f6f678 | random_faults | 85003 | f=2, 6 relays | 15,000 | 90 | 47 | 2,117,710 | 403,679 |
| 5f6f678 | workflow_faults | 86002 | f=2, 2 relays, 545 orders | 10,000 | 80 | 47 | 981,970 | 236,995 |
| 5f6f678 | bench | 87002 | links, 2 storage loops | 40,000 | 70 | 5 | 879,926 | 2,606,189 |
| 68bfc83 | random_faults | 85011 | 2 loops | 30,000 | 90 | 34 | 4,135,058 | 841,751 |
| 68bfc83 | outside | 9941 | f=2, 2 relays, 2 loops, links, holds | 8,000 | 70 | 12 | 33,353 | 555,371 |
| 68bfc83 | bench | 87011 | holds | 80,000 | 60 | 6 | 1,600,286 | 4,771,745 |
| 68bfc83 | workflow_faults | 86011 | 2 relays, 927 orders | 15,000 | 60 | 36 | 1,174,569 | 304,027 |
| 68bfc83 | random_faults | 85012 | f=2, 6 relays | 15,000 | 80 | 30 | 2,148,761 | 466,150 |
| 68bfc83 | outside | 9942 | A | 15,000 | 70 | 14 | 55,585 | 1,017,730 |
| 68bfc83 | random_faults | 85013 | 2 relays; power, partitions, pauses, old and empty disks | 25,000 | 60 | 25 | 2,221,516 | 429,912 |

**No run showed a breach**, a crash or a cluster that didn't heal. 261 backups were taken, and 7 restored. `outside` reported every breach that it planted. Only in 9931
did it have a call with which to plant one of promise 5. The benchmark had no wrong answer and no error.

Run 87001 was first judged to have lost records, 65 times, since its history didn't state the retention's trims as [the format](../docs/formats/history.md) asks.
With a trim of unknown outcome 10 s behind the appends, the same history has no breach.

The fuzzers gained `rings` and `notes`, and now reach a cut's linked records, which a checksum had kept from them, and erased entries. With the sanitizers, and for 75 to 240 s at a
time, none failed: `metalog` ran 616,000 inputs, `entries` 2.0 million, `notes` 2.3 million, `rings` 31,000, `requests` 3,000 and `peers` only 380.

Seen and left:
- The recorder's peak was measured by offering nine times as much, with erasing and a cache of 1 MiB. Meanwhile a scan of old records, in pages of 2,000 with a timeout of 2 s, nearly
  stopped: for minutes almost every call timed out. That run was ended by hand and not judged, and the cause wasn't traced. At 70% of the peak the same scans finished.
- Not covered: hubs and grids, cancelled or erased workflows and checkpoints under faults, the TypeScript SDK, and a client that lives through a restore. Backups' manifests aren't
  fuzzed, and `rings` has one thread, so it can't find a wrong memory order.

## After the last fixes of 0.3.0
This is model-made, by a model that had written none of the fixes. It used another model's recorder and checker, which aren't in the repository, on the servers of 71be746c.
The last seven runs had the Python client of 534b008e. Up to three clusters shared six cores of an overloaded VM, so the load was light.

| kind | runs | faults | judged |
| --- | --- | --- | --- |
| Python and HTTP callers of every kind, some through a proxy that delays them, for 40 to 50 s | 24 | 325 | 443,285 calls and 148,830 records, with 8,825 trim points |
| Thousands of tags against an exact model, and a search of the nodes' files for erased data | 2 | the same kinds | 51,432 appends and 1,250 erasures |
| Lasting cuts between nodes, after which calls must work again | 2 | 21 sets of cuts | each set |

Of the 325 faults, 77 emptied a disk, copied one, put an old copy back or replaced a node, and 100 cut links. The rest were kills, pauses, power losses, failing and full disks, wrong clocks and changes of members.
The checker caught all 19 breaches that it could plant in one run's record.

No run lost, changed or renumbered an acknowledged record, gave a stale read, or failed to heal. The checker objected to 30 answers, and each was traced to its cause or its tag's calls:

| answers | what happened | verdict |
| --- | --- | --- |
| 24, on six tags | A release or an erase without `upto` took a hold or a record that came while it ran. | The contract allows it. For an erase it is a known issue. |
| 4 | A delayed HTTP append without `since` made a second record after a trim. | A known issue. |
| 1 | A free ID was refused as appended before. | A breach, and probably [a bug that was then open](bugs/lifetime/release-refuses-an-id-that-was-given-up-before.md). It didn't repeat. |
| 1 | A blocking read that had missed forgotten records got `trimmed`. | Right. The checker expected the forgetting's point in the error, and got the later trim's. With a hold between the two, a script got the forgetting's. |

[The project's two checks](faults-on-separate-machines.md#both-checks-on-one-machine-for-030) ran beside these, and one met another refusal of a free ID. Workflows, restores and the other clients weren't covered here.

## How large a history `metalog check` takes
A history of 100 million operations (12.7 GB) took 163 s on one core of a busy 32-core VM, and 5 GB of memory beside the text (measured once, after
`ninja -C build history_test`: `build/bin/history_test --gtest_also_run_disabled_tests --gtest_filter='Scale.*'`).

## Random runs before 0.3.0
| what | commit | result |
| --- | --- | --- |
| the simulator's seeds 12,000,000 to 12,099,999, and 77126503 | 8bfbf1fb, which has the servers' last change | all passed, with 2.3M faults |
| workflows that are judged by a bank's books, seeds 20,000 to 20,999 | 71be746c | all passed |
| drawn workflows, 150 new seeds that run themselves and 150 that are dispatched | 71be746c | all passed |

Three small fixes of the SDKs came after these runs.

## Random runs after the last fixes
| what | commit | result |
| --- | --- | --- |
| the simulator's seeds 13,000,000 to 13,099,999 | 8b40df97 | three failed: [a forgotten release](bugs/lifetime/rebuilt-replica-forgets-a-release.md), a timeout after a long pause, and [a bad block that waits](bugs/lifetime/bad-block-waits-for-the-trims-grace.md). The last is open. |
| the seeds 14,000,000 to 14,099,999, and 77126503 | 7a693ef2, which has the last change of code | all passed |
| `tests/outside/run.py --seconds 300 --sequencers 3 --storage 4 --engines 4 --relays 3 --shards 12 --seed 710901`, once | 7a693ef2 | no breach in 510,881 calls under 70 faults |
| workflows that are judged by a bank's books, seeds 30,000 to 30,999 | 7a693ef2 | all passed |

## The check of 0.6.0
This is model-made, by a model that had written none of the product. It used [the recorder](../tests/recorder/README.md) and [its list of promises](../tests/recorder/promises.md).

### Three runs traced
[An earlier batch](reading-0.6.0.md#the-recorder-and-the-simulator-at-9476ba63) had left these. Their folders were gone and a seed doesn't fix the timing, so each symptom was provoked again.

| seed | cause | whose fault |
| --- | --- | --- |
| 91032 | A point of the continuous backup has all the log since its bases, so it can be larger than the `storage.capacity` of the cluster that made it. On a cluster that a benchmark kept full, six of nine points were refused, the newest among them. | The product's. 7a0631fc fixes it. |
| 91023 | The benchmark never releases some tags. Once they had half of the capacity, a schedule could hold no new workflow, and `status` said so. After a release and a trim every workflow ended. | The recorder's, since the manual states both. |
| 91034 | The clean-up released the benchmark's thousands of tags one by one, at about 30 ms each on loop devices. | The recorder's. |

Another run of 91034 raised a false alarm. The sequencers had restarted while their file named both nodes of a replacement, and `status --check` then fails until the leader restarts with the new file, as its message says.

### What the recorder gained
It already had batches of jobs, limits with loans, versions, points of the backup and handovers.

| feature | what it now does and demands |
| --- | --- |
| witnesses | Every sequencer gets a copy of its disk from up to half a second before. The cluster must serve with nothing lost or renumbered, or say why it stops and serve once the true disks are back. |
| tag pages | Six callers reread 200 idle held tags. Pages had answered about a quarter of a cold run's fetches, and now over half. The counters are summed over each node's restarts. |
| `stop_steps` | A plain step that always fails is given up only after such a cancel. No step is called that began after a cancel which stops it. |
| `close_signals` | In a workflow that closes and drains, each signal is taken if and only if its sender was told true. |
| deploys | Each start of a function's process is of old or patched code. All runs take the recorded path, and the new path's step is called only on it. |
| loans | Steps between floods are shorter, so more calls get loans. |
| standby | At the end it is promoted by force, and judged as a restore. |

### The final runs
They ran on 1ed9c40f, whose servers and SDKs are those of 4943affd. Each had 25 s of faults, and up to 14 shared 16 cores beside other tests, at a load average of about 200. So the load on each cluster was light.

| shape | seeds | runs | clean | faults | calls |
| --- | --- | --- | --- | --- | --- |
| `cold` | 76000 to 76067 | 68 | 66 | | |
| `cold`, with 2 shards | 76200 to 76215 | 16 | 15 | | |
| both together | | 84 | 81 | 1,753 | 1,966,317 |
| drawn | 76100 to 76115 | 16 | 16 | 374 | 114,230 |

Pages answered over half of storage's fetches in 52 cold runs, and 45% of all cold runs' fetches, which include the probes' scans. The second batch was added midway to raise that count. The runs had 45 handovers, 31 forced promotions and 1,273 loans. Of 35 losses on all sequencers, the cluster went on after 33, and stopped until the true disks were back after two.

**No run gave a wrong answer, lost a record or crashed a node,** and every run gave a verdict. Three raised an alarm, and their rules are unchanged, so a later batch can raise them again.

| seed | alarm | cause |
| --- | --- | --- |
| 76032 | Ten runs of workflows took another path than the recorded one. | The recorder's rule asks too much. Old code replayed two patched histories, called no step and appended nothing, which is what the manual promises. The rule should count only a run that does something new. |
| 76208 | A restored workflow hadn't ended after 80 s. | The recorder's wait is too short. The history had over seven failed calls, so calls were up to a minute apart, and the mock bank failed the one that came after 48 s. |
| 76040 | A minute after a restore to a point about five minutes old, a schedule for every second was still 141 s overdue. | **Not settled.** It had made up at least 145 s, so it was probably only slow on those cores (reasoned). A local cluster made up 40 times in 0.9 s after an outage (measured once), and a further run of that seed was clean. |

No run needed the restart of a leader for a replaced node, or the release of the benchmark's tags. In one drawn run a retention overtook the auditor, so 29 tags and its workflows' results weren't judged.

Before the last fixes, runs on several builds raised two more false alarms, in seeds 73100 and 73302. [Their rules have changed](changed-fault-tests.md#the-recorder-before-the-last-check). Six upgrades from 0.5.0 were clean then, and none ran on the final code.

The promises that the list marks `[no]` weren't checked here. Nor were S3, workflows in TypeScript, or a limit whose functions get killed.
