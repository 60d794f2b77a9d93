# A workflow that a full platform had turned away often then waited a minute

**Found by:** `Gateway.APlatformThatThrottlesWithAnyErrorFailsNoWorkflow`, in the sanitized build, after other changes had shifted its draws. It failed on 3 of 60 seeds (simulated).

**Cause:** Errors that may mean overload aren't recorded, and their backoff stops doubling at 1.6 s. They were counted all the same, so the first recorded failure could be the thirteenth, which waits 45 to 60 s.

**Fix:** The first recorded failure counts at most five before it. All 60 seeds then pass.

**Cost:** `show` may give a lower attempt than there were calls. While no failure can be recorded, the backoff stays at 3.2 s.

**Test:** `Gateway.AWorkflowThatLosesEveryRaceForAFullPlatformBacksOffWithNoLeap`.
