# Nothing goes before a peer has read its own copy

## The problem
A loop gave data up once the leader knew of [healthy replicas](destroying-nothing.md). But a replica is healthy until someone finds its bad blocks, and the scrub takes hours.
So with more than f replicas damaged, a loop could delete the last sound copy of a record. [The check of a log's end](read-only-boot.md#a-peers-word-must-cover-its-blocks) had closed one such path. A case and a second reading showed the rest.

| where | what went |
| --- | --- |
| a damaged anchor | the folder (the case `damaged-anchor-trusts-an-unscrubbed-peer`) |
| a full loop that refills | the folder |
| a file that can't be read | that file, and a segment before it had been fetched again |
| a boot whose log reaches its anchor | all behind a bad block, of which peers read only one segment's worth |
| a replica whose peers have trimmed what it lacks | its log, with held records that the peers have only in their held files |
| a shard without its index, with missed erasures, or in a folder that may be another's | its markers, or all of it |

## Options
Only the last was built.

| option | why not, or why |
| --- | --- |
| Set the old files aside, and delete them once the refill has ended. | It also survives a peer that dies during the refill. But a full loop has no room for both, nor has any loop that is over half full. And two logs would have to be open for the records to come back by themselves. |
| Open every folder read-only, and discard in memory until the check of the log's end passes. | A folder without its anchor may be of another history, so it can serve nothing anyway. The index, the held files and the anchor would each need a read-only mode too. |
| Make the peer's reading a service of its own, which each of those places asks. | One class asks and one reads. A caller names only the range of offsets that is to go. |

For a range that begins below the peer's log, the peer also reads its markers and its held file. A given-up segment needs no question, since it stays under another name until it is whole again.
A moved replica was thought to need none either, [but it does](bugs/operations/move-removes-the-last-sound-copy.md).

A full loop and a laggard ask while they still serve. So a peer that meets a bad block mends it from the very copy that was about to go, and nobody waits for an operator.
One reader is enough, even where f+1 copies are counted: an unread copy that is bad is itself one of the f failures.

## Wrong guesses
- The first version read through the block cache, as a pull does. But the newest 256 MiB are always in memory, so a peer vouched for blocks that its next restart would have found bad.
  Now the scrub's own job reads them, off the loop, and once for all the shards that share a segment.
- The bound of one segment's worth was there so that a laggard wouldn't wait for a long read. It assumed that an anchor is at most a segment old, which nothing ensures. The laggard has to pull the same bytes anyway, and that takes longer.

## What it costs
A loop that was away is read-only until a peer has read what it missed. A refill begins one reading of the peers' logs later.
If no peer has a sound copy, a loop with a damaged anchor or an unreadable segment waits for an operator, who deletes the anchor or puts the segment back.

A reading says what a disk had at that moment. A block that is still filling, and so at most ten minutes old, is read only at a boot.

## Tests
The stories are `LastSoundCopy` and `FullLaggardWithoutAScrub`. The random step that ruins segments on all replicas now often damages one anchor too.
