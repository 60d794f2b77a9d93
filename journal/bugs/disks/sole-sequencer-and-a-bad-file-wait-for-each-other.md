# A sole sequencer and a storage node with a bad file waited for each other

**Found by:** the simulator, once it drew clusters with one or two sequencers and only f+1 storage nodes.

**How it showed:** After a power cut no sequencer ever led. No release had this bug.

**Cause:** The sequencer needed the [consent](../clients/first-sequencer-forks-after-a-power-cut.md) of both replicas. One had a damaged segment, and answered
nothing until a leader had said that its shards were safe elsewhere.

**Fix:** A loop that waits with a bad file tells what it has seen too. One that can't read its anchor stays silent, since any number may have failing reads.

**Cost:** None.

**Test:** `ALoopThatWaitsWithABadFileStillConsents` in tests/sim/stories/histories_test.cc.
