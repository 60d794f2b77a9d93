# Freeing space while a shard is down

## The problem
A link learned its record's number by asking the home shard, which looked the record up. So no record could be deleted until every shard had closed its
links, and a second entry of the metalog said when that was. With all replicas of one shard down it never came, and every disk filled. A first fix let the
leader pass over a shard that had last reported no open link, but under load a shard always has some.

The number matters even for a trimmed record. It is the tag's marker, which conditions compare with, and a held tag keeps the link's copy.

## Options
All but the last were rejected on paper.

| option | verdict |
| --- | --- |
| keep the part of the log that the dead shard's links point into | Logs are freed from the front, and one loop's shards share segments. |
| the leader collects the numbers from the homes, and commits them | Backups and new replicas would get them for free. But a group's shards die together and have links to each other, so each shard would need its own trim point. Every engine would hold the table too. |
| each shard's "closed up to here" goes in the metalog, and homes keep what is newer | One link that waits for a dead home holds that point, and all other homes' lists grow without bound. |
| a marker in the index for each attempt | It has no time, and a forgetting voids it. |
| homes keep the numbers, and ask each shard about their own links | chosen |

With that, nothing waits for another shard, so the second entry and the reports' two fields went. A question about a fate no longer reads the disk.
The cost is 48 bytes of memory for each linked append and shard, until that shard's turn to be asked: one in each 100 ms, or for each 32 appends.
With 200 shards a round takes over 10 s, and each checkpoint would write 2 MB of them (computed). So an answer also has a point for all homes, which the loop's replicas share.
At first every replica asked every shard at once. With 60 shards that raised p99 from 25 to 90 ms every 3 s, which two seeds of `Strain` found (simulated).

A checkpoint of 0.2.0 has no such list. Its replica looks in the log as before, and frees nothing until every shard has said that those links are closed.

## The other half
I first saw only the dead shard's own links. But live shards have links whose home it is, and links of appends that wait for it. Each pins its shard's log.
A new epoch settles the first kind, and an attempt that stands still is given up. The epoch first ended after 1 s, which a story of a shard that is paused
for 2 s rightly took for a needless failover.

A link stays open if its shard has lost the hints of the dead home's last entries. Freeing the log past it would mean moving a link whose record may already have a
number, which reads, holds and landmarks all assume never happens. That wasn't built.

## Checks
`models/links.pml` had 1.9M states, and failed without each of six rules. It went when [the outcomes moved to the metalog](outcomes-in-the-metalog.md). The `DeadShard` stories cover each case above. Three random runs in ten with several shards now kill a whole
shard amid linked appends and trim, and every run requires that all kept fates are dropped in the end.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Trim
A trim hides records at once. A replica waits until its own links from before the trim are closed.
Then it copies what is held, moves its log's base up to the newest *truncation point* that has only trimmed records
below it, and frees those segments after its next checkpoint. Truncation points lie at most 1/64 of the log apart.

So a shard that is down keeps no other from freeing space:

| a link | |
| --- | --- |
| in the dead shard | Its home keeps the outcome. The dead shard takes no new links, so those don't grow. |
| whose home is the dead shard | A shard that has lacked f+1 replicas for 3 s gets a new epoch, which gives up its attempts. |
| whose append waits for a link in the dead shard | An attempt that stands still for 5 s is given up, and the engine sends the append again. |

One case must wait: a link whose home has no replica left, in a shard that lacks the hints of that home's last entries, as after a power cut of both.
Only the home's disks have its outcome, so the link's loops free nothing newer until one of them is back.

The index keeps each tag's newest trimmed number as its marker. A *forgetting* names the tail at that moment
and a trim point, and voids the markers of the tags that then had no record at or above that point.
