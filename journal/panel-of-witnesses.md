# A panel of witnesses that keep the entries

## The problem
The [first witnesses](witnesses.md) synced only a cut's place, after the sequencers had, and a cut went on without those that were late. That had two costs.

- **Numbers could be given out twice.** A story stalled the witnesses, cut the power, and damaged each sequencer's last chunks. A record's number went from 2 to 3, with 3 and with 12 storage nodes (simulated).
- **An append synced three times in a row.** The idle median rose by half, and 40,000 functions on separate machines lost 15 to 23% (measured).

[Three attempts](bugs/ordering/stalled-witnesses-miss-a-shortened-metalog.md) had failed, and a proof said that no whole fix exists. The proof is right, but it only forces a choice: after a restart of all sequencers, one shard can't go on while the witnesses' shard is away.

## Options
The figures are of a prototype, on 18 racks and 24 storage nodes with 40,000 functions. One build changed its rule each second, and each is the mean of 5 to 8 seconds, in thousands of steps/s (measured).

| option | steps/s | verdict |
| --- | --- | --- |
| Places only, all but f of nine, with timers | 841 ± 32 | It renumbers. |
| No witnesses | 1,097 ± 45 | It renumbers more easily. |
| f+1 of any one set, after the sequencers' sync | 1,030 ± 19 | It is safe. With a busy disk, a lone step took 17.0 ms. |
| **f+1 of any one set, at the same time, keeping the entries** | 1,039 ± 49 | It is safe, and mends the loss. That step took 11.3 ms, against 15.4 before and 10.8 with no witnesses. |
| Commit on two of three sets, and hear any two | not built | It would keep the shards independent at a restart, but only with nine nodes. |

Most of the gain under load comes from waiting for two witnesses and not eight, and from sending their answers at once. Those two weren't measured apart. The parallel write pays where syncs are slow.

