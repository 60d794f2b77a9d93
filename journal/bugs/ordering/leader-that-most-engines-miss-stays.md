# A leader that most engines missed kept the lead

**Found by:** a model acting as tester, on real processes.

**How it showed:** The leader lost its links to three engines of four. They refused every append and strong read, though either other sequencer could have served all.

**Cause:** A leader gave way only if it suited no engine at all.

**Fix:** It also gives way to a sequencer that no other role misses, if more absent engines ask that one for a leader than fail to connect to it. An engine that can hear nobody asks under every leader. So each sequencer gives way for an engine only once, until that engine stops asking.

**Test:** The three `FourEngines` stories.
