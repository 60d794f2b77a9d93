# After an engine's restart amid a backlog, the dispatchers never settled

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** With 400 shards and 1.2 million queued workflows, two dispatchers took each other's partitions for minutes after one had restarted. The function got 2 calls a second in place of 37.

**Cause:** For each partition that came or went, a dispatcher walked its whole backlog, all in one turn. It sent no heartbeat meanwhile, so the other dropped it, and had to do the same.

**Fix:** A turn handles 2,048 workflows of a backlog at most.
- Giving a partition up only raises its generation. A *sweep* then removes the stale items from the queues, and a function gets no call until its sweep is over.
- A *review* goes through the table of a partition that has been taken over, and queues the idle workflows.
- A change of the functions or the limits, which also walked everything in one turn, is a sweep and then a review.

One walk for all partitions would have passed the case, but its turn would still grow with the backlog. Skipping stale items only as they are taken would keep them for hours behind a slow function, and each restart would add more. A sweep beside the calls would need a cursor that survives the keys' turns, to save a short pause.

Two leads of the same report were real too.
- The list of open limited calls was one record, so about 9,000 calls couldn't be listed, and their limits stayed shut until the timeout. It is now split into records of 512 calls, which the readers of 0.6.0 take as they are.
- Sixty-four schedules that waited for a shard that was down held up all others. An attempt now gives its place up after half a second, and goes on without.

**How it meets other features:** A review only does what an extra wake-up does, so notes, erasures and timers may come in between. A saved table has nothing of the queues. A dispatcher counts as busy during a review, in its heartbeats and for a sandbox's clock.

**What is left:** These still walk one partition's table in one turn: a gap in its notes, erasures that the metalog has compacted, the search for a lost dispatcher's limited calls, and the growth of its hash table. Removing a limit empties its queue in one turn.

**Cost:** `dispatcher_backlog` lags during a sweep. While a shard is down, over a thousand schedules may have a request open.

**Test:** `Backlog.*`, `Part.*` and `FairQueue.*`, and the case `engines-restart-amid-a-backlog-never-settles`. The random runs handle one to five workflows in a turn. In the case, the function got 29 calls a second before the restart and 31 after it, and no partition moved again.
