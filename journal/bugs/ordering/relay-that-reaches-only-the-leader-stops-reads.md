# A relay that reached only the leader stopped all strong reads

**Found by:** a model testing the sequencers and relays.

**How it showed:** The only relay lost its links to the two followers. No engine answered a strong read, and every `/healthz` was 200.

**Cause:** A relay served as long as the leader's stream arrived, but a fence needs a majority. Engines stay with a relay that serves.

**Fix:** A relay whose fences have failed for 2 s stops serving and fails `/healthz`, so its engines take another or go direct. It keeps asking, and
comes back with its first fence. An engine whose fences fail now fails `/healthz` too.

**Cost:** Reads stall for about 3 s first (reasoned).

**Test:** `OneRelay.ThatReachesOnlyTheLeaderIsPassedBy` and `CutOffEngines.OneThatReachesOnlyTheLeaderFailsItsHealthCheck` in
tests/sim/stories/progress_test.cc.
