# With 4,096 shards an idle cluster was busy, and trims were slow

**Found by.** the models that read release 0.6.0 and tested large shapes.

**How it showed.** `forgettings-fill-the-sequencers-disks` ran out of its time. Three idle storage nodes used 42% of a core each, and the leader 30 to 50%.

**Cause.** Each heartbeat, 25 a second, polled and reported all of a loop's replicas. That took most of the 40 ms, so every hop of a trim waited for it. The leader looked at every shard a hundred times a second. After a start it spread eight primaries at a time, which took over a minute.

**Fix.** A loop goes through 128 replicas for each heartbeat on average, so nothing changes below 256. The heartbeats in between repeat the reports that have changed in the last second. The leader looks for a shard that is down every 50 us for each shard, and spreads all primaries in 32 rounds.

| measured on a busy machine | before | now | 0.5.0 |
| --- | --- | --- | --- |
| an append and a forgetting, with one storage node, ms | 201; 164 | 104; 75 | 83; 97 |
| an idle storage node, % of a core | 42 | 4.5 | 44 |
| the idle leader | 30 | 12 | 52 |

The first try kept all sweeps while anything happened. It gave the idle figures, and the times under "before". The idle leader's rest is its other walks over the shards, none of which stands out.

**Cost.** On a loop with 4,096 replicas, an idle replica's chores may wait 1.3 s. The retention's clock may notice a shard that is down 0.2 s later.

**Test.** `ManyShards.*`. The first fails if every heartbeat sweeps, and the second without the repeats.
