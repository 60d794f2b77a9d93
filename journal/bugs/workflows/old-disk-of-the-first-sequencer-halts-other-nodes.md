# The first sequencer's old disk halted the other nodes

**Found by:** a model testing the sequencers.

**How it showed:** A disk from before the cluster grew reached the storage nodes and engines 4 s before it reached the other sequencers. All of them,
and one sound sequencer, halted.

**Cause:** It had [elected itself](../clients/first-sequencer-forks-after-a-power-cut.md), and every node halted on the word of any one sequencer that was a
voter.

**Fix:** It gets no consent, so it isn't elected. And a node that is served, or votes, [ignores another
history](../backups/old-hosts-overwrite-a-restored-cluster.md).

**Cost:** As in those two.

**Test:** `ItsDiskFromBeforeTheGrowthGivesNoFenceAndHaltsNoOne` and `OneOldSequencersWordHaltsNoNodeThatIsServed` in
tests/sim/stories/histories_test.cc.
