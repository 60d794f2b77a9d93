# A leader keeps the lead though the two replicas that it hears are cut apart

**Found by** a model testing the core, which cut one kind of link after another for 20 s and tried every operation.

**Promise broken.** With partial partitions, the cluster keeps working "among nodes that reach each other", if only f replicas and a minority of the sequencers are left out.

**How it showed.** Two links were cut: from the leader to storage0, and from storage1 to storage2. No shard took an append for as long as that lasted.
Any other leader would have heard storage0, which reaches both of its peers.

**How often.** 3 of 3. The control kills that leader and storage2 instead, and appends work at once.

**Cause.** `Leader::count_unheard` in src/server/sequencer/leader.cc counts the replicas that it hears. It hears two of each shard, so it stays, though those can't copy to each other.
Only they can become primaries, and neither gets a second copy that the leader hears of.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** A shard counts as heard only if some heard replica has no complaint about f others that are heard too. That asks only for connections, and not for progress as `Progress::works` does, so overload causes no election.

**Cost.** Where no leader would do better, the lead goes round with its usual growing pauses (reasoned).

**Test.** `ReplicasCutApart.GetALeaderThatHearsTheThird`, which failed before the fix, and the case of this name.
