# Open: stalled witnesses miss a shortened metalog

**Found by:** a model, by reading [the witnesses' design](../witnesses.md).

**How it shows:** Most witnesses are late for a cut, so the leader commits it without them. Then all nodes stop, and every sequencer loses that synced cut. The cluster goes on, and gives the cut's numbers out again.

**Cause:** The leader waits 150 ms at most for a witness, and not at all for a congested one.

**State:** Two fixes were built on 3df49358 and run in the simulator. Neither was kept.

- The leader committed no cut until so many witnesses had synced it that too few others were left for a restart. 11 of the first 61 seeds within f then made no progress, seed 3 first. A commit is a prefix, so that wait also blocks every other entry.
- It waited so only for witnesses that still report. 300 seeds passed, but `Floods.MoreEnginesBuyATenantLittle` failed, and so did `Floods.SoDoesOneThatSharesItsEngineWithAFloodOfLinks`, whose quiet tenant took 178 ms against a limit of 150.
  It also leaves the loss in place for witnesses that are paused.

**Why no whole fix exists:** Take two shards on separate nodes. Each must take appends while the other's nodes are away, also after a restart. So the first has a record acknowledged while the second's nodes are stalled. Now all nodes stop,
every sequencer loses that cut, and only the sequencers and the second shard's nodes start. All their disks are exactly as if the power had failed before the cut, and in that history the second shard must go on. So it gives the number out again.
Only giving up the shards' independence would prevent that. Where all shards share their nodes, a longer wait would narrow the gap without closing it. That was not built.

**Test:** `LastChunksLostBesideStalledWitnesses.AreExpectedToGoUnnoticed` shows it as an expected failure.
