# An engine's crash loses a quota's count

**Found by:** A model. It is open.

**How it showed:** An engine was killed just after each of three appends of 1 MiB. The tenant's quota counted none of them.

**Why it is open:** An engine keeps [up to 200 ms of its counts](../quotas.md#limits) only in memory.

**Test:** The case of this name, which is expected to fail.
