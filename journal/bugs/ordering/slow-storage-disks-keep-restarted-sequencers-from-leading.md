# Slow storage disks kept restarted sequencers from leading

**Found by:** a tester of 0.6.0, on real processes.

**How it showed:** With syncs of 1.2 s, nothing was served for 45 s after a restart of the sequencers, and 17 leaders stepped down.

**Cause:** A new leader gave its witnesses one second for a cut that it had inherited.

**Fix:** A leader steps down for its witnesses only if they are silent, and [one that is writing isn't](slow-storage-disks-stop-appends-and-chase-the-lead-round.md). The cluster was back after 7 s (measured).

**Cost:** None beyond that fix's.

**Test:** `WitnessesDisks.ThatAreSlowLetRestartedSequencersLead` and the random runs.
