# A choked node moved healthy primaries

**Found by:** A model acting as tester.

**How it showed:** One storage node got no large packets, while appends had links. Every shard then changed its primary among the healthy nodes about every three seconds. Appends kept succeeding. It showed in 3 of 5 runs, and in 0.4.0 too.

**Cause:** A primary's entries break its connection to the choked follower, which then complains that it can't connect to that primary. The leader moved the shard to the node without a complaint, and the complaint followed.

**Fix:** The leader remembers for a minute which primaries each storage loop has missed. A loop that leads no shard can't drive a primary to a node that it has missed too. Complaints of engines, and of loops that may send links, count as before.

**Cost:** If a follower that leads nothing is cut from two nodes in turn, it may stay behind for up to a minute.

**Test:** The case of this name, and `DirectConnectivity.AFollowerThatMissesEveryPrimaryInTurnDoesNotChaseThemRound`.
