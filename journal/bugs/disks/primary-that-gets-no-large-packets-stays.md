# An idle primary that got no large packets kept its shard

**Found by:** A model acting as a tester.

**How it showed:** A storage node with a wrong MTU led a shard that was sent only links. Every append of 4 KiB with a further tag there timed out, and `status` said that the cluster was healthy.

**Cause:** The home's connection timed out about once a second. Each new one carried the small probe, whose answer ended the doubt, so nobody complained. The shard had written nothing, so it didn't count as stalled.

**Fix:** A loop also complains of a peer whose working connection has broken three times while a link of over 1 KiB was being repeated. The complaint ends 10 s after the last break.
Counting all breaks was rejected on paper: both ends see them, so the faulty node would blame every peer. Silence alone was too, since overload looks the same.

**Cost:** `status` names the node for up to 10 s after the fault has ended. Only links give this evidence, and an engine's own requests don't.

**Test:** The case of this name, and `Links.MoveAnIdlePrimaryThatGetsNoLargePackets`.
