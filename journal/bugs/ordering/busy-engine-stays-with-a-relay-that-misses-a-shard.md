# A busy engine stayed with a relay that missed a shard

**Found by:** a model acting as tester, on real processes.

**How it showed:** A relay lost its links to one group of replicas. At 100 calls a second, nearly all calls to that group timed out.

**Cause:** Each request found another way only after several timeouts, and the budget for repeats ran out.

**Fix:** With each keepalive, a relay names the replicas of the shards that it can't connect to at all. First tries for those go through the spare relay, or directly if that misses them too. Every second try takes the usual way, in case the group was only down. The message is sent once an upgrade is finalized.

**Test:** `TwoGroupsBehindRelays.ABusyEngineGoesAroundOneThatMissesAGroup`.
