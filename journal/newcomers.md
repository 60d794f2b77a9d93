# Newcomers and the rule on domains

## The problem
While a replica moves, a cut counts at most f copies in one failure domain, if the shard has enough domains. "Enough" counted every listed replica. So adding empty replicas in new domains switched the rule on, and
[stopped appends](bugs/operations/new-domain-stops-appends-until-copied.md) until one of them had copied the whole log.

## The design
The metalog lists each shard's *newcomers*. A replica becomes one when it is added, and the leader ends that with a `CaughtUp` entry when it first finds the replica healthy. Only the other replicas decide whether the rule applies.
The list is in the snapshot, so it outlasts elections and restarts.

A removal could now switch the rule off: a lost replica goes while its successor is still empty, and another domain has two. So the mover keeps a replica that stands for its domain until the successor has caught up.

Failover's five counts, the leader's check of whom it hears, and the mover's count of full copies all call `is_quorum` now. They used to count plain replicas.

## Options
These were weighed, and not built.

| option | why not |
| --- | --- |
| Count the replicas that are healthy now. | A replica that lags or dies would switch the rule off just when it matters. |
| Remember newcomers in the leader's memory. | The next leader can't tell a dead newcomer from a dead old replica. |
| Let the order of the list say who is new. | It needs no format, but removals would have to reorder the list, which older leaders don't do. |

## The cost
Each round of moves takes a few more entries. Until an upgrade is finalized no newcomers are listed, and the old rule holds.

## The rules in detail, as of 0.6.0

To move a replica, the leader adds the new one, waits until it has caught up, and then removes the old one and starts an epoch. It keeps no plan, so a new leader carries on from the metalog alone.
Growth and drains move up to a quarter of the shards at once, and repairs all of them. While a replica moves within its domain, that domain has one more, but counts for at most f in a cut.
That limit applies only if the shard has enough domains without its *newcomers*, the replicas that have never caught up. The metalog lists those. They count as no copy, so their boots need not guard what they have. Cuts, failover, moves and `status` all take this rule from `quorum.h`.
A replica that stays first reads its whole copy from its disk, so that unnoticed damage is mended while the old replica is still there. Just before that one is removed, cuts stop counting it, so that the others hold everything that is ordered, even if they are slower.

Storage loops report their room and their replicas' sizes. A copy begins only where it leaves a tenth of the room free, or, for a draining node, where it fits at all. A newcomer that fills its loop all the same is dropped.

Primaries and replicas are balanced by their shards' rates of appends. A shard counts as heavier only after it has clearly been so for five seconds, or for five minutes where replicas would move. Reads aren't measured.
