# A leader keeps the lead for an engine that can serve nothing

**Found by** a model testing the core, which cut one kind of link after another for 20 s and tried every operation.

**Promise broken.** With partial partitions, the cluster keeps working "among nodes that reach each other", if only a minority of the sequencers is left out.

**How it showed.** One engine was cut off from all storage nodes, and the other from the leader alone. Neither served an append or a strong read for as long as that lasted.

**How often.** 3 of 3. The control kills the first engine instead. Then the lead moves, and the other serves.

**Cause.** `Leader::resign_if_cut_off` in src/server/sequencer/leader.cc yields to [engines that seek a leader](engines-cut-off-from-the-leader-only.md) only if `Attendance::has_engine` is false.
Any engine's presence counts there, even one that names every storage loop as unreachable.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** A leader stays for an engine only if that complains neither of it nor of all storage. Otherwise it yields to a sequencer that engines seek, or that some such engine has no complaint about.

**Cost.** If no engine can serve and each is cut off from another sequencer, the lead moves every second (reasoned).

**Test.** `CutOffEngines.GetAnotherLeaderIfTheOnlyOneThatReachesThisOneReachesNoStorage`, and the case of this name.
