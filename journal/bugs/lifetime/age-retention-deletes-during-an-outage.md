# Retention by age deleted the records of shards that were down

**Found by:** a model testing retention and holds.

**How it showed:** With two of five storage nodes down for longer than `retention.age`, 7 of 16 shards took no appends and `status` said that the
cluster didn't serve. All their records were trimmed, with their request IDs, though their writers could do nothing about it.

**Cause:** The served time ran while half of the shards were heard, so that a dead shard wouldn't let the others' disks fill. The manual promised
otherwise.

**Fix:** It runs only while every shard serves: its primary and f more replicas are heard, have loaded the shard and keep up, sync, and are reached by
the primary and by some engine or relay that sends requests. A full disk counts as working, since the retention is what empties it. `status` uses the
same test, and says when nothing ages.

**Cost:** One dead shard now stops ageing for all, so the other disks may fill. `retention.size` and `trim` still work. A failover stops the clock for
its duration (reasoned). `status` has a version 3.

**Tried in vain:** A bound on the pause, or going on when disks run short, on paper: either deletes what the manual says an outage keeps.

**Test:** The `Ageing` stories in tests/sim/stories/progress_test.cc.
