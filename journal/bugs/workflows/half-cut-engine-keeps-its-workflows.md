# An engine that was half cut off kept its workflows

**Found by:** a model acting as a tester.

**How it showed:** One of two engines lost its links to half of the storage nodes. A quarter of all workflows hadn't run after a minute, though the other engine reached everything.

**Cause:** A dispatcher kept its seat while its beats landed, and those need only one shard.

**Fix:** After a failed request it probes every shard. If it misses one in three rounds that the leader calls healthy, it gives its seat up to any other dispatcher that is alive, until its probes pass. The last one stays.

**Rejected:** Naming failed partitions in the beats. That needs a new format, misses what a partition needs of other shards, and passes a partition round all dispatchers when its shard is simply down.

**Not covered:** [A function's URL](../dispatcher/engine-cut-from-a-function-keeps-its-workflows.md) came later. Two engines that each miss other shards don't divide the partitions accordingly.

**Test:** The `HalfCutOff` tests in tests/dispatcher/stalls_test.cc.
