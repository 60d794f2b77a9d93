# The probe let the last engine stop

**Found by:** A model acting as tester, on the real programs.

**How it showed:** `probe safe-to-stop` passed for the host of the last engine, and `probe caught-up` for a host that was off.

**Cause:** Both looked only at members, and took a host with none that was up for an empty one. The JSON of `status` also called every engine safe to stop.

**Fix:** [Both count engines](../../safe-stops.md), and so does `status` for each engine.

**Cost:** None.

**Test:** `SafeStops.LeaveAnEngineAndAHostHasCaughtUpOnlyWithItsOwn`, and the case of this name.
