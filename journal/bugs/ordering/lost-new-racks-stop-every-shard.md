# Losing two empty nodes in new racks stopped every shard

**Found by:** a model acting as tester, on real processes.

**How it showed:** Two nodes were added in new racks, and died before they had copied anything. The three sound replicas took no append until both were removed.

**Cause:** That of [the stop during the copy](../operations/new-domain-stops-appends-until-copied.md), which never ended here.

**Fix:** The same. The lost nodes keep their places until they return or are removed, as any absent domain does.

**Test:** `NewDomains.StopNoAppendIfTheyAreLostBeforeThat`.
