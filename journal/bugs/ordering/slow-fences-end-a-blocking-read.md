# Slow fences ended a blocking read

**Found by:** simulator seed 203550. About one seed in 3,000 failed so.

**How it showed:** 18 of 19 relays were very slow, and a read that was to wait for 50 s got `unavailable` after 3 s. It wasn't tried on real processes, whose clients
would have asked again.

**Cause:** The engine had the one sound relay, but every way from there to the sequencers led through slow hubs, so a fence took over 2 s. [The rule for an engine
that is cut off](../dispatcher/blocking-read-sleeps-on-a-cut-off-engine.md) took that for no fence at all, though entries and heartbeats kept coming.

**Fix:** While a publisher serves the engine, new records wake its reads, so it gives the fence 10 s.

**Cost:** An engine that hears and can't send keeps its sleepers until its subscription lapses, for 7 s in place of 3 (reasoned).

**Test:** `StuckReads.SleepersStayWhileFencesAreOnlySlow` in tests/sim/stories/stuck_reads_test.cc.
