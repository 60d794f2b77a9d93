# The outcomes of links in the metalog

Links used to learn their records' numbers from hints, and by asking their homes. That let a paused shard stall other shards' reads, and it was the limit of growth. Now the cuts name the linked records.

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

**The story**, which failed, with two shards on six nodes:
1. Drop `LinkAdded`, and start an append to shard 0 with a tag on shard 1. Its link stays open.
2. Drop `HintsUp` from shard 0's primary, and all `TellOutcome`. Append a plain record to shard 0.
3. Pause shard 0's replicas. Append to another tag on shard 1, and read the latest record of the linked tag.

The read times out after 20 s. The new epoch that shard 0 gets after 3 s doesn't help, since the unknown entry is ordered. If the hints aren't dropped, it takes under 1 ms.

## The cost
At 72 racks the cluster peaked at 6.8M steps a second, and at 10.9M without links (measured on real machines, one run each). Every storage loop took the hints of all attempts, and walked all its open links
at each cut. Late hints brought questions, which opened a connection between most pairs of loops. Nearly every read of a shared tag was fetched twice.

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
A *completion* says that an attempt's record is ordered, with its number and time. The last column is the macro in `models/outcomes.pml`, which fails without that rule.

| who | rule | `WITHOUT_` |
| --- | --- | --- |
| a home's replica | Its report lists the linked records from the ordered length that it knows up to its durable length. So any one report is enough for a cut. Past 4,096 links, it reports a shorter durable length. | `WHOLE_REPORTS` |
| the leader | A cut lists those of the report that it is made of. The entry's hash covers only their digest, so engines get it without them. | |
| the state | It keeps a queue of completions for each link's shard, in snapshots too. | |
| a link's replica | It takes completions only as far as its log has the links. | `HAVING_THE_LINKS` |
| | If the queue has lost some that it hasn't seen, it first settles all that is ordered. | `CATCHING_UP` |
| | After a restart it has seen none, since a checkpoint doesn't have the links' numbers. | `DOUBT_AFTER_A_RESTART` |
| | Its heartbeat says up to which number its links' outcomes are ordered. Every 100 ms an entry drops those completions. | `OPEN_LINKS` |
| a home's primary | When asked, it names the attempts that have ended. One whose record is pending has not. | `PENDING_RECORDS` |
| a link's primary | It gives such a link up once it has seen the completions as far as the home had, | `LATEST` |
| | or all of them, if the attempt's epoch has ended. | `THE_EPOCHS_END` |

The model has two attempts, two links, a new epoch in each shard and a restart, in 770,000 states. It checks that reads are exact, and that at rest every link is closed and the queue is empty.
It leaves out trims, erasures, conditions, batches and old data, which the stories and the random runs cover.

A replica keeps one number, up to which it knows its undecided links to have no record. A tag's summary is updated link by link, so neither a cut nor a fetch walks the open links.
A conditional append still waits for a paused home's open link on its tag, until that home's epoch ends, since its record might yet be ordered first.

### What the first design had, and this one doesn't
| first design | why it went |
| --- | --- |
| The extent counts the numbered outcomes, which must be logged in the queue's order. | Extents are in checkpoints, snapshots and backups. "Closed up to this number" is a fact that any replica can report. The queue is 100 ms longer for it. |
| The home logs a floor below which all attempts have ended. | No read waits for a link to be given up, so a question will do. The answer names ranges, so one attempt that waits holds up no other, and needs no longest life. |
| An entry makes the switch, with a new epoch for every shard. | Cuts have a new kind, so the state knows the last record that an old cut ordered. A link is old if its append began before that. |

So no format of a shard's log, a checkpoint or a backup changed. Old links still ask their homes, whose kept numbers now go when the metalog says that a shard has closed its old links.
`tests/fixtures/open_links` has such links from both released builds, and its test fails if they are taken for new ones.

## Results
With this and the changes below, 72 racks peaked at 10.8M (measured, one run). That build had [other gains](growth-on-real-machines.md) too. Repeated fetches fell from 1.4M to 0.26M a second, and the busiest loop's held fetches from 75,000 to 7,000.

This change alone, in `traffic_sim --racks 6 --rate 15000 --round-trip-us 6000 --fan-out 3 --gateways-from-relays 3 --packets 0 --bytes 0 --stalls 2`:

| | before | after |
| --- | --- | --- |
| `--several-tags 0.22 --shared-tags 1`, which puts 20,000 links a second on one tag: all storage loops' CPU, in seconds (measured with perf on a busy machine, three seeds) | 3.3, 3.5, 2.5 | 2.3, 1.9, 2.4 |
| `--several-tags 0.5`, 45,000 links a second: bytes to the leader, MB/s (simulated) | 2.3 | 7.8 |
| the same, to storage loops | 4.1 | 3.2 |
| the same, cuts to engines | 0.92 | 1.04 |

The leader pays. Each report repeats what its replica doesn't yet know to be ordered, which makes about 130 bytes for each link. Reports that list only what is new would save most of that, but they take different ways
and overtake each other, so a cut would wait for the slowest. The lists can't grow while cuts stall, since a record needs its links ordered first. Engines pay 12 bytes for a cut that has links, and the entries that close them.

What is left of a link's cost is in ordered maps, at both ends. I didn't replace them, since the busiest tag no longer sets the peak.

### The repeated fetches
My guess was that answers lagged behind late hints. But with outcomes in the metalog, about a third of the shared tags' reads were still repeated (simulated, `--several-tags 0.5`). Counting them by kind showed two causes.

| cause | change | answers that were too old, of about 30,000 |
| --- | --- | --- |
| A feed kept the tails of its last 64 fences, which was 49 ms at the real peak. A slower answer was judged by a later fence, so load brought more load. | It keeps 2,048. | 2,050, then 770 |
| Engines had 1,024 entries for busy tags, and needed two misses to know one. | They have 4,096, and one open link is enough. | 7,000, then 5,000, which are mostly each engine's first read of a tag |

I had meant to mark the answers to fetches that a relay has fenced, so that the engine would trust that fence. The first cause made that needless.

### Connections between storage loops
A link that rode was repeated directly after a time that went by the first hop alone. Now it waits for twice the slowest recent answer. A link to a new primary rides too, and so does the first question about attempts.
After the first of these changes, a loop at the real peak had 128 connections, against 215 before and 74 without links. The run had a failover each second, which is why I made the second, and that one isn't measured.

### An append that spans shards
It takes 2.3 times a plain one at 2M steps a second on 72 racks, and 2.7 times at the peak (measured). **The limit of 2.2 is missed.** It has two rounds, and two more hops that wait for their frames: from the home to a relay, and the cut's from a relay to the home.
Simulated at 48 racks, without and with 60 µs of CPU for each frame:

| option | median of a spanning append, ms | mean step, ms | |
| --- | --- | --- | --- |
| as it was | 26.0 and 51.4 | 23.9 and 61.5 | |
| a link takes the first frame that leaves for any relay | 25.9 and 50.3 | 23.9 and 61.1 | chosen |
| a cut counts as 32 messages, so its connection to a storage loop gets more frames | 26.4 and 47.5 | 24.6 and 55.5 | Not taken: it helps only where frames are dear, and costs elsewhere. It is worth a try on real machines. |

The home could write the record before its links are ordered, if the leader held it back until they are. But then a paused shard would hold up all that follows in the home's log.

## What went wrong
Boost 1.81's `devector` fails an assertion on some insertions in the middle, which one random run of 600 met. Two rules for lagging replicas had stories that passed without them, which their mutations showed.
