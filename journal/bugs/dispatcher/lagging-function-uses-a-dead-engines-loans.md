# Twenty-one steps ran under a limit of 16, when late calls met a function whose clock lagged, after their engine's crash

**Cause:** No failure was recorded, so only the function's wall clock could tell that the loans had expired. A claim that was held up on its way wasn't checked at all.

**Fix:** [The log decides](../../loans.md#the-log-ends-a-loan), by the time that it gives each claim.

**Test:** The case of this name, the stories of late calls and claims in tests/sdk/test_workflow_limits.py, and `Loans.StayTakenUntilTheLogsOwnTimeHasPassedThem`.
