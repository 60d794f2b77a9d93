# A lagging replica chases trims for ever

**Found by.** a model acting as a tester.

**How it showed.** Under steady appends and a retention, one node's disk was full for ten seconds. With room again, it never caught up.

**Cause.** Before it starts again from a peer's base, a replica has a peer read back what it gives up. It asked for all up to that base, which had moved on each time that it looked at the answer.

**Fix.** It asks only for what it has itself.

**Test.** `RefusingDisk.LetsItsReplicaCatchUpUnderSteadyTrimsOnceItHasRoom`.
