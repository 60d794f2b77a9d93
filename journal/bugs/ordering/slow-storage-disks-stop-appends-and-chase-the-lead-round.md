# Slow storage disks stopped appends, and chased the lead round

**Found by:** a tester of 0.6.0, on real processes.

**How it showed:** With syncs of 2 s, at most 13 of 36 appends were acknowledged, and the lead moved 12 to 15 times in 40 s.

**Cause:** A witness counted as silent a second after its last answer, even while it was writing.

**Fix:** A witness that is writing says so whenever it is asked. Now 48 of 48 were acknowledged, and the lead stayed (measured). [The design](../../sound-shards.md) has the options.

**Cost:** If the disks of every set hang, commands wait for a minute in place of a second, unless those nodes are stopped.

**Test:** `WitnessesDisks.ThatAreSlowKeepTheirLeader`, `.ThatHangForGoodLetAChangeOfMembersThroughInTheEnd` and the random runs.
