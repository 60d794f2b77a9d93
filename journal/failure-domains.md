# An absent failure domain keeps its replicas

## The problem
With six storage nodes in three domains, one domain stayed away beyond `rebuild_after`. Its replicas were rebuilt in the other two. On its return `status` said "Healthy", though 15 to 18 of 18 shards had two replicas
in one domain, and stopping the next domain stalled 10 of them. They went back one at a time, 12 in 29 s (all measured, on 0.3.0). Domains were only a preference of the placement.

## The rule
Each shard has a limit for its replicas in one domain, and replicas beyond it don't count toward the shard's number. That one count, `Mover::count_spread`, gives the rest:

- A newcomer that wouldn't raise the count isn't added, and a replica whose removal would lower it below the wanted number isn't removed.
- A crowded shard lacks a replica, so it is repaired as such shards are, two at a time for each receiving loop.
- It is under-replicated, so `--check` and the alert know of it, also in an older command line.

The limit is f, or the least at which the members that aren't draining can hold the shard.

## Options
These were weighed, and not built.

| option | why not |
| --- | --- |
| Make an extra copy in a surviving domain, and keep the absent replica too. | Two replicas of one domain could then acknowledge a record alone. It would also put half as much again on the survivors' disks, a minute into every rack's maintenance. |
| No limit if the domains are too few. | With two domains, an outage would put all three replicas in one, and drop the other's copies. With a limit of two, a shard that has one replica left still gets a second, and serves again. |
| Count only the domains that are up. | That is the old behaviour. |

## The cost
A domain that is gone for good leaves its shards with two replicas until an operator replaces or removes its nodes, unless there is a fourth domain. So does a full node that is alone in its domain.
While a replica moves within a domain, that domain has both the old and the new one for a moment.

## Tests
With 300,000 records, the same outage on real processes stalled 8 of 18 shards on 0.3.0, and none now (measured once, on a busy machine).
The stories are in `domains_test.cc`. A fifth of the random runs now share domains, and the watcher fails any entry that crowds a shard needlessly.
