# A paused shard that stalls other shards' reads

The cause is known, and the remedy is designed and modelled. **It is not built.**

## The problem
With one shard of 200 paused for 2 s at 2M steps a second, other work's read p99 rose from 85 to 998 ms (measured on real machines, one run). Its appends didn't move.
A paused home orders nothing, so its open links were meant to delay no read.

## The cause
A link's replica answers a read of its tag only up to the point at which it knows that the record is not ordered. It learns that from the hints of *all*
the home's ordered entries, linked or not. Only the primary sends those, once, in its next frame to its relay. A cut doesn't wait for them: two followers' reports make it.

So a primary can pause when a batch has left for its followers, and its hints still wait for their frame. The batch is then ordered, and any of its entries might
be the record of any open link. The links can only ask the home, which is paused. Every strong read of their tags waits until it resumes.

Simulated: 27 storage nodes, 9 shards, a round trip of 8 ms, and 6,300 steps a second. Shard 0 has its own three nodes, and gets 200 further appends a second. It is paused for 1 s, and
tags on other shards are read meanwhile. Each case had 40 seeds.

| the pause; the further appends | ordered entries whose hints never left | seeds | longest read of a shared tag, ms | of another tag, ms |
| --- | --- | --- | --- | --- |
| all three at once; with links | none | 40 | 44–53 | 34–38 |
| the primary 10 ms earlier; with links | none | 32 | 44–52 | 34–38 |
| the same | 1 or 2 | **8** | **1,034–1,121** | 35–37 |
| the same; without links to those tags | none | 32 | 33–40 | 33–40 |
| the same | 1 to 3 | 8 | 35–38 | 35–38 |

So it takes both an open link and a missing hint, and the two together stalled every time. Processes on three machines never pause at once, and under the real load a frame gathers for
longer. There a home has about 20 open links, and they go to the busiest tags. That would block about 3% of all reads (computed), which fits the p99. The real run has no trace, so
that this was its cause is inferred.

My first try paused all three nodes together, and showed nothing.

**The story**, which fails today, with two shards on six nodes:
1. Drop `LinkAdded`, and start an append to shard 0 with a tag on shard 1. Its link stays open.
2. Drop `HintsUp` from shard 0's primary, and all `TellOutcome`. Append a plain record to shard 0.
3. Pause shard 0's replicas. Append to another tag on shard 1, and read the latest record of the linked tag.

The read times out after 20 s. The new epoch that shard 0 gets after 3 s doesn't help, since the unknown entry is ordered. If the hints aren't dropped, it takes under 1 ms.

## Options
| option | verdict |
| --- | --- |
| skip a link that is undecided | Wrong: its record may be ordered, and a read must see it. |
| the primary sends hints before the batch | It narrows the gap, but a relay that is lost with them opens it again. |
| every replica sends the attempts with its report | The leader then has them for all that it cuts, and no stored format changes. But the way down still loses them: to a new leader, a change of relay or a restart. It is the cheap half of the next. |
| **the cut names the linked records** | Chosen. What a node needs to judge a link arrives with the cut itself, or with a snapshot. |

[Freeing space while a shard is down](dead-shards.md) rejected a point for each shard in the metalog, since one link that waits for a dead home would hold it. That was a point among
*links*. The count below is among *ordered records*, and an undecided link holds nothing.

## The design
A *completion* says that an attempt's record is ordered: the attempt, the link's shard, and the record's number and time. The last column is the macro in `models/outcomes.pml`,
which fails without that rule.

| who | rule | `WITHOUT_` |
| --- | --- | --- |
| a home's replica | Its report lists the linked records from the ordered length that it knows up to its durable length. So any one report is enough for a cut. If the list is too long, it reports a shorter durable length. | `WHOLE_REPORTS` |
| the leader | A cut's advance carries the completions in its own range, from the report that it is made of. | `SKIPPING_THE_ORDERED` |
| the state | It keeps a queue of completions for each link's shard, in snapshots too. | |
| a link's primary | It logs numbered outcomes only from that queue, and in its order. | `LOGGING_IN_ORDER` |
| the state | A shard's extent counts those entries, as it counts numbered records. The cut that orders one drops its completion, and no earlier cut does. | `COUNTING_OUTCOMES`, `AWAITING_THE_LOG` |
| a link's replica | It copies a completion to its link. | `REMEMBERING` |
| | Once it has settled all that is ordered, a link without a number has none up to the tail. Before that, the completion may have been dropped for an entry that it lacks. | `CATCHING_UP` |
| | After a restart it knows that of no open link, since a checkpoint doesn't have their numbers. | `DOUBT_AFTER_A_RESTART` |
| a home's primary | It logs its *floor*: every attempt below it has its record earlier in the log, or never will. The extent carries the floor to the state. A new epoch ends all attempts. | `THE_FLOOR`, `LOGGING_THE_FLOOR` |
| a link's primary | It gives a link up if its attempt is below the floor and the queue doesn't have it. That also closes a copy that arrives after the first link was closed. | `LOOKING_FIRST` |

A read then needs only its own shard and the metalog. The model has two attempts, two links, a new epoch in each shard and a restart, in 2.2M states, or 20M with three links. It checks that reads
are exact with no message from the home, and that at rest every link is closed and every queue is empty. It leaves out trims, erasures, conditions, batches and the upgrade.

I first meant reports to name the attempts that were given up, as they name records. But a link may arrive after any such news has been dropped, so the floor is needed anyway.

## For whoever builds it
- **What goes:** the hints of attempts, the keeping of new outcomes at their homes, and each link's own `not_through`, which becomes one number for each replica. A hot tag's links then need no walk at each cut.
- **Keep the message that gives an attempt up**, since a rival condition waits for it. If it is lost, the floor decides. An attempt that waits for a paused shard holds the floor, so every attempt
  needs a longest life. Today only one with an ordered link has that.
- **A conditional append still waits** for a paused home's open link on its tag, until that home's epoch ends. Its record might yet be ordered first.
- **Bytes.** At about 6 bytes each, completions add 0.25 MB/s to the cuts at 2M steps a second, and 1.2 at 10M (computed). Engines have no use for them, so an entry's hash should cover
  only a digest of that part, and relays should leave it out.
- **Late copies.** A link must still be refused if it is older than an erasure or a restore, and ordered in an earlier cut than its record.
- **The queues are bounded.** A paused shard takes no new links, so its queue grows only by those that it had ordered.
- **Old data.** Released versions' logs may have open links whose records were ordered without completions. So an entry of the metalog makes the switch, with a new epoch for every shard. Links of earlier
  epochs ask their homes as today, and their outcomes have the old kind of entry, which isn't counted. The questions and the kept outcomes therefore stay, for those links alone. Fixtures must have such a link first.
- **Formats that change:** the cut, the snapshot, the extent in checkpoints and backups, and two kinds of log entry.
