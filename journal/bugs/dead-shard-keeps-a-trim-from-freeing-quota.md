# A dead shard keeps a trim from freeing quota

**Found by:** A model. It is open.

**How it showed:** One shard was down, and a tenant's record on the other was trimmed. Its bytes stayed in the quota.

**Why it is open:** Bytes come back after a walk over the held tags, which [needs every shard](../quotas.md#limits).

**Test:** The case of this name, which is expected to fail.
