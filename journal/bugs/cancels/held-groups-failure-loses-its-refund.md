# A group that was held back lost its handler's refund

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** Three parcels each failed in a group of their own, and refunded in `except*`. Only the first was refunded. The release before refunded all.

**Cause:** The first refund held the other two groups back, and its branch gave the result before they were let go.

**Fix:** A group [waits only for its own compensations](../workflows/failed-group-halts-unrelated-branches.md).

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_failed_group_holds_up_only_its_own_tasks`.
