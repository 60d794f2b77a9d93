# A crash lost the calls of workflows that had moved

**Found by:** A model acting as tester.

**How it showed:** An engine came back and took its partitions, while the other still had eight calls open for them. That one was then killed, and a limit of eight had 13 calls.

**Cause:** The search covered only the partitions that moved after the loss.

**Fix:** It also covers those that moved within a timeout before it, but for the workflows that the searcher is calling itself.

**Test:** `Limited.ADeadDispatchersCallsCountThoughTheirPartitionsHadMovedBefore`, and the case of this name.
