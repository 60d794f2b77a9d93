# One or two sequencers need the consent of every storage node

## The problem
A cluster that began with one sequencer can grow to three. If the first then comes back with a disk from before that, it reads from that disk that it is the only one, and may elect itself.
Release 0.3.0 had it ask f+1 replicas of a shard first. But the old disk also names nodes that were removed since, which have never heard of the growth and are not among the f that may fail.
One old replica and one removed node gave that consent, and on real processes the log forked and gave numbers out twice.

## Options
| option | result |
| --- | --- |
| Don't count empty loops, and ask all the file's nodes if the file names more sequencers. | Released in 0.3.0, after a find each. A snapshot of a whole host has the old file too. |
| A new identity at each growth. | Rejected on paper. The old hosts, their engine and an HTTP caller never hear of it. |
| Forbid growth, as TigerBeetle does, and grow by a restore. | Rejected on paper. The same old hosts would still serve the old log. |
| Ask every storage loop that the metalog names. | Chosen. It had been rejected before, since a cluster with a dead node could then neither start nor replace that node. |

`metalog member excuse` answers that objection. Whether a silent node is dead or has moved on with a newer cluster is the one fact that no protocol can learn, and an operator knows it. These rules keep a careless excuse from doing harm:

- It is kept in memory, so no snapshot brings it back.
- It ends when a leader commits, and is ignored while one leads. The first plan was to keep it for a boot. But one of two sequencers may run for months, and would have used it in a much later election.
- It never overrules a loop that has seen a newer metalog.
- The command refuses a file with three sequencers, since a sequencer that asks for an excuse then has an old disk.

Two candidates get the last consent at the same moment, and split the vote. When each new term asked again, a simulated pair had no leader a second after an excuse. So a candidate keeps its consent until it leads or follows.

An empty loop counts while the log has no record. Otherwise a new cluster that is killed before its loops have saved their anchors would need an operator. It also counts if [the metalog has never used it](bugs/operations/added-node-keeps-a-lone-sequencer-from-leading.md).

`models/consent.pml` searches every order of a replacement, a growth and old or emptied disks. It fails with f+1 in place of all, if empty loops count, or if an excuse is stored.

## What it costs, and the limit
Such a cluster no longer restarts unattended while a storage node is gone. In a prototype without the command, 10 of 1,863 simulated runs stopped for that reason. The simulator's operator now does what the health check says.

If the sequencer and every storage node of that time all start again as they once were, that is a copy of the cluster, and counts as a restore.
