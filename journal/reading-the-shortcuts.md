# A second reading of the shortcuts

The speed work of 0.4.0 added shortcuts to the paths that keep the promises. A model that wrote none of them read each against the full path, where it meets
trims, holds, releases, erasures, forgetting, failovers, old hashes and quotas. The verdicts in the table come from reading alone, and are model-labelled.

## The one find: a domain that acknowledges alone

Growth moves all of a shard's replicas in one round, so with three domains the shard has two replicas in each for a while. The mover chose one old replica to remove,
and if that one's successor was still copying, it removed none. The other domains then kept two replicas in step for as long as the slowest copy took.
A cut counts replicas and not domains, so one domain could acknowledge an append alone, and lose it. Draining three nodes together did the same.

In the simulator, five of the six stories `GrowingDomains` got such an acknowledgement. The mover now passes over a replica that is still needed, and removes one whose domain has two in step.

That left the moments between a newcomer's catching up and the removal, and a move during which another domain's replica is down, so that no replica can be spared.
The story `AMovingReplicaAndItsSuccessorAreNoQuorum` showed the second. So while a shard has more replicas than usual, a cut now counts at most f in each domain, and so does the status.
That ends the family, and the mover's change only shortens the time with extra copies. A shard with too few domains counts replicas as before, or it would stall whenever one of them is down.

## What held

| shortcut | suspicion | why it holds |
| --- | --- | --- |
| the usual append | It skips the window of IDs, the quota or an old hash's check. | A date below the lost IDs, a full quota, a forgeable hash, a pending command and a condition below the trim point all take the full ruling. |
| the cache of last numbers | A late link or a dropped shard leaves an old number. | A number enters only if it is surely the tag's newest, and each use of the cache has a new key. |
| the batch of fetches | The reused reply keeps a field, or a replica that had no turn claims the newest cut. | Each answer sets every field that another may have set, and only a replica that has settled all that is ordered follows the tail. |
| a follower without a turn | A waiting fetch or a report is missed. | A waiting fetch keeps the replica in every turn, and a sync always marks it for the next report. |
| keys from the engine | An engine that lacks the metalog hashes an old cluster's tag in the new way. The primary's cheap check would pass that key. | It hashes only once it knows the founding. |
| the pass over held tags | A scanned page lacks a later hold, or the filter hides a stored tag. | A tag with unwritten postings or a command is looked up again, and every stored tag enters the filter. |
| loading live records at a boot | Erased data comes back. | The file has only places. Reads check the erasures until a purge ends, and its end drops both the copies and a load in flight. |
| links through an engine | A client sends one. | A client's messages are only ever taken as requests. |
