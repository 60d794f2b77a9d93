# The first sequencer forked the log after a power cut

**Found by:** a model testing the sequencers.

**How it showed:** A cluster grew from one sequencer to three. After a power cut the first came back with a disk from before the growth. The strong
tail went back from 30 to 10, and all storage nodes halted.

**Cause:** An election by all outvotes an old disk only if "all" are today's sequencers, but those were read from the very disk that was in doubt. It
named one, who elected itself.

**Fix:** An election by all of one or two sequencers, a founding included, first needs the consent of f+1 replicas of one shard. Each tells the newest
entry that it has applied and the one in its anchor, and consents if the candidate has both. At least one of them has a current disk. Anchors are now
saved at once when the members change. Without consent the candidate stays a learner, so it writes nothing, publishes nothing and halts no one, and
`status` says why. It asks the loops that look for a leader, so it dials no one.

**Cost:** A cluster with one or two sequencers that restarts has no leader until f+1 replicas of some shard are up. It could take no append before
that anyway, but `status` and reads of a lone replica now wait too. The election takes up to 40 ms longer (reasoned). Two new messages.

**Tried in vain:** Requiring the votes of the sequencers in the node's file, on paper: the file may be as old as the disk, and one that still names a
removed node would block every restart.

**Test:** The `OneSequencer` stories in tests/sim/stories/histories_test.cc.
