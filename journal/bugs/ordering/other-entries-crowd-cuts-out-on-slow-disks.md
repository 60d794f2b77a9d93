# Other entries crowded the cuts out on slow disks

**Found by:** the simulator's seed 83000515, among the first that drew slow writes on all storage nodes.

**How it showed:** With writes of 1.8 s and a short retention, no append was answered in a minute, while ticks and trims were committed (simulated).

**Cause:** The leader proposed no cut while six entries of any kind were uncommitted. A tick came every 100 ms, and each waited seconds for the witnesses. Any steady trickle of commands would have done the same.

**Fix:** Only cuts count toward that limit.

**Cost:** None that is known.

**Test:** `SlowDisksAndAShortRetention.LeaveRoomForCutsAmongTheTicks`.
