# The only busy shard stayed on a weak primary

**Found by:** A model that tested the new rule for full loops, and hadn't written it. That rule bred the bug.

**How it showed:** With all load on one shard, a primary that ran for 1 ms in 30 kept it in four runs of six, at a fifth of the rate. 0.6.0 moved it within about 3 s.

**Cause:** A late, full primary is replaced only by a loop that is far stronger. A loop without requests reports no strength, which counted as none. This was read from the code, and not traced.

**Fix:** Such a follower may be tried, as in 0.6.0. Side by side on a busy machine, the case then passed eight runs of eight, at 180,000 to 239,000 appends a second. Without the fix it failed one of eight, and two more had under 140,000. That is thin evidence.

**Cost:** An overload of a single shard can move its primary needlessly, if that makes the primary late.

**Test:** The case, which is timed. The two stories of `IdleFollowers` guard both sides, but they also pass without the fix: neither a high cost for each request nor the case's stutter showed the bug in the simulator.
