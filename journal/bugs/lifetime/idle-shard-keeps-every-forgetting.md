# One idle shard kept every forgetting in the metalog

**Found by** a model testing the core, by reading. A unit test then showed it.

**How it showed.** With one shard that gets no more records, the metalog's list of forgettings grew by 16 bytes with each `trim --forget` or step of `retention.forget_age`, in every snapshot, for good.

**Cause.** A forgetting stays while a shard has a trim point from before it. Those go with the shard's sequence ranges, which were dropped only by the shard's next cut.

**Fix.** A trim also drops them, if the shard's log has all its numbers and an earlier trim has already seen it idle.

**Cost.** None: whoever misses a dropped range asks the shard, as before.

**Test.** `State.AnIdleShardKeepsNoForgettings` in `tests/sequencer/state_test.cc`. It wasn't run on real processes.
