# Records aged while no engine could read them

**Found by:** a model testing the operator's tools.

**How it showed:** The engines reached only the leading sequencer for longer than `retention.age`. Every strong read failed, and the log was trimmed meanwhile.

**Cause:** Any engine that the leader heard made the served time run, though a fence needs a majority.

**Fix:** It takes an engine that has a serving relay, or that doesn't fail to connect to most sequencers.

**Cost:** Appends may go on in that state, and the disks fill. `status` names the sequencers that can't be reached (reasoned).

**Test:** `Ageing.StopsWhileNoEngineGetsAFence` in tests/sim/stories/progress_test.cc, and the case of this name.
