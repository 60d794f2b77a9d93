# A copy begins only where it fits

## The problem
The leader gave a replica to any loop that wasn't full yet. With four nodes at 81%, [a rebuild](bugs/disks/rebuild-without-room-stops-every-shard.md) or [a drain](bugs/operations/ended-drain-leaves-nodes-full-for-good.md) filled the three others, and stopped every shard.

## The design
Five times a second, each loop tells the leader its room and each replica's bytes. The leader sets aside what every copy under way still lacks. Loops whose limit is their common disk count together.

- A rebuild, or a move for balance, must leave a tenth of the taker's room free. Otherwise the shard stays under-replicated until a node is added or a trim frees room.
- A drain or removal is refused unless all its replicas fit in that way.
- A drain that has begun may use the last tenth, if no other loop can take the shard. `member replace` begins one without the check, so a node at 95% can be replaced by one of its size.
- A newcomer whose loop is full for five seconds all the same is dropped, unless it alone stands for a failure domain.

Exact sizes need every segment's table, which only loops that were full or had a retention by size used to load. Now a loop does so once it is a quarter full. Before that, it divides its bytes by the shards' numbers of entries.
Markers are divided by the trimmed entries, and [each replica counts its own held file](bugs/lifetime/held-records-stop-a-rebuild-that-fits.md). The rest of the index isn't counted, and falls in the margin.

## Options
These were weighed, and not built.

| option | why not |
| --- | --- |
| The loop pauses a copy near its capacity. | It needs no message, but the useless part of the copy still takes most of the free room. |
| Only drop copies that have filled their loop. | Every shard stops first, and then the copy begins again. |
| No margin. | A rebuild to 99% stops the shards with the next appends. |
| A margin of half the peers' free room. | It shrinks with each copy, as the peers fill too. |

## The cost
A shard may now stay under-replicated although a copy would just fit. Until an upgrade is finalized no loop tells its room, and nothing is checked.
