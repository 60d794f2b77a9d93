# A blocking read slept on an engine that was cut off

**Found by:** a model testing ordering and engines.

**How it showed:** A client with two engines waited on one that was then cut off. A record was acknowledged through the other. The read slept for its
remaining 19 s, and returned an empty page.

**Cause:** A sleeping read had only its own timer, and the engine still answered pings. A read that was awake had its whole wait to get a fence or a
shard's answer.

**Fix:** While it has blocking reads, an engine takes a fence each second. If one has not passed two looks later, it refuses the sleepers, by tag and
of the whole log. A blocking read that is awake has its timeout, or at least 2 s, and no more. Clients retry elsewhere with what is left of the wait.

**Cost:** One fence a second for each engine loop with blocking reads. An outage of all sequencers that outlasts a read's wait and timeout now ends it
with `unavailable`, where it got an empty page (reasoned). The read of the case ended after 2.9 s (measured once).

**Test:** `StuckReads.SleepersAreRefusedWhenTheirEngineIsCutOff`, `TheirWaitIsNotForAFence` and `NorForAShard` in
tests/sim/stories/stuck_reads_test.cc.
