# Many restarts of the sequencers locked the storage nodes out

**Found by:** a model testing the core under faults.

**How it showed:** While storage was down, a sequencer was killed and started 1,030 times. The storage nodes then halted, spoke of a restore that
there hadn't been, and advised emptying the only copies.

**Cause:** Every election by all begins an incarnation, and only 1,024 were kept. An anchor whose incarnation had been dropped passed for one that a
restore took back.

**Fix:** The newest 1,024 stay as they were, and as many older ones are kept too. Among those, a run in which no record was ordered counts as one,
with no ID. While storage is down nothing is ordered, so nothing is pushed out. An anchor, or a paused node, that lies within such a run is accepted
if it has that run's tail. A disk that is older than all that is kept says so, and no longer speaks of a restore. One or two sequencers aren't even
elected while storage is down, since they [need its consent](../clients/first-sequencer-forks-after-a-power-cut.md).

**Cost:** Up to 24 KiB more in a snapshot, whose layout stays (reasoned).

**Test:** tests/sim/stories/many_starts_test.cc.