[The protocol](../docs/protocol/sequencers.md#witnesses) has the rule. The third earlier attempt was misjudged: the seeds that it failed kill a whole shard and then wait for a trim, and the retraction answers that.

## What differs from the prototype

| the prototype | what was wrong | now |
| --- | --- | --- |
| A witness promised each era to one candidate. | Candidates outbid each other, and a random backoff only hid that. | The votes already keep candidates apart. So one reads the eras, and then writes a higher one, which nobody refuses. A candidate that waits writes nothing. |
| Two blank witnesses of a set stalled an election for ever. | They count only after a leader has registered them. | If all of a set have answered, no more is to be learned, and the election goes on. Within f that changes nothing. |
| A file that couldn't be read made a witness blank. | With that last rule, two passing read errors would lose a cut. | It is silent until the file reads, or the metalog has registered it. |
| Commands needed no witness. | An acknowledged trim or erasure could be lost, and an epoch used twice. | They wait as cuts do while any set answers. That costs nothing, since the writes are parallel. |
| A change of the sequencers was a command. | `successors.pml` finds two teams that both lead, after both have lost such changes. | It needs witnesses. |
| The leader wrote only directly. | A story cuts storage off from the leader alone, and appends waited a second. | A repeat also goes through the witness's relay, and so does everything while only that way answers. |
| Every member of the quickest set got every entry. | One with 20 ms of delay raised all appends' p99 from 2 to 8 ms (simulated). The likely cause is that its round trips widen the leader's frames to all storage. | A far one gets the entries as the other sets do, and the story passes. |
| Cuts were proposed while no set answered. | Each new leader's commands would wait behind a new one. | None is proposed. |
| The wait before a retraction was a second. | Witnesses that take longer would never commit a cut. | It doubles with each retraction in a row. |

## The handover at an upgrade
Sequencers that lose the first panel ask no witness, so the earlier witnesses must guard it.

- The first try had them witness that entry with no timer. It can't be retracted, since they halt on a metalog that lacks a place they have synced. 2 of 4,000 seeds killed storage just then, and no command got through.
- A panel that the state derives at the upgrade was dropped unbuilt: the sequencers can lose the upgrade too.
- **Now the panel commits at once, and no cut follows it until enough earlier witnesses have synced its place.** Any leader can tell whether that is still owed, since then no record has been ordered under the panel.

A new or restored cluster has nothing to hand over, and names its panel before its first term begins.

## Sequencers that outlive a restore
Sequencers used to dial no storage node, so restored storage heard only those in its file. Now an old leader dialled its witnesses, took the line of its restored namesake, and its history halted them.

- Ignoring that history in the feed would leave the line with the wrong process. It would also end the halt that tells an operator that the file's own sequencers weren't restored.
- **So a storage loop turns away a sequencer's boot that its metalog doesn't name, and dials that name itself.** The check for twins then refuses the old process.
- It gives in after 3 s, because a witness whose file is out of date must still be reachable for an election. While it hears such a stranger, [a halt only starts it again](bugs/backups/sequencers-left-running-halt-a-restored-node.md).

The simulator has no two processes of one name, so `SequencerOfAnEarlierLife` tests this on real sockets.

## What the random runs found
They now let the sequencers' disks lie, stall some witnesses, and cut the power just after a cut. Half of the upgrading seeds begin at version 2.

- A command that waited for witnesses hid the cut behind it, so the leader resigned without retracting. It took two fixes.
- A removed sequencer was the first to take the witnesses' entries, which removed it. It then refused its vote to the others, whose logs still needed it. It now sends them those entries.
- A witness that restarted took its end from the metalog, without entries, so a loss of three entries stopped the cluster (1 of 9,000 seeds). The leader now sends it the earlier ones again.
- A story showed that an idle sequencer never wrote down that a smaller panel was committed, so an election still waited for the dead set.

Without the rule, 31 of the first 600 seeds fail, and in seed 45 two records have one number. With a wait of only 150 ms, seed 81 fails.

## What it gains on one machine
These are three runs each by turns on a quiet machine of 32 cores, with the commands of [Performance](../docs/performance.md#one-machine) (measured). Commit 52a095d2 also has other changes of its release.

| | 0.5.0 | 52a095d2 |
| --- | --- | --- |
| idle append, median | 1.33 to 1.43 ms | 1.18 to 1.29 ms |
| idle append, p99 | 1.9 to 2.1 ms | 1.9 to 2.3 ms |
| the peak, in steps/s | 1.20M to 1.26M | 1.21M to 1.23M |
| append at the peak, median | 14.8 to 15.5 ms | 14.3 to 14.8 ms |

The aim for the idle append was 0.75 times, and 0.87 misses it. [Traces](pacing-the-index.md#the-witnesses-share) put that down to six syncs at once on the machine's one disk. The product wasn't measured on separate machines.

## The models
`witnesses.pml` and `successors.pml` hold in CI's six searches, of 0.2M to 1.1M states, and fail without each of 14 rules. `--deep` has a fifteenth. Their bounds are two to four witnesses, two to four entries and one to three power cuts.
Twins, the handover and the rule for blank sets beyond f aren't modelled. An earlier model had three explicit sequencers, and held in 13.6M states. It also caught a real mistake: retracting before a term's first commit undoes a commit.

## How it meets the rest

| with | what happens |
| --- | --- |
| trims, holds, quotas, late attempts | They are entries like any other. A retracted command was never acknowledged, and its client repeats it. |
| erasures | Witnesses keep entries, which have only hashes of tags. |
| restores | A restore empties the panel. A witness's files name their history, so those of a host that was left out count as blank. |
| full disks | The files' room is reserved, and a refill leaves them. A full disk that copies on write couldn't sync an era, so no leader came to take a trim. A spare file now gives way for that. If a write fails, the witness is silent, and trims go on without it. |
| moves | A set prefers a newcomer to a replica that is down, so the panel has changed before the move ends. A removal waits for that. |

## What it gives up
- If a whole set dies just as all sequencers restart, nothing serves until it returns or is excused.
- If every set has lost more than f for good, the rebuilt shards take appends only once the dead nodes are removed. Before, that needed no operator. Letting the rebuild count as a removal was rejected: nodes that were only cut off could come back, and elect sequencers that have lost it.
- A number can still be reused if every sequencer loses it, one witness silently has an old disk, and the other that has it is late.
- A loss of more than about 7 kB of entries stops the cluster. So does one that ends in commands which were committed while no set answered, if a storage node has followed them.

## A later sweep, and the cost
Four of the 65,000 seeds from 7000000 failed at 2c862df1 (simulated). Seeds 7007096, 7050322 and 7058160 stopped, because [the witnesses' entries had a gap](bugs/ordering/witnesses-keep-entries-with-a-gap.md). In 7045075 a published entry doesn't continue the hash chain, after an election by all: [an emptied witness had counted](bugs/ordering/an-emptied-witness-counts-before-the-first-cut.md).

That commit ran by turns with f3eb1ba7 on 32 cores, with the commands of `docs/performance.md` (measured).

| five turns | f3eb1ba7 | 2c862df1 |
| --- | --- | --- |
| peak, in thousands of steps/s | 1,228; 1,241; 1,241; 1,237; 1,137 | 1,141; 1,213; 1,218; 1,177; 1,200 |
| an idle append's median, in ms | 1.48; 1.48; 1.48; 1.46; 1.80 | 1.52; 1.34; 1.51; 1.29; 1.38 |

So the peak is 0.97 times as high, and the idle append takes 0.93 times as long, where the aim was 0.75. Three earlier turns, on a host that stole much time, peaked at 1,186, 1,016 and 711 against 843, 813 and 728.

## The rules in detail, as of 0.6.0

1. The leader sends each entry to its quickest set when it sends it to its followers. The other sets get it a little later, or at once if that set is late. So a paused shard holds up no other.
2. A witness keeps the newest entries that it was sent: all that were uncommitted, and a few kilobytes of earlier ones. It takes none that would leave a gap, and the leader then sends them all. It needs no leader and no registration for that.
3. A cut, or a change of the panel or of the sequencers, is committed only when f+1 of any one set have synced an entry of the leader's term that is no earlier. The panel before that entry judges it, and no timer lifts the wait. Other entries wait in the same way only while a set answers.
4. After its pre-votes, the candidate of an election by all hears all but f of every set, in every panel from its commit index on. It takes the newest log that they keep. If that doesn't continue its own, it refuses to lead.
5. It then has f+1 of every set sync an *era* that is higher than any of theirs. Its term is that era times a billion, so sequencers that have lost terms use none twice.

- when: then
- a witness's disk is empty: It counts in an election only once the metalog has registered its boot. If more than f of a set are empty, the election hears the whole set.
- a set is silent, or its replicas move: The leader changes the panel.
- no set answers: The leader proposes no cut. If one is waiting, it steps down and *retracts* what it hasn't committed, so that the next leader can take commands.
- too few witnesses are left: Nothing waits for a node that has been removed, nor for one that is [excused](../docs/monitoring.md#no-sequencer-leads), until a leader has committed. All the other witnesses must then answer.

A new or restored cluster names its first panel before any cut. Until an upgraded one has its first, up to nine storage nodes sync only each cut's place, and halt on a metalog that lacks it. No cut follows the first panel until enough of them have synced its place.
