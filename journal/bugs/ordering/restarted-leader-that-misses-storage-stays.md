# A leader that missed storage stayed after a restart of all

**Found by:** a model acting as a tester.

**How it showed:** One sequencer could not reach the storage nodes. If it won the election after all sequencers had restarted, the cluster served nothing for as long as that lasted.

**Cause:** A leader that awaited its witnesses skipped all its chores, and passing the lead on was one of them.

**Fix:** It now skips only the chores that propose entries.

**Test:** `CutOffStorage.GetsAnotherLeaderThanTheOneThatAllHaveElected`, and the case of this name.
