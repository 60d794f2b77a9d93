# `upgrade finalize` passed over a stalled engine

**Found by:** a model testing upgrades.

**How it showed:** An engine of the old release stalled for 4 s. The version rose, and the engine halted when it woke.

**Cause:** The leader knew engines only by their presence, which expires.

**Fix:** An engine of the leader's file that isn't heard is an obstacle, as a member is. An engine that joined through a seed is in no list, so a stalled one still can't be told from one that has gone.

**Cost:** An engine that is down for good must be taken out of the file before finalizing.

**Test:** `Finalizing.WaitsForAnEngineOfTheFileThatIsNotHeard` in tests/sequencer/files_and_status_test.cc.
