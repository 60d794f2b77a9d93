# Growing into a new failure domain stopped all appends

**Found by:** a model acting as tester, on real processes.

**How it showed:** Three storage nodes shared a rack, and two were added in new racks. No shard took an append until a new node had copied its whole log.

**Cause:** `is_quorum` limited each domain to f copies as soon as the listed replicas spanned enough domains, and it counted empty ones.

**Fix:** Replicas that have never caught up are left out of that decision. See [newcomers](../../newcomers.md).

**Test:** `NewDomains.StopNoAppendWhileTheyCopy`. `OneNodeInEachDomain.AnEmptySuccessorLetsNoOtherDomainAcknowledgeAlone` shows that the rule stays on where it was on.
