# Stalled witnesses missed a shortened metalog

**Found by:** a model, by reading [the witnesses' design](../../witnesses.md).

**How it shows:** Most witnesses are late for a cut, so the leader commits it without them. Then all nodes stop, and every sequencer loses that synced cut. The cluster goes on, and gives the cut's numbers out again.

**Cause:** The leader's wait for a witness has a limit. With more than 2f+1 storage nodes that is 150 ms, and a congested one isn't awaited at all.

**Fix:** [A panel of witnesses](../../panel-of-witnesses.md), from cluster version 3 on.

**Earlier attempts:** Two fixes were built on 3df49358 and run in the simulator. Neither was kept.

- The leader committed no cut until so many witnesses had synced it that too few others were left for a restart. 11 of the first 61 seeds within f then made no progress, seed 3 first. A commit is a prefix, so that wait also blocks every other entry.
- It waited so only for witnesses that still report. 300 seeds passed, but `Floods.MoreEnginesBuyATenantLittle` failed, and so did `Floods.SoDoesOneThatSharesItsEngineWithAFloodOfLinks`, whose quiet tenant took 178 ms against a limit of 150.
  It also leaves the loss in place for witnesses that are paused.

A third was built on 909141d6, for clusters of at most 2f+1 storage nodes, such as the usual three. There every shard needs the same f+1 nodes, and any f+1 witnesses meet the f+1 that a restart needs.

- Without a limit on the wait, it closes the gap there. But 10 of the first 111 seeds within f made no progress, seed 59 first. When most storage nodes stop just after a cut, no later entry commits, so no leader serves: an operator gets no status, and can neither trim nor remove the dead nodes.
- **With a limit of 3 s it was kept.** Overload no longer opens the gap in such a cluster, since each answer begins the 3 s anew. It now takes most storage nodes to stall between a record's sync and its cut's, and to stay so for 3 s.
  The cost is that appends wait for a congested witness, and that commands can wait 3 s when most storage nodes stop under load.

**Why a fix has a price:** Take two shards on separate nodes. Each must take appends while the other's nodes are away, also after a restart. So the first has a record acknowledged while the second's nodes are stalled. Now all nodes stop,
every sequencer loses that cut, and only the sequencers and the second shard's nodes start. All their disks are exactly as if the power had failed before the cut, and in that history the second shard must go on. So it gives the number out again.
Only giving up the shards' independence would prevent that.

**Test:** `LostChunksInAnyShape.HaveNoAcknowledgedCutWhileTheWitnessesStall` and `.AreMendedThoughTheWitnessesWereLate`.
