# A full lost node couldn't be replaced by one that was added first

**Found by:** a model acting as a tester.

**How it showed:** With nodes at 94%, a lost node's removal was refused after its successor had been added, and then so was `member replace`.

**Cause:** A replacement began no drain if the new node was a member already.

**Fix:** It begins one then too, if the replicas fit at all.

**Test:** `ThreeNodesAtFirst.ReplaceALostOneByANodeThatWasAddedBefore`.
