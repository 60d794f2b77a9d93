# Emptying a removed node, as the README advises, lets the log fork

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** 1, 2 and 3, with one old sequencer of three and one old replica of three.

**Harm.** 30 was acknowledged. Then the tail is 10, an append is acknowledged as 11, and a sound storage node halts.

**Not the known issue.** That needs replicas "that have old disks or were removed while down". Here storage1 was up, recorded the growth, and was replaced alive.
With its folder kept it refuses consent (the control). The README's way to avoid the fork, "Empty a removed node's folder", is what causes it.
Nor does the advice help in the known case: with storage1 removed while down and then emptied, it forks too (1 of 1, and on a4a6fed).

**How often.** 2 of 2. The control is right.

**Cause.** src/server/sequencer/raft/consent.cc:28-36: `Seen` of an empty loop passes `tip_.has(...)` and counts toward the f+1. An emptied node is taken for one of the f
that may fail, but a removed one is none of today's replicas. An empty loop's consent is needed only for a founding (`tip_.index() == 0`), or a restore.

**Previous release.** a4a6fed forks too (1 of 1).

**Fix.** Loops whose disks are empty don't count toward the f+1, except at a founding. So that a shard with two replicas still restarts beside an emptied one, the word of all its replicas is enough too. What that leaves is [another bug](old-hosts-with-a-removed-replica-fork-the-log.md).

**Cost.** A cluster with one or two sequencers doesn't restart while one replica of each shard is empty and another is down, which is more than f (reasoned).

**Test.** `OneSequencer.TheWordOfAnOldReplicaAndAnEmptyOneIsNotEnough`, and the case of this name.
