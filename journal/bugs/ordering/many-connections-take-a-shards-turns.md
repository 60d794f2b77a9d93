# A tenant with many connections took most of a flooded shard

**Found by:** a model that read the journal for faults left open.

**How it showed:** One tenant had 5,000 appends waiting for a shard on 100 connections, and another 200 on one. All 5,000 were ordered before the other's last. With one connection each, 264 were.

**Cause:** Requests that waited for a shard's credit took turns by connection.

**Fix:** Tenants take turns, and each one's connections take turns within its own. Now 264 come first either way.

**Cost:** Two more lookups for each request that has to wait (reasoned).

**Test:** `RoomyTenants.TakeTurnsAtAShardHoweverManyConnectionsTheyHave`, and the case.
