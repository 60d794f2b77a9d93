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

Batches that nobody vouches for are dropped only once a peer has read its own copy back, since [they may be the last one](bugs/ordering/stale-replica-hides-the-last-copy.md).

Two thirds of the simulator's seeds keep only 2 to 4 epochs. The stories are `OldEpochs.*`.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Failover and catching up
When an epoch ends, each replica drops the batches beyond the end of their own epoch. A replica that lacks
entries, for whatever reason, pulls them from a peer, 512 KiB at a time, and from a follower if it has far to
go. It stops once the primary's stream is whole again, and waits longer for a peer whose round trip is long. A damaged batch is pulled the same way and rewritten in place. Until then, fetches that need it are sent
elsewhere.

The metalog compacts a shard's oldest epochs, and then can't tell which of their batches were ordered. A replica takes those from a peer that has
settled them. It trusts those of its own log if that also has the first batch of the oldest known epoch, since a log
takes a batch only on top of live ones. Otherwise it drops them: the replicas that hold that batch have all before it.

A loop deletes a shard that the metalog places elsewhere only if its folder names it as the owner, and its
anchor fits the metalog. A folder that lacks either file is adopted if all its shards are placed here. Otherwise the loop stays silent until
the leader says that those shards have all their replicas elsewhere.

At boot a loop registers with the metalog, starts from its last checkpoint, and reads the log from there.
If the index is lost and the log is whole, it indexes the log again. If its peers have deleted what it lacks,
it copies one peer's markers and held file, and then that peer's log. It does the same if the index is lost after a trim, since
only the index has the markers. A shard's only replica can't, so it halts and leaves its log alone.
