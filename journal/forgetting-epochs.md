# Bounding the epoch table

## The problem
The metalog's state kept 12 bytes for every epoch of every shard, so that any old disk could be judged. Every node holds
that state, and fetches it at boot. With 200 shards that each fail over ten times a day, it gains 9 MB a year (computed).

## Options
The first two were rejected on paper.

| option | verdict |
| --- | --- |
| drop the epochs below the trim point | A log's base lags the trim point, so a replica that is being rebuilt still gets batches of those epochs. It also bounds nothing in a log that is never trimmed. |
| drop those below every replica's reported base | An old disk brings a lower base back, and may then be the only source for a rebuild. |
| keep the newest 256 to 512, and let someone vouch for older batches | chosen |

An epoch that ordered nothing is dropped at once. That loses nothing: it ends where it began.

## Who vouches
A peer vouches for what it has settled. A replica's own log is harder: a quiet shard's checkpoint can be older than the
table, and after a power cut no peer has settled more. Dropping what can't be judged would then lose acknowledged records
on every replica. But a log takes a batch only on top of live ones, and recovery keeps only a prefix. So the first batch of
the oldest known epoch, which is ordered, vouches for all before it.

Two more places would have read "forgotten" as "dead". A failover during a boot would have truncated the batches loaded so
far, so those that came ordered now stay. And hints would have called an attempt of that epoch given up, so they now say
that they don't know. To an engine a forgotten claim is dead, which only makes it ask again.

Two thirds of the simulator's seeds keep only 2 to 4 epochs. The stories are `OldEpochs.*`.
