# Restoring a forgotten host didn't repair a partial restore

**Found by:** a model testing the operator's tools.

**How it showed:** Two hosts of three were restored, and all were started. Then the third was restored too, as the manual says. All storage nodes
halted, and asked for a restore that had been done.

**Cause:** The forgotten sequencer had the longest metalog, won the election, and its snapshot replaced the two restored ones. They later did the same
to it.

**Fix:** As in [old hosts](../backups/old-hosts-overwrite-a-restored-cluster.md). No one is elected, nothing is overwritten, and `status` names the sequencer
that differs.

**Cost:** As there.

**Test:** `SequencersOfTwoElectNoOneAndSayWhy` in tests/sim/stories/histories_test.cc.
