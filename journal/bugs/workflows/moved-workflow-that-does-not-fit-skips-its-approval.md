# A moved workflow skipped its approval

**Found by:** A model that wrote none of the product, with the case `moved-workflow-that-does-not-fit-skips-its-approval`.

**How it showed:** `workflows check` said that version 42 didn't get to the wait at which an order stood. After a move, 42 paid out with no approval and no error.

**Cause:** A wait without a timeout has no record. Only a dry run compared the events of the last suspension, since a deploy may drop such a wait.

**Fix:** Every run of a round that has been moved makes that comparison too. Asking only whether the move follows the last suspension would miss a run of the old version that suspends after the move. The suspension by which such a run names the new version has no events, and hid the earlier one from the check as well, so neither counts it now.

**Cost:** After a move, a deploy under the same version can't drop that wait either, until the next checkpoint. The function needs the new SDK.

**Test:** `test_a_moved_workflow_passes_no_wait_by` in `tests/sdk/test_versions.py`, in both languages.
