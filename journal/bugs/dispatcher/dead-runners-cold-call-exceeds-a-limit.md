# A dead engine's cold calls exceeded a limit

**Found by:** A model acting as tester.

**How it showed:** Calls with places under a limit of 12 met a cold start, and the engine that made them was killed. The carrier then had 17 to 19 calls at once if they were [errands](../../errands.md), and 24 if the dispatcher itself died, as in 0.4.0.

**Cause:** Only a claim in the log shows that a dead engine's call is under way, and a function that is still starting has made none.

**Tried:** Errands first kept their places until the call's timeout, with or without a claim. This case passed, but [the limit then stood still for five minutes](dead-runners-errands-stop-a-limit.md).

**Fix:** Before such places go to others, the dispatcher appends `revoked/LAST` to the history whose claims it has counted. That record and a claim both have a condition, so one of them sees the other. A run that has lost drops its claim, which thus costs no attempt, and asks for a place again.
The record is no note, and so wakes nobody. It names a time, so the calls that follow it keep their places.

**Cost:** A successor doesn't know which waiters had calls, so it appends one record for each workflow that waits at the lost dispatcher's limits.

**Limits:** SDKs before 0.5.0 ignore the record. A claim goes without its condition after three conflicts, or beside a signal to another workflow. Then the old excess is possible, and nothing worse.

**Test:** `Limited.ADeadDispatchersCallsWithoutAClaimHaveTheirPlacesRevoked`, `CutOffFromAFunction.PlacesThatWentToADeadRunnerAreSoonFree`, two stories in `tests/sdk/test_workflow_limits.py`, and the case of this name.
