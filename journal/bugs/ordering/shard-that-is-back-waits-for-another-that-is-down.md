# A shard that was back waited for another that was down

**Found by:** a tester of 0.6.0, on real processes.

**How it showed:** Group A went down, then group B, and then A came back and took no appends. With four groups, the fourth stopped after the other three had gone down in turn.

**Cause:** The leader dropped a silent set, but always chose among the same first shards. A panel of one set can't change once that is down.

**Fix:** The leader chooses among all shards that aren't known to be down, and the last two sets stay. [The design](../../sound-shards.md) has the options.

**Cost:** If only one group is up and all sequencers restart, the election now waits for another group or for an excuse, however long that group has been down.

**Test:** `TwoSets.OneThatIsBackDoesNotWaitForTheOther` and `FiveGroups.*`.
