# A forced cancel ended nothing after a function's crash

**Found by:** a model testing shipments under faults.

**How it showed:** A function died between a workflow's `untaken` and its `result`. `cancel --force` said that it had ended before, and it stayed held
and retrying.

**Cause:** The command appends both in one batch. It met `id_reused` for `untaken`, and took that for another result.

**Fix:** After `id_reused` it appends the result alone, and only that answer decides. `workflows show` finds the list wherever it lies before the
result.

**Cost:** One more append in that case.

**Test:** `Requests.AForcedCancellationEndsAWorkflowWhoseRunDiedJustBeforeItsResult` in tests/dispatcher/requests_test.cc.
