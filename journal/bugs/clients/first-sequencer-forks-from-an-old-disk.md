# The first sequencer forked the log from an old disk

**Found by:** a model testing the sequencers.

**How it showed:** The host of the first sequencer and an engine came back with a disk from before the cluster grew, and didn't reach the others yet.
That engine gave the strong tail 10 where 30 was acknowledged.

**Cause:** As [after a power cut](first-sequencer-forks-after-a-power-cut.md).

**Fix:** As there.

**Cost:** As there.

**Test:** `TheWordOfFReplicasIsNotEnough` and `ItsDiskFromBeforeTheGrowthGivesNoFenceAndHaltsNoOne` in tests/sim/stories/histories_test.cc.
