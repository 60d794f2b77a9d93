# A dead shard kept a trim from freeing quota

**Found by:** A model.

**How it showed:** One shard was down, and a tenant's record on the other was trimmed. Its bytes stayed in the quota.

**Cause:** Bytes come back after a walk over the held tags, which needed every shard.

**Fix:** The walk passes over a shard that the leader knows to be down, once one such has been silent for a second. That shard counts with what it held at the last walk. A new leader knows only each tenant's sum, and gives the dead shards the part that it doesn't find elsewhere. Walks go on until one has met every shard.

**What remains:** Bytes that were appended before the shard went down, and are trimmed afterwards, stay until it is back. [Freeing them was tried](trim-beside-a-dead-shard-uncounts-held-records.md).

**Test:** `QuotasBesideADeadShard.*`, and the case of this name.
