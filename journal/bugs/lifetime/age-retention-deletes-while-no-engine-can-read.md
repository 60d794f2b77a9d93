# Records aged while no engine could read them

**Found by:** a model testing the operator's tools.

**How it showed:** The engines reached only the leading sequencer for longer than `retention.age`. Every strong read failed, and the log was trimmed meanwhile.

**Cause:** Any engine that the leader heard made the served time run, though a fence needs a majority.

**Fix:** At first it took an engine with a serving relay or a way to most sequencers, so the disks could fill while appends went on. Now [the leader gives whole fences](../../whole-fences.md), and every engine that it hears can read.

**Test:** `Ageing.StopsWhileNoEngineGetsAFence` in tests/sim/stories/progress_test.cc, and the case of this name.
