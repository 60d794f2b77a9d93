# Witnesses that stop no sound shard, and lose no confirmed command

## The problem
Since 0.6.0 every cut needs [the panel of witnesses](panel-of-witnesses.md). Testers then stopped sound shards in seven ways, and lost a confirmed trim. The random runs had found none of them. They drew at most 9 storage nodes for f = 2, stalled a disk for half a second at most, let a full disk allocate what a file had, and lost the sequencers' entries only after a cut.

## Four rules

### A command is confirmed only once a set has it
| option | verdict |
| --- | --- |
| Commit no command without witnesses. | A trim couldn't free disks so full that the witnesses fail, and no dead witness could be removed. |
| Correct the promise. | It is still a loss. |
| **Commit it as before, and answer `unavailable`, with an unknown outcome, until f+1 of a set have it.** | It costs nothing while a set answers, since the commit waits for them anyway. |

That holds for trims, quotas, erasures and `upgrade finalize`. A change of members is still confirmed without witnesses, since it is the way out when they are dead. Sequencers that all lose it lose no record, and `status` shows the old members.

### The panel's sets share as little as possible, and it keeps two
The old choice went by nodes, stopped at nine, and always began with the same shards. Now each next set is the one with the fewest loops, then nodes, then domains in common with those before it, among the shards that aren't known to be down.

No rule can give a cluster of two groups both of these: a group goes on alone after a restart of all sequencers, and a group that is back goes on while the other is away. If A may commit alone, an election by all must hear A. 0.6.0 chose the first, by dropping a silent set. But an excuse ends the wait of an election, and nothing ends the other wait, so the last two sets now stay.

- Preferring the sets that are already named was dropped unbuilt. That choice depends on its own result, and so might never settle.
- In a move, the first try put a spread over domains before "no newcomer". `NewDomains.StopNoAppendIfTheyAreLostBeforeThat` failed: the sets then rested on two empty newcomers that the shard itself could do without. Now domains decide only among equals.

### A slow witness says that it is alive
| option | verdict |
| --- | --- |
| Timeouts that follow the measured time of a write. | A new leader has measured nothing, and disks turn slow at once. |
| Double the wait with each fruitless term. | The lead still goes round several times, and followers forget the count. |
| **A witness that has been writing for 50 ms answers each request with "still writing".** | No timer of the leader includes a sync. |

That answer is a `Kept` with an end that no log has. A leader of 0.6.0 ignores it, and its relays pass it on, so it needs no cluster version. A witness whose last try failed doesn't say it, or a cut that outgrows full disks would block every trim. It stops after a minute of one write, or no command could replace nodes whose disks hang for good. That is the one fixed time that is left. A disk that hangs while another set works is told by counting that set's writes.

The new random runs then showed the same mistake in [the failover](bugs/ordering/slow-disks-chase-the-primaries-round.md).

### A file has its record twice, and is made anew when it fails
A witness whose newest file was damaged offered the older one as if that were all. A story showed a committed cut replaced by another entry in that way, so its numbers were free again. A torn write must not make it blank, since a power cut may tear every witness's write while one node stays down.

| option | verdict |
| --- | --- |
| Write both files in turn before answering. | Each append would wait for one more sync. |
| A checksum for each sector, which tells a tear from damage. | It needs a new format, and damage leaves the witness blank. |
| A small seal with the generation. | A seal that is newer than the body may come from either. |
| **The same record twice in one write, and a look at the front.** | 0.6.0 reads it as before. Damage to a sector leaves a copy. A tear leaves the format at the front, so a file without that is lost, and the witness is blank. |

A write is usually 16 KiB in place of 8, and a loop reserves 96 KiB in place of 48. What remains is a file with two separate damages, one in each copy and none at its front, and one that 0.6.0 wrote last.

A file that is missing, lost, or fails a write is replaced by a rename. That needs no registration, since the witness has its whole record in memory, and a crash leaves the old file or the new. One that can't be read is given up only after the registration, as before.

## How it meets the rest

| with | what happens |
| --- | --- |
| trims, holds, quotas, late attempts | An unconfirmed command has taken effect or not, as after any timeout. Its repeat is confirmed by an entry of its own. |
| erasures | None is answered, and no further one is proposed, until the last is witnessed. |
| restores, upgrades | Without a panel nothing changes. No message or file has a new layout. A new leader may change the panel at once. |
| full disks | A boot reserves room only if it can. Making a file anew takes room, which the spare file gives. |
| slow disks | Commands wait for slow witnesses as cuts do. |
| 600 engines, thousands of shards | Engines take no part. A review goes through the shards once, and chooses again only if the candidates have changed. |

## The random runs and the model
With the confirmation's rule taken out, seeds 33 and 102 of the first 103 read a record after its trim. With a panel of nine nodes again, seeds 47 and 717 of the first 720 freeze a sound shard. Both are simulated, at bf0b2984.

Four of the 4,000 seeds from 83000000 then failed, since [other entries crowded the cuts out](bugs/ordering/other-entries-crowd-cuts-out-on-slow-disks.md). With that fixed they pass, and so do the 3,000 from 91000000.

`witnesses.pml` has the confirmations, and a witness that falls back to an older record. It fails without either rule, and holds with them in CI's searches and in one of 14.1M states. The choice of sets and the timers aren't modelled, since safety doesn't depend on them.

## Large cuts
- **On disks that stay full,** a cut of all 4,096 shards was witnessed, since an earlier change of primaries had grown the files to 64 KiB or more. With the files cut down to 24 KiB it wasn't. The leader retracted it after a second, and the next leader took the trim first (simulated, one seed each). That story took 15 to 25 s, and wasn't kept.
- **A witness still keeps only about 7 kB of committed entries,** which with thousands of busy shards is less than one cut. If all sequencers lose two such cuts, the cluster stops and says why, and nothing is wrong (reasoned). Keeping 200 such cuts, as it does small ones, would mean megabytes in each write. That needs a file that is appended to, and so a new format.

## What it costs
0e24cbe9 ran by turns with 1068a606, four times each, on 32 virtual cores that had no other work (measured). It has all of the release's fixes so far, [the samples of holds](what-a-hold-owes.md) among them, and none was timed alone. The commands are those of `docs/performance.md`, but the held run had 6 s of warm-up and 6 s of load. No call failed, and no answer was wrong.

| | 1068a606 | 0e24cbe9 |
| --- | --- | --- |
| idle: the appends' median, in ms | 1.72; 1.92; 1.93; 1.97 | 2.10; 2.00; 1.97; 1.98 |
| the peak, in thousands of steps/s | 997; 958; 868; 894 | 986; 974; 909; 915 |
| its busiest loop | 72 to 76% | 70 to 73% |
| held, in thousands of steps/s | 249; 299; 242; 251 | 248; 287; 247; 262 |
| its server CPU for a step, in µs | 34.5; 31.5; 33.2; 32.0 | 36.4; 32.1; 33.0; 36.5 |
| its appends' p99, in ms | 373; 226; 264; 357 | 570; 172; 377; 415 |

The rates are level. An idle append was slower in each pair, by 3% between the medians, probably since a witness now writes its record twice. A held step's CPU and p99 were higher in three pairs of four, which these short runs can't tell from noise. The disk's rate wasn't recorded.
