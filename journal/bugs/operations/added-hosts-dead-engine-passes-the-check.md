# An added host's dead engine passed the check

**Found by:** A model acting as tester, on the real programs.

**How it showed:** A host was added as the manual says, and its engine died. `status --check` said "Healthy", and no longer listed that engine.

**Cause:** The leader knew the engines only from the file as it was at its start. `upgrade finalize` had the same list.

**Fix:** A sequencer reads its file's engines again every second. So retiring an engine needs no restart either.

**Cost:** `status --check` fails from when the leader's file names an engine until that runs.

**Test:** `EngineList.FollowsTheFileWhileThatIsSoundAndTheClusters`, and the case of this name.
