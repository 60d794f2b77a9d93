# A trim beside a dead shard uncounted held records

**Found by:** A model acting as a tester of [a fix](dead-shard-keeps-a-trim-from-freeing-quota.md), which had caused it.

**How it showed:** A tenant filled its quota with a held tag, whose shard then went down. After a trim it could hold as much again.

**Cause:** The dead shard counted only with what it had held below the previous trim point, while all trimmed bytes were dropped.

**Fix:** The leader notes the tail at which each shard last served. Trimmed bytes from before that stay in the count until every shard has answered. Reports don't name shards, so that includes the unheld ones on other shards.

**Test:** `QuotasBesideADeadShard.*`, and the case of this name. `QuotasBesideADeadShard.AreExpectedToKeepOlderTrimmedBytesOfOtherShards` shows what the fix costs.
